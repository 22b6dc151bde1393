package deployment

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/nimbara/nimbara/internal/model/feature"
)

// releaseCommits maps each released feature version to its commit.
var releaseCommits = map[uint32]string{
	feature.Version1: "a29922203358de88d596c34237d1b5d9c46741c5",
	feature.Version2: "7556186ce9f1f27e1f448b7db23996c810ace0b7",
	feature.Version3: "ad2f78fefe5a37de05db094456a4dbea5d018f59",
}

// runForEachRelease runs test in parallel for each released feature version.
func runForEachRelease(t *testing.T, test func(t *testing.T, version uint32)) {
	t.Parallel()
	for version := feature.Version1; version < feature.Latest; version++ {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) {
			t.Parallel()
			test(t, version)
		})
	}
}

// getPreviousBinaryDirectory builds the release of version, unless a variable names its programs.
// It skips the test in a checkout without that commit.
func getPreviousBinaryDirectory(t *testing.T, version uint32) string {
	t.Helper()
	previousCommit := releaseCommits[version]
	previousBinariesVariable := fmt.Sprintf("NIMBARA_TEST_VERSION%d_BINARIES", version)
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
