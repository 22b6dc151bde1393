package tcpsegment

import (
	"net"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestSegmentSizeIsLimitedInBothDirections(t *testing.T) {
	listener, err := NewListenConfig().Listen(t.Context(), "tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	testcheck.RequireNoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	testcheck.RequireNoError(t, err)
	defer accepted.Close()

	for name, connection := range map[string]net.Conn{"client": dialed, "server": accepted} {
		socket, err := connection.(*net.TCPConn).SyscallConn()
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, socket.Control(func(descriptor uintptr) {
			size, err := syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
			if err != nil || size > maxTCPSegmentSize {
				t.Errorf("the %s's segment size is %d with error %v, expected at most %d",
					name, size, err, maxTCPSegmentSize)
			}
		}))
	}
}
