package objects

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func requireEntryCount(t *testing.T, directory string, expected int) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != expected {
		t.Fatalf("%s contains %v (error %v), expected %d entries", directory, entries, err, expected)
	}
}

func TestWriteFileStaysInsideDirectory(t *testing.T) {
	parent := t.TempDir()
	directory, sibling := filepath.Join(parent, "target"), filepath.Join(parent, "sibling")
	err := errors.Join(
		os.Mkdir(directory, 0o700), os.Mkdir(sibling, 0o700), os.Symlink(sibling, filepath.Join(directory, "link")),
	)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"../sibling/file", "a/../../file", filepath.Join(sibling, "file"), "link/file", "link/a/file", "a//b", ".", "..", ""} {
		if err := writeFile(directory, name, strings.NewReader("content")); err == nil {
			t.Errorf("writeFile(%q) returned no error", name)
		}
		if err := createDirectory(directory, name); err == nil && name != "" && name != "." {
			t.Errorf("createDirectory(%q) returned no error", name)
		}
	}
	requireEntryCount(t, parent, 2)
	requireEntryCount(t, sibling, 0)
	requireEntryCount(t, directory, 1)
}

func TestWriteFileReplacesAtomically(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "a", "file")
	err := errors.Join(writeFile(directory, "a/file", strings.NewReader("first")), os.Chmod(path, 0o600))
	if err != nil {
		t.Fatal(err)
	}
	failing := io.MultiReader(strings.NewReader("partial"), iotest.ErrReader(io.ErrUnexpectedEOF))
	if err := writeFile(directory, "a/file", failing); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("writeFile returned %v, expected %v", err, io.ErrUnexpectedEOF)
	}
	if content, err := os.ReadFile(path); string(content) != "first" {
		t.Fatalf("file contains %q (error %v), expected the earlier content", content, err)
	}
	requireEntryCount(t, filepath.Dir(path), 1)

	if err := writeFile(directory, "a/file", strings.NewReader("second")); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 || info.Size() != int64(len("second")) {
		t.Fatalf("replaced file is %v (error %v), expected mode 0600 and the new content", info, err)
	}
}

func TestReplacedFileKeepsItsOwner(t *testing.T) {
	const otherID = 65534
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	testcheck.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	if err := os.Chown(path, otherID, otherID); err != nil {
		t.Skipf("the process cannot change an owner: %v", err)
	}
	testcheck.RequireNoError(t, writeFile(directory, "file", strings.NewReader("content")))
	var status syscall.Stat_t
	testcheck.RequireNoError(t, syscall.Stat(path, &status))
	if status.Uid != otherID || status.Gid != otherID {
		t.Errorf("owner is %d:%d, expected %d for both", status.Uid, status.Gid, otherID)
	}
}

func TestWriteFileKeepsTheSpecialModeBits(t *testing.T) {
	const expectedMode = os.ModeSetuid | os.ModeSetgid | os.ModeSticky | 0o755
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	testcheck.RequireNoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Chmod(path, expectedMode)))
	testcheck.RequireNoError(t, writeFile(directory, "file", strings.NewReader("content")))
	info, err := os.Stat(path)
	testcheck.RequireNoError(t, err)
	if info.Mode() != expectedMode {
		t.Errorf("mode is %s, expected %s", info.Mode(), expectedMode)
	}
}
