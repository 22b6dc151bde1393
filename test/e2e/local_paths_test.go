package e2e

import (
	"io"
	"maps"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestCopyWithUnusualPaths(t *testing.T) {
	t.Parallel()
	shape := devtest.NewShape(42)
	shape.CoordinatorCount = 1
	cluster := devtest.Start(t, shape, nil)
	cluster.Run(t, "nimbara", "mb", "nimbara://paths")
	for key, content := range map[string]string{"object": "object\n", "large": strings.Repeat("a", 1<<20)} {
		upload := cluster.NewCommand(t, "nimbara", "cp", "-", "nimbara://paths/"+key)
		upload.Stdin = strings.NewReader(content)
		testcheck.RequireNoError(t, upload.Run())
	}
	t.Run("LinksResolveAsInTheKernel", func(t *testing.T) { testLinksResolveAsInTheKernel(t, cluster) })
	t.Run("DescriptorKeepsItsFile", func(t *testing.T) { testDescriptorKeepsItsFile(t, cluster) })
	t.Run("SignalEndsBlockedCommands", func(t *testing.T) { testSignalEndsBlockedCommands(t, cluster) })
	t.Run("MarkerOfTheSourceIsSkipped", func(t *testing.T) {
		objects, err := cluster.NewClient()
		testcheck.RequireNoError(t, err)
		defer objects.Close()
		_, err = objects.Put(t.Context(), "paths", "marked/", strings.NewReader(""), 0, client.PutOptions{})
		testcheck.RequireNoError(t, err)
		cluster.Run(t, "nimbara", "mb", "nimbara://destination")
		cluster.Run(t, "nimbara", "cp", "-r", "nimbara://paths/marked", "nimbara://destination")
	})
	t.Run("FilesWaitForTheRateLimit", func(t *testing.T) {
		directory := t.TempDir()
		for _, name := range "abcdefghijklmnopqrst" {
			testcheck.RequireNoError(t, os.WriteFile(directory+"/"+string(name), nil, 0o600))
		}
		cluster.Run(t, "nimbara", "admin", "account", "limit", "dev", "--rate", "10")
		cluster.Run(t, "nimbara", "cp", "-r", "--parallel=2", directory, "nimbara://paths/limited")
	})
}

func checkFileTree(t *testing.T, directory string, expected map[string]string) {
	t.Helper()
	if actual := readFileTree(t, directory); !maps.Equal(actual, expected) {
		t.Errorf("%s contains %q, expected %q", directory, actual, expected)
	}
}

func testLinksResolveAsInTheKernel(t *testing.T, cluster *devtest.Cluster) {
	root := t.TempDir()
	for _, directory := range []string{"releases/v1", "releases/shared", "shared"} {
		testcheck.RequireNoError(t, os.MkdirAll(root+"/"+directory, 0o700))
		testcheck.RequireNoError(t, os.WriteFile(root+"/"+directory+"/file", []byte(directory), 0o600))
	}
	testcheck.RequireNoError(t, os.Symlink("releases/v1", root+"/current"))
	testcheck.RequireNoError(t, os.Symlink("current/../shared/linked", root+"/dangling"))
	cluster.Run(t, "nimbara", "cp", "-r", root+"/current/../shared", "nimbara://paths/backup")
	cluster.Run(t, "nimbara", "cp", "nimbara://paths/backup/file", root+"/current/../shared/copy")
	cluster.Run(t, "nimbara", "cp", "nimbara://paths/object", root+"/dangling")
	checkFileTree(t, root+"/shared", map[string]string{"file": "shared"})
	checkFileTree(t, root+"/releases/shared",
		map[string]string{"file": "releases/shared", "copy": "releases/shared", "linked": "object\n"})
}

func testDescriptorKeepsItsFile(t *testing.T, cluster *devtest.Cluster) {
	directory := t.TempDir()
	output, err := os.Create(directory + "/output")
	testcheck.RequireNoError(t, err)
	defer output.Close()
	for _, destination := range []string{"/dev/stdout", "/dev/fd/1"} {
		command := cluster.NewCommand(t, "nimbara", "cp", "nimbara://paths/object", destination)
		command.Stdout = output
		testcheck.RequireNoError(t, command.Run())
		_, err := output.WriteString("shell\n")
		testcheck.RequireNoError(t, err)
	}
	checkFileTree(t, directory, map[string]string{"output": "object\nshell\nobject\nshell\n"})
}

func testSignalEndsBlockedCommands(t *testing.T, cluster *devtest.Cluster) {
	upload := cluster.NewCommand(t, "nimbara", "cp", "-", "nimbara://paths/interrupted")
	input, err := upload.StdinPipe()
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, upload.Start())
	_, err = input.Write(make([]byte, 200_000)) // It exceeds the pipe's buffer, so the command is reading.
	testcheck.RequireNoError(t, err)

	download := cluster.NewCommand(t, "nimbara", "cat", "nimbara://paths/large")
	output, err := download.StdoutPipe()
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, download.Start())
	_, err = io.ReadFull(output, make([]byte, 1))
	testcheck.RequireNoError(t, err)

	commands := []*exec.Cmd{upload, download}
	for _, command := range commands {
		testcheck.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
		defer time.AfterFunc(time.Minute, func() { _ = command.Process.Kill() }).Stop()
	}
	for _, command := range commands {
		if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
			t.Errorf("%s ended with %v, expected exit status 1", command, err)
		}
	}
}
