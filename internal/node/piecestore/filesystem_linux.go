package piecestore

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SyncData releases its scheduler processor, as every call that can block must: the node may have only one.
func (f *osFile) SyncData() error {
	for {
		if err := unix.Fdatasync(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

func (f *osFile) WriteBack(offset, size int64) error {
	err := unix.SyncFileRange(int(f.Fd()), offset, size, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if errors.Is(err, errors.ErrUnsupported) {
		return f.SyncData()
	}
	return os.NewSyscallError("sync_file_range", err)
}

func (f *osFile) EvictCache() error {
	if err := unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED); !errors.Is(err, errors.ErrUnsupported) {
		return os.NewSyscallError("fadvise", err)
	}
	return nil
}

func (f *osFile) Prefetch(offset, size int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, size, unix.FADV_WILLNEED) // Reads work without it.
}

func (f *osFile) PunchHole(offset, size int64) error {
	const mode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	return os.NewSyscallError("fallocate", unix.Fallocate(int(f.Fd()), mode, offset, size))
}

// TryReadAt does not notify the scheduler, which would wake its monitor thread:
// with RWF_NOWAIT the call cannot block.
func (f *osFile) TryReadAt(buffer []byte, offset int64) bool {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	// A 64-bit kernel ignores the high half of the offset.
	count, _, errno := syscall.RawSyscall6(
		unix.SYS_PREADV2,
		f.Fd(),
		uintptr(unsafe.Pointer(&vector)),
		1,
		uintptr(offset),
		uintptr(offset>>32),
		unix.RWF_NOWAIT,
	)
	return errno == 0 && int(count) == len(buffer)
}

// computeAvailableBytes uses Frsize, the unit of the block counts. Bsize is only the
// preferred size of a transfer.
func computeAvailableBytes(statistics *unix.Statfs_t) int64 {
	return int64(uint64(statistics.Frsize) * statistics.Bavail)
}
