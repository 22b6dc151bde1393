package deployment

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const (
	// previousCommit is the release of feature.Version1.
	previousCommit = "a29922203358de88d596c34237d1b5d9c46741c5"
	// previousBinariesVariable names a directory with the programs of previousCommit.
	previousBinariesVariable = "NIMBARA_TEST_PREVIOUS_BINARIES"
)

// getPreviousBinaryDirectory builds previousCommit unless previousBinariesVariable is set.
// It skips the test in a checkout without that commit.
func getPreviousBinaryDirectory(t *testing.T) string {
	t.Helper()
	if directory := os.Getenv(previousBinariesVariable); directory != "" {
		return directory
	}
	if exec.Command("git", "-C", repositoryRoot, "cat-file", "-e", previousCommit).Run() != nil {
		t.Skipf("the checkout lacks commit %s, and %s is not set", previousCommit, previousBinariesVariable)
	}
	directory := t.TempDir()
	archivePath := filepath.Join(directory, "source.tar")
	runTool(t, exec.Command("git", "-C", repositoryRoot, "archive", "--output", archivePath, previousCommit))
	runTool(t, exec.Command("tar", "-xf", archivePath, "-C", directory))
	build := exec.Command("go", "build", "-C", directory, "-o", "bin/", "./cmd/nimbara", "./cmd/nimbara-node")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	runTool(t, build)
	return filepath.Join(directory, "bin")
}
