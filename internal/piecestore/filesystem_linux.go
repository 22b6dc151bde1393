package piecestore

import (
	"os"

	"golang.org/x/sys/unix"
)

func (f osFile) SyncData() error {
	for {
		errno := invokeBlockingSystemCall(unix.SYS_FDATASYNC, f.Fd())
		if errno == 0 {
			return nil
		}
		if errno != unix.EINTR {
			return os.NewSyscallError("fdatasync", errno)
		}
	}
}

func (f osFile) TryReadAt(buffer []byte, offset int64) bool {
	count, err := unix.Preadv2(int(f.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	return err == nil && count == len(buffer)
}
