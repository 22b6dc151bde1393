package piecestore

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These values are from linux/io_uring.h.
const (
	ringOperationSync  = 3
	ringOperationWrite = 23
	ringLinkFlag       = 1 << 2
	ringAsyncFlag      = 1 << 4
	ringDataSyncFlag   = 1
	ringEntriesOffset  = 0x10000000
	ringEntryCount     = 4
)

type ringParameters struct {
	submissionCount, completionCount uint32
	_                                [8]uint32
	submission                       struct {
		head, tail, mask, entries, flags, dropped, array, _ uint32
		_                                                   uint64
	}
	completion struct {
		head, tail, mask, entries, overflow, results, flags, _ uint32
		_                                                      uint64
	}
}

type ringRequest struct {
	operation, flags       uint8
	_                      uint16
	descriptor             int32
	offset, address        uint64
	length, operationFlags uint32
	tag                    uint64
	_                      [3]uint64
}

type ringResult struct {
	tag    uint64
	result int32
	_      uint32
}

// syncRing writes and syncs on a kernel thread, and waits in the runtime's poller. It has one user at a time.
type syncRing struct {
	descriptor uintptr
	file       *os.File
	poller     syscall.RawConn
	parameters ringParameters
	memory     []byte
	requests   []ringRequest
}

func newSyncRing() (*syncRing, error) {
	ring := new(syncRing)
	descriptor, _, errno := syscall.Syscall(unix.SYS_IO_URING_SETUP, ringEntryCount, uintptr(unsafe.Pointer(&ring.parameters)), 0)
	if errno != 0 {
		return nil, errno
	}
	blockingError := unix.SetNonblock(int(descriptor), true)
	ring.descriptor = descriptor
	ring.file = os.NewFile(descriptor, "io_uring")
	poller, pollerError := ring.file.SyscallConn()
	const protection = unix.PROT_READ | unix.PROT_WRITE
	memory, memoryError := unix.Mmap(int(descriptor), 0, int(ring.parameters.submission.array)+4*ringEntryCount, protection, unix.MAP_SHARED)
	entries, entriesError := unix.Mmap(int(descriptor), ringEntriesOffset, 64*ringEntryCount, protection, unix.MAP_SHARED)
	if err := errors.Join(blockingError, pollerError, memoryError, entriesError); err != nil {
		return nil, err
	}
	ring.poller = poller
	ring.memory = memory
	ring.requests = unsafe.Slice((*ringRequest)(unsafe.Pointer(&entries[0])), ringEntryCount)
	for index := range uint32(ringEntryCount) {
		ring.getWord(ring.parameters.submission.array + 4*index).Store(index)
	}
	return ring, nil
}

func (ring *syncRing) getWord(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&ring.memory[offset]))
}

func (ring *syncRing) writeThenSync(file osFile, data []byte, offset int64) error {
	tail := ring.getWord(ring.parameters.submission.tail)
	first := tail.Load()
	ring.requests[first%ringEntryCount] = ringRequest{
		operation: ringOperationWrite, flags: ringLinkFlag | ringAsyncFlag, descriptor: int32(file.Fd()),
		offset: uint64(offset), address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))), length: uint32(len(data)),
		tag: uint64(len(data)),
	}
	ring.requests[(first+1)%ringEntryCount] = ringRequest{
		operation: ringOperationSync, descriptor: int32(file.Fd()), operationFlags: ringDataSyncFlag,
	}
	tail.Store(first + 2)
	if _, _, errno := syscall.RawSyscall6(unix.SYS_IO_URING_ENTER, ring.descriptor, 2, 0, 0, 0, 0); errno != 0 {
		return errno
	}
	completion := &ring.parameters.completion
	head := ring.getWord(completion.head)
	err := ring.poller.Read(func(uintptr) bool { return ring.getWord(completion.tail).Load()-head.Load() == 2 })
	runtime.KeepAlive(data)
	results := unsafe.Slice((*ringResult)(unsafe.Pointer(&ring.memory[completion.results])), ring.parameters.completionCount)
	for range 2 {
		switch ended := results[head.Load()%uint32(len(results))]; {
		case err != nil:
		case ended.result < 0:
			err = syscall.Errno(-ended.result)
		case uint64(ended.result) != ended.tag:
			err = io.ErrShortWrite
		}
		head.Add(1)
	}
	return err
}
