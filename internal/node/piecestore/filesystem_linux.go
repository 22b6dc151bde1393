package piecestore

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WriteAt repeats a raw call that has failed or was short as an ordinary one, which returns the error.
func (f *osFile) WriteAt(buffer []byte, offset int64) (int, error) {
	size := int64(len(buffer))
	f.unsyncedSize.Add(size)
	if f.rawCalls.permitsCall(size) && f.transferWithRawCall(unix.SYS_PWRITEV2, buffer, offset, 0) {
		return len(buffer), nil
	}
	return f.File.WriteAt(buffer, offset)
}

func (f *osFile) SyncData() error {
	size := f.unsyncedSize.Swap(0)
	defer f.rawCalls.recordSync(size, time.Now())
	call := syscall.Syscall
	if f.rawCalls.permitsCall(size) {
		call = syscall.RawSyscall
	}
	for {
		switch _, _, errno := call(unix.SYS_FDATASYNC, f.Fd(), 0, 0); errno {
		case 0:
			return nil
		case unix.EINTR:
		default:
			return os.NewSyscallError("fdatasync", errno)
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
	return f.transferWithRawCall(unix.SYS_PREADV2, buffer, offset, unix.RWF_NOWAIT)
}

// transferWithRawCall reports whether the system call number, preadv2 or pwritev2, has transferred all of buffer.
func (f *osFile) transferWithRawCall(number uintptr, buffer []byte, offset int64, flags uintptr) bool {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	// A 64-bit kernel ignores the high half of the offset.
	count, _, errno := syscall.RawSyscall6(
		number,
		f.Fd(),
		uintptr(unsafe.Pointer(&vector)),
		1,
		uintptr(offset),
		uintptr(offset>>32),
		flags,
	)
	return errno == 0 && int(count) == len(buffer)
}

// computeAvailableBytes uses Frsize, the unit of the block counts. Bsize is only the
// preferred size of a transfer.
func computeAvailableBytes(statistics *unix.Statfs_t) int64 {
	return int64(uint64(statistics.Frsize) * statistics.Bavail)
}
