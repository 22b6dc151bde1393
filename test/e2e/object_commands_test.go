package e2e

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func readFileTree(t *testing.T, directory string) map[string]string {
	t.Helper()
	files := map[string]string{}
	testcheck.RequireNoError(
		t,
		fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(filepath.Join(directory, name))
			files[name] = string(content)
			return err
		}),
	)
	return files
}

func TestObjectCommands(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(42), nil)
	t.Run("Versioning", func(t *testing.T) { testVersioningCommands(t, cluster) })
	t.Run("CopyOntoItself", func(t *testing.T) { testCopyOntoItselfUndoesNoWrite(t, cluster) })
	run := func(arguments ...string) []byte { return cluster.Run(t, "nimbara", arguments...) }
	requireFailure := func(expectedMessage string, arguments ...string) {
		t.Helper()
		output, err := cluster.NewCommand(t, "nimbara", arguments...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expectedMessage) {
			t.Fatalf("nimbara %v printed %q with error %v, expected a failure with %q",
				arguments, output, err, expectedMessage)
		}
	}
	requireNames := func(expected []string, arguments ...string) {
		t.Helper()
		var entries []struct{ Name string }
		testcheck.RequireNoError(t, json.Unmarshal(run(append([]string{"ls", "--json"}, arguments...)...), &entries))
		if !slices.EqualFunc(entries, expected, func(entry struct{ Name string }, name string) bool {
			return entry.Name == name
		}) {
			t.Fatalf("ls %v printed %v, expected %v", arguments, entries, expected)
		}
	}

	large := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	files, source := map[string]string{"empty": "", "a b/ü.txt": "text", "a b/c/large": string(large)}, t.TempDir()
	for name, content := range files {
		testcheck.RequireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(source, name)), 0o700))
		testcheck.RequireNoError(t, os.WriteFile(filepath.Join(source, name), []byte(content), 0o600))
	}
	run("mb", "nimbara://commands")
	requireFailure("use -r", "cp", source, "nimbara://commands/tree")
	run("cp", "-r", source, "nimbara://commands/tree")
	run("cp", "-r", "nimbara://commands/tree", "nimbara://commands/tree-copy")
	requireFailure("overlap", "cp", "-r", "nimbara://commands/tree", "nimbara://commands/tree/nested")
	requireNames([]string{"tree/a b/", "tree/empty"}, "nimbara://commands/tree/")
	actual := run("cat", "--offset", "-100", "--length", "10", "nimbara://commands/tree/a b/c/large")
	if !bytes.Equal(actual, large[len(large)-100:][:10]) {
		t.Fatalf("cat printed %x, expected %x", actual, large[len(large)-100:][:10])
	}

	run("rm", "-r", "nimbara://commands/tree")
	requireNames([]string{"tree-copy/"}, "nimbara://commands")
	requireFailure("object not found", "cat", "nimbara://commands/tree/empty")

	// A key that leads outside the destination fails, and the others are still copied.
	upload := cluster.NewCommand(t, "nimbara", "cp", "-", "nimbara://commands/tree-copy/../outside")
	upload.Stdin = strings.NewReader("outside")
	testcheck.RequireNoError(t, upload.Run())
	parent := t.TempDir()
	requireFailure("1 of 4 files were not copied",
		"cp", "-r", "nimbara://commands/tree-copy", filepath.Join(parent, "restored"))
	restored := readFileTree(t, filepath.Join(parent, "restored"))
	if !maps.Equal(restored, files) || len(readFileTree(t, parent)) != len(files) {
		t.Fatalf("download created %v, expected exactly the uploaded files",
			slices.Sorted(maps.Keys(readFileTree(t, parent))))
	}

	requireFailure("not empty", "rb", "nimbara://commands")
	run("rm", "-r", "nimbara://commands")
	run("rb", "nimbara://commands")
	requireFailure("bucket not found", "ls", "nimbara://commands")
}
