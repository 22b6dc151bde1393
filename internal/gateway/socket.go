package gateway

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// maxUnsentSize bounds what the kernel queues for a slow reader. By default the gateway
// would fetch 4 MB from the nodes for each one at once. It does not limit bytes in flight.
const maxUnsentSize = 256 << 10

func controlSocket(socket *net.TCPConn, control func(descriptor uintptr)) error {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return rawSocket.Control(control)
}

// limitUnsentBytes ignores errors, because the connection also works without the limit.
func limitUnsentBytes(socket *net.TCPConn) {
	_ = controlSocket(socket, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
	})
}

// isPeerClosed reports whether a FIN or a reset has arrived, also behind unread bytes such
// as the closing TLS alert. It asks the kernel, so it is current right after a pause.
func isPeerClosed(socket *net.TCPConn) bool {
	var isClosed bool
	err := controlSocket(socket, func(descriptor uintptr) {
		events := []unix.PollFd{{Fd: int32(descriptor), Events: peerClosedEvent}}
		_, err := unix.Poll(events, 0)
		for errors.Is(err, unix.EINTR) {
			_, err = unix.Poll(events, 0)
		}
		isClosed = err != nil || events[0].Revents != 0
	})
	return isClosed || err != nil
}

// readAvailableBytes returns os.ErrDeadlineExceeded if no byte has arrived. It ignores the socket's deadline.
func readAvailableBytes(socket *net.TCPConn, destination []byte) (readCount int, err error) {
	var readError error
	err = controlSocket(socket, func(descriptor uintptr) {
		readCount, readError = unix.Read(int(descriptor), destination)
	})
	switch err = cmp.Or(err, readError); {
	case errors.Is(err, unix.EAGAIN):
		return 0, os.ErrDeadlineExceeded
	case err != nil:
		return 0, err
	case readCount == 0:
		return 0, io.EOF
	default:
		return readCount, nil
	}
}
