package piecestore

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAvailableBytesUseTheFragmentSize(t *testing.T) {
	statistics := unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Bavail: 1000}
	if actual := computeAvailableBytes(&statistics); actual != 4_096_000 {
		t.Fatalf("available bytes are %d, expected 4096000", actual)
	}
}
