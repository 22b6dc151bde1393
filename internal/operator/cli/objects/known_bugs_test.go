package objects

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestWriteFileKeepsTheSpecialModeBits(t *testing.T) {
	const expectedMode = os.ModeSticky | 0o755
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	testcheck.RequireNoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Chmod(path, expectedMode)))
	testcheck.RequireNoError(t, writeFile(directory, "file", strings.NewReader("content")))
	bug := testcheck.KnownBug{Name: "customer-3", ExpectedError: errors.New("the mode has changed")}
	testcheck.ExpectFailure(t, bug, func() error {
		info, err := os.Stat(path)
		if err == nil && info.Mode() != expectedMode {
			return fmt.Errorf("mode is %s, expected %s: %w", info.Mode(), expectedMode, bug.ExpectedError)
		}
		return err
	})
}
