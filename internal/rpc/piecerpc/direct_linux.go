package piecerpc

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

// unsentLowWatermark bounds the bytes that wait in a socket, apart from those in flight. The rest waits in the
// sender, where a small message can pass it and a cancellation can withdraw it.
const unsentLowWatermark = 32 << 10

// congestionControl does not take random loss for congestion, and does not repeat slow start after idling. With
// 1% loss, the usual default, CUBIC, limits a connection to about 200 kB/s at a round trip of 80 ms
// (journal/real-tcp.md).
const congestionControl = "bbr"

// maxRawReadCount bounds the consecutive raw reads of a socket that never becomes
// empty. One ordinary read then wakes the monitor thread, without which a process with
// one processor would neither preempt the reader nor poll its other sockets.
const maxRawReadCount = 32

// directIO reads and writes a non-blocking socket with raw system calls. An
// ordinary call notifies the scheduler, which in a mostly idle process wakes its
// monitor thread for every request; see journal/piece-protocol.md. One read and
// one tryWrite can run concurrently.
type directIO struct {
	connection net.Conn
	// raw is nil if connection has no descriptor.
	raw              syscall.RawConn
	reading, writing systemCall
	// rawReadCount counts the reads since the socket was last empty.
	rawReadCount int
	// pooledSize is not 0 during readPooled, and pooled is its result.
	pooledSize int
	pooled     *bufferpool.Buffer
}

// systemCall holds the arguments and results of callback, which is allocated once.
type systemCall struct {
	callback  func(descriptor uintptr) (isDone bool)
	data      []byte
	byteCount int
	errno     syscall.Errno
}

func (call *systemCall) invoke(number, descriptor uintptr) {
	for call.errno = syscall.EINTR; call.errno == syscall.EINTR; {
		var result uintptr
		result, _, call.errno = syscall.RawSyscall(
			number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(call.data))), uintptr(len(call.data)),
		)
		call.byteCount = max(int(result), 0)
	}
}

// setSocketOptions ignores errors: without the options, the socket has a longer queue and the system's
// congestion control.
func setSocketOptions(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLowWatermark)
	_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
}

func (direct *directIO) initialize(connection net.Conn) {
	direct.connection = connection
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		direct.raw, _ = tcp.SyscallConn()
	}
	if direct.raw != nil {
		_ = direct.raw.Control(setSocketOptions)
	}
	direct.reading.callback = direct.tryRead
	direct.writing.callback = func(descriptor uintptr) bool {
		direct.writing.invoke(syscall.SYS_WRITE, descriptor)
		return true
	}
}

// resumeDelayedAcks sends the pending TCP acknowledgment, and lets later ones travel with the responses. The
// kernel would stop delaying them once the timer of that one has expired. Errors cost one packet.
func (direct *directIO) resumeDelayedAcks() {
	if direct.raw != nil {
		_ = direct.raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
		})
	}
}

// tryRead reports whether the socket had bytes or an error.
func (direct *directIO) tryRead(descriptor uintptr) bool {
	if direct.pooledSize > 0 {
		direct.pooled = bufferpool.Get(direct.pooledSize)
		direct.reading.data = direct.pooled.Bytes
	}
	direct.reading.invoke(syscall.SYS_READ, descriptor)
	if direct.reading.errno != syscall.EAGAIN {
		return true
	}
	direct.rawReadCount = 0
	if direct.pooled != nil {
		direct.pooled.Release()
		direct.pooled = nil
		direct.reading.data = nil
	}
	return false
}

// canReadPooled reports whether the next read can be readPooled.
func (direct *directIO) canReadPooled() bool {
	return direct.raw != nil && direct.rawReadCount < maxRawReadCount
}

// readPooled returns 1 to maxSize bytes, or an error. It holds no buffer while it waits.
func (direct *directIO) readPooled(maxSize int) (*bufferpool.Buffer, error) {
	direct.pooledSize = maxSize
	size, err := direct.readRaw()
	received := direct.pooled
	direct.pooledSize = 0
	direct.pooled = nil
	if err != nil {
		received.Release()
		return nil, err
	}
	received.Bytes = received.Bytes[:size]
	return received, nil
}

// read is equivalent to net.Conn.Read.
func (direct *directIO) read(destination []byte) (int, error) {
	if direct.raw == nil || len(destination) == 0 || direct.rawReadCount >= maxRawReadCount {
		direct.rawReadCount = 0
		return direct.connection.Read(destination)
	}
	direct.reading.data = destination
	return direct.readRaw()
}

func (direct *directIO) readRaw() (int, error) {
	direct.rawReadCount++
	call := &direct.reading
	err := direct.raw.Read(call.callback)
	call.data = nil
	switch {
	case err != nil:
		return 0, err
	case call.errno != 0:
		return 0, os.NewSyscallError("read", call.errno)
	case call.byteCount == 0:
		return 0, io.EOF
	}
	return call.byteCount, nil
}

// tryWrite returns the number of bytes written without blocking. It reports no
// error, because the blocking write of the remainder does.
func (direct *directIO) tryWrite(data []byte) int {
	if direct.raw == nil {
		return 0
	}
	call := &direct.writing
	call.data = data
	call.byteCount = 0
	_ = direct.raw.Write(call.callback)
	call.data = nil
	return call.byteCount
}

// hasShortQueue reports whether less than unsentLowWatermark bytes wait in the socket, or it has failed. If
// not, the poll makes the kernel notify the runtime once that changes.
func hasShortQueue(descriptor uintptr) bool {
	request := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLOUT}
	var timeout unix.Timespec
	readyCount, _, errno := syscall.RawSyscall6(
		unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return readyCount != 0 || errno != 0
}

// isDrained reports whether waitUntilDrained would return at once.
func (direct *directIO) isDrained() bool {
	isDrained := true
	if direct.raw != nil {
		_ = direct.raw.Control(func(descriptor uintptr) { isDrained = hasShortQueue(descriptor) })
	}
	return isDrained
}

// waitUntilDrained waits until the kernel has sent nearly all written bytes, or the write deadline passes.
func (direct *directIO) waitUntilDrained() error {
	if direct.raw == nil {
		return nil
	}
	return direct.raw.Write(hasShortQueue)
}
