//go:build amd64 || arm64

package piecestore

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// syncThread runs a write and its fdatasync on a thread that stays outside the Go
// scheduler, while the caller waits in the network poller. An ordinary blocking call
// wakes a second scheduler thread and the runtime's monitor thread, which together
// cost as much CPU time as the sync (journal/data-path-speed.md).
//
// The zero value is valid. The thread starts with the first request.
type syncThread struct {
	// mutex admits one request at a time.
	mutex sync.Mutex
	// The thread blocks on the event counter requests, and increments completions.
	// Those system calls order its accesses to request with the caller's.
	requests        int
	completions     *os.File
	completionsPoll syscall.RawConn
	request         syncRequest
	stopped         chan struct{}
}

// syncRequest is shared with the thread, which must not write pointers.
type syncRequest struct {
	isStop     bool
	descriptor uintptr
	data       []byte
	offset     int64

	writeErrno, syncErrno syscall.Errno
}

func (thread *syncThread) start() error {
	requests, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("eventfd", err)
	}
	completions, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return errors.Join(os.NewSyscallError("eventfd", err), unix.Close(requests))
	}
	file := os.NewFile(uintptr(completions), "sync completions")
	poll, err := file.SyscallConn()
	if err == nil {
		// This fails unless the poller has accepted the descriptor.
		err = file.SetReadDeadline(time.Time{})
	}
	if err != nil {
		return errors.Join(err, file.Close(), unix.Close(requests))
	}
	thread.requests, thread.completions, thread.completionsPoll, thread.stopped = requests, file, poll, make(chan struct{})
	go func() {
		defer close(thread.stopped)
		serveSyncRequests(&thread.request, uintptr(requests), uintptr(completions))
	}()
	return nil
}

// writeAndSync writes data, which may be empty, at offset of file and syncs the file.
func (thread *syncThread) writeAndSync(file *os.File, data []byte, offset int64) error {
	thread.mutex.Lock()
	defer thread.mutex.Unlock()
	if thread.completions == nil {
		if err := thread.start(); err != nil {
			return fmt.Errorf("start the sync thread: %w", err)
		}
	}
	thread.request = syncRequest{descriptor: file.Fd(), data: data, offset: offset}
	isSubmitted := false
	err := thread.completionsPoll.Read(func(completions uintptr) bool {
		if !isSubmitted {
			isSubmitted = true
			transferEvent(syscall.SYS_WRITE, uintptr(thread.requests))
			return false
		}
		return transferEvent(syscall.SYS_READ, completions)
	})
	runtime.KeepAlive(file)
	if err != nil {
		// The thread may still use data, so the caller must not continue.
		panic(fmt.Sprintf("piecestore: wait for the sync of %s: %v", file.Name(), err))
	}
	thread.request.data = nil
	switch {
	case thread.request.writeErrno != 0:
		return &os.PathError{Op: "write", Path: file.Name(), Err: thread.request.writeErrno}
	case thread.request.syncErrno != 0:
		return &os.PathError{Op: "fdatasync", Path: file.Name(), Err: thread.request.syncErrno}
	}
	return nil
}

// stop ends the thread and waits for it.
func (thread *syncThread) stop() error {
	thread.mutex.Lock()
	defer thread.mutex.Unlock()
	if thread.completions == nil {
		return nil
	}
	thread.request = syncRequest{isStop: true}
	transferEvent(syscall.SYS_WRITE, uintptr(thread.requests))
	<-thread.stopped
	err := errors.Join(thread.completions.Close(), unix.Close(thread.requests))
	thread.completions, thread.completionsPoll = nil, nil
	return err
}

// The runtime keeps both functions linkable: see go.dev/issue/67401.

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// serveSyncRequests is one long system call to the runtime. Its stack must not grow
// meanwhile, so it calls only nosplit functions.
//
//go:nosplit
//go:norace
func serveSyncRequests(request *syncRequest, requests, completions uintptr) {
	enterBlockingSystemCall()
	for {
		if !transferEvent(syscall.SYS_READ, requests) {
			continue
		}
		if request.isStop {
			break
		}
		if request.writeErrno = writeRequestData(request); request.writeErrno == 0 {
			for request.syncErrno = syscall.EINTR; request.syncErrno == syscall.EINTR; {
				_, _, request.syncErrno = syscall.RawSyscall6(syscall.SYS_FDATASYNC, request.descriptor, 0, 0, 0, 0, 0)
			}
		}
		transferEvent(syscall.SYS_WRITE, completions)
	}
	exitSystemCall()
}

//go:nosplit
//go:norace
//go:nocheckptr
func writeRequestData(request *syncRequest) syscall.Errno {
	for position := uintptr(0); position < uintptr(len(request.data)); {
		count, _, errno := syscall.RawSyscall6(syscall.SYS_PWRITE64, request.descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(request.data)))+position, uintptr(len(request.data))-position, uintptr(request.offset)+position, 0, 0)
		switch {
		case errno == syscall.EINTR:
		case errno != 0:
			return errno
		case count == 0:
			return syscall.EIO
		default:
			position += count
		}
	}
	return 0
}

// transferEvent increments (SYS_WRITE) or resets (SYS_READ) an event counter, and
// reports success. An increment cannot fail, because the counter never exceeds 1.
//
//go:nosplit
//go:norace
//go:nocheckptr
func transferEvent(number, descriptor uintptr) bool {
	value := uint64(1)
	_, _, errno := syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0, 0, 0)
	return errno == 0
}
