package piecestore

import (
	"os"
	"strings"
	"sync"
	"syscall"
	"unsafe"
)

// experiment is plain, ring or raw, optionally followed by noids.
var experiment = os.Getenv("NIMBARA_SYNC_EXPERIMENT")

var getRing = sync.OnceValues(newSyncRing)

func commitWithExperiment(handle File, data []byte, offset int64) error {
	file, isPlain := handle.(osFile)
	switch {
	case isPlain && strings.HasPrefix(experiment, "ring"):
		ring, err := getRing()
		if err != nil {
			return err
		}
		return ring.writeThenSync(file, data, offset)
	case isPlain && strings.HasPrefix(experiment, "raw"):
		_, _, errno := syscall.RawSyscall6(syscall.SYS_PWRITE64, file.Fd(), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), uintptr(offset), 0, 0)
		if errno == 0 {
			_, _, errno = syscall.RawSyscall(syscall.SYS_FDATASYNC, file.Fd(), 0, 0)
		}
		if errno != 0 {
			return errno
		}
		return nil
	default:
		return writeThenSync(handle, data, offset)
	}
}
