package deployment

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// releaseCommits maps each released feature version to its commit.
var releaseCommits = map[uint32]string{
	feature.Version1: "a29922203358de88d596c34237d1b5d9c46741c5",
	feature.Version2: "7556186ce9f1f27e1f448b7db23996c810ace0b7",
	feature.Version3: "ad2f78fefe5a37de05db094456a4dbea5d018f59",
	feature.Version4: "5da6c0dffa3ef1a7adec76dbaf6f87bde3b5ea9a",
}

// runForEachRelease runs test in parallel for each released feature version.
func runForEachRelease(t *testing.T, test func(t *testing.T, version uint32)) {
	runForEachReleaseFrom(t, feature.Version1, test)
}

func runForEachReleaseFrom(t *testing.T, firstVersion uint32, test func(t *testing.T, version uint32)) {
	t.Parallel()
	for version := firstVersion; version < feature.Latest; version++ {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) {
			t.Parallel()
			test(t, version)
		})
	}
}

// releaseBuilds maps a feature version to the sync.OnceValue function that builds its release.
var releaseBuilds sync.Map

// getPreviousBinaryDirectory builds the release of version once, unless a variable names its programs.
// It skips the test under -short, and in a checkout without that commit.
func getPreviousBinaryDirectory(t *testing.T, version uint32) string {
	t.Helper()
	if testing.Short() {
		t.Skip("builds an earlier release")
	}
	previousCommit := releaseCommits[version]
	previousBinariesVariable := fmt.Sprintf("NIMBARA_TEST_VERSION%d_BINARIES", version)
	if directory := os.Getenv(previousBinariesVariable); directory != "" {
		return directory
	}
	if exec.Command("git", "-C", repositoryRoot, "cat-file", "-e", previousCommit).Run() != nil {
		t.Skipf("the checkout lacks commit %s, and %s is not set", previousCommit, previousBinariesVariable)
	}
	directory := filepath.Join(devtest.GetTemporaryDirectory(t), previousCommit)
	build, _ := releaseBuilds.LoadOrStore(version, sync.OnceValue(func() error {
		return buildRelease(previousCommit, directory)
	}))
	testcheck.RequireNoError(t, build.(func() error)())
	return filepath.Join(directory, "bin")
}

// buildRelease writes the source of commit to directory, and its programs to the subdirectory bin.
func buildRelease(commit, directory string) error {
	archivePath := directory + ".tar"
	for _, command := range []*exec.Cmd{
		exec.Command("git", "-C", repositoryRoot, "archive", "--prefix", commit+"/", "--output", archivePath, commit),
		exec.Command("tar", "-xf", archivePath, "-C", filepath.Dir(directory)),
		exec.Command("go", "build", "-C", directory, "-o", "bin/", "./cmd/nimbara", "./cmd/nimbara-node"),
	} {
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w\n%s", command, err, output)
		}
	}
	return nil
}
