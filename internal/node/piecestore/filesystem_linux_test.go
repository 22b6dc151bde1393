package piecestore

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// Linux refuses to open a running executable for writing, even to root.
func TestUnwritableFileIsOpenedForReading(t *testing.T) {
	path, err := os.Executable()
	testcheck.RequireNoError(t, err)
	root, err := lockDirectory(filepath.Dir(path))
	testcheck.RequireNoError(t, err)
	defer root.Close()
	file, err := root.OpenFile(filepath.Base(path), false)
	testcheck.RequireNoError(t, err)
	defer file.Close()
	_, err = file.ReadAt(make([]byte, 1), 0)
	testcheck.RequireNoError(t, err)
}

func TestAvailableBytesUseTheFragmentSize(t *testing.T) {
	statistics := unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Bavail: 1000}
	if actual := computeAvailableBytes(&statistics); actual != 4_096_000 {
		t.Fatalf("available bytes are %d, expected 4096000", actual)
	}
}
