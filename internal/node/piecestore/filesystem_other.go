//go:build !linux

package piecestore

import "golang.org/x/sys/unix"

func computeAvailableBytes(statistics *unix.Statfs_t) int64 {
	return int64(statistics.Bsize) * int64(statistics.Bavail)
}

func (f *osFile) SyncData() error { return f.Sync() }

func (f *osFile) WriteBack(int64, int64) error { return f.Sync() }

// EvictCache does nothing, because the BSD kernels discard the pages of a failed write, or keep them dirty.
func (*osFile) EvictCache() error { return nil }

func (*osFile) Prefetch(int64, int64) {}

func (*osFile) PunchHole(int64, int64) error { return unix.ENOTSUP }

// TryReadAt always fails, because only Linux has a non-blocking file read.
func (*osFile) TryReadAt([]byte, int64) bool { return false }
