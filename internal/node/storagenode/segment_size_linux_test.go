package storagenode_test

import (
	"net"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestNodeLimitsItsTCPSegmentSize(t *testing.T) {
	const maxSize = 20 << 10 // Without a limit, loopback starts at 32 KiB.
	node, _ := startJoinedNode(t, 1)
	connection, err := net.Dial("tcp", node.Address)
	testcheck.RequireNoError(t, err)
	defer connection.Close()
	socket, err := connection.(*net.TCPConn).SyscallConn()
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, socket.Control(func(descriptor uintptr) {
		size, err := syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
		if err != nil || size > maxSize {
			t.Errorf("the segment size is %d with error %v, expected at most %d", size, err, maxSize)
		}
	}))
}
