package servicecmd

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/config"
)

// openTestAccessLog replaces the default registerer, in which each access log registers its counter.
func openTestAccessLog(t *testing.T, destination string) (logger *slog.Logger, flush func()) {
	originalRegisterer := prometheus.DefaultRegisterer
	t.Cleanup(func() { prometheus.DefaultRegisterer = originalRegisterer })
	prometheus.DefaultRegisterer = prometheus.NewRegistry()
	return openAccessLog(&config.Gateway{AccessLog: destination, AccessLogBytes: 1 << 30}, slog.New(slog.DiscardHandler))
}

func TestRemovedAccessLogIsCreatedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.log")
	logger, flush := openTestAccessLog(t, path)
	logger.Info("first")
	testcheck.WaitUntil(t, "the log has the first line", func() bool {
		content, _ := os.ReadFile(path) // The file may not exist yet.
		return len(content) > 0
	})
	testcheck.RequireNoError(t, os.Remove(path))
	logger.Info("second")
	flush()
	if content, err := os.ReadFile(path); !bytes.Contains(content, []byte("second")) {
		t.Errorf("reading the log returned %q and %v, expected the second line", content, err)
	}
}

// The lines are those of five batch deletions with long keys. In virtual time, a write to the disk takes no time.
func TestAccessLogOnAWorkingDiskKeepsABurstOfLines(t *testing.T) {
	const deletionCount, keySize = 5000, 1000
	file, err := os.Create(filepath.Join(t.TempDir(), "stdout"))
	testcheck.RequireNoError(t, err)
	defer file.Close()
	synctest.Test(t, func(t *testing.T) {
		originalOutput := os.Stdout
		os.Stdout = file
		logger, flush := openTestAccessLog(t, config.AccessLogStandardOutput)
		os.Stdout = originalOutput
		logger.Info("request")
		synctest.Wait()
		for range deletionCount {
			logger.Info("deletion", "key", strings.Repeat("k", keySize))
		}
		flush()
	})
	content, err := os.ReadFile(file.Name())
	testcheck.RequireNoError(t, err)
	if lineCount := bytes.Count(content, []byte("deletion")); lineCount != deletionCount {
		t.Errorf("the log has %d deletions, expected %d", lineCount, deletionCount)
	}
}
