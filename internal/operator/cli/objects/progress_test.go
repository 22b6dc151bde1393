package objects

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestProgressShowsTheFractionOfADirectory(t *testing.T) {
	directory := t.TempDir()
	for name, size := range map[string]int{"small": 1000, "large": 3000} {
		if err := os.WriteFile(filepath.Join(directory, name), make([]byte, size), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	total, err := measureDirectory(t.Context(), directory)
	if err != nil {
		t.Fatal(err)
	}
	progress := startProgress(t.Context(), io.Discard)
	defer progress.stop()
	progress.total.Store(&total)
	progress.fileCount.Add(1)
	progress.byteCount.Add(1000)
	actual, expected := progress.formatStatus(), "Files copied: 1 of 2, 1.0 kB of 4.0 kB (25%)"
	if !strings.HasPrefix(actual, expected) {
		t.Errorf("status is %q, expected the prefix %q", actual, expected)
	}
}
