package piecestore

import (
	"syscall"
	_ "unsafe" // Required by go:linkname.
)

// The runtime keeps both functions linkable: see go.dev/issue/67401.

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// invokeBlockingSystemCall is like syscall.Syscall for a call with one integer
// argument, but releases the scheduler's processor first. syscall.Syscall keeps it
// for up to 10 ms, during which the runtime's monitor thread wakes about 55 times
// (journal/repair-speed.md).
//
// The stack must not grow between the two runtime calls.
//
//go:nosplit
//go:norace
func invokeBlockingSystemCall(number, argument uintptr) syscall.Errno {
	enterBlockingSystemCall()
	_, _, errno := syscall.RawSyscall6(number, argument, 0, 0, 0, 0, 0)
	exitSystemCall()
	return errno
}
