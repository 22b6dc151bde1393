package piecestore

import (
	"errors"
	"os"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (f osFile) SyncData() error {
	for {
		if err := unix.Fdatasync(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

// TryReadAt does not notify the scheduler, which would wake its monitor thread:
// with RWF_NOWAIT the call cannot block.
func (f osFile) TryReadAt(buffer []byte, offset int64) bool {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	// A 64-bit kernel ignores the high half of the offset.
	count, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, f.Fd(), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(buffer)
}

// openDirect returns a descriptor of the same file for direct writes, or nil. Reads and
// other appends use the page cache, so only file systems that are known to keep it
// coherent with direct writes qualify.
func (f osFile) openDirect() *os.File {
	var statistics unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &statistics) != nil || (statistics.Type != unix.EXT4_SUPER_MAGIC && statistics.Type != unix.XFS_SUPER_MAGIC) {
		return nil
	}
	// The file's path could name another file by now.
	direct, err := os.OpenFile("/proc/self/fd/"+strconv.Itoa(int(f.Fd())), os.O_WRONLY|unix.O_DIRECT, 0)
	if err != nil {
		return nil
	}
	return direct
}
