package piecestore

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func (f osFile) SyncData() error {
	for {
		if err := unix.Fdatasync(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

func (f osFile) TryReadAt(buffer []byte, offset int64) bool {
	count, err := unix.Preadv2(int(f.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	return err == nil && count == len(buffer)
}
