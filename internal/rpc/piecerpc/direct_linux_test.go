package piecerpc

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestSocketReplacesTheCongestionControlOfTheSystem(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	testcheck.RequireNoError(t, err)
	defer func() { testcheck.RequireNoError(t, unix.Close(descriptor)) }()
	for _, name := range []string{"bbr", "reno"} {
		if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); err != nil {
			t.Skipf("the kernel does not offer %s: %v", name, err)
		}
	}
	setSocketOptions(uintptr(descriptor))
	actual, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err != nil || actual != "bbr" {
		t.Fatalf("TCP_CONGESTION is %q with error %v, expected bbr", actual, err)
	}
}

func TestNodeDelaysAcksAfterItHasAcknowledgedTheHandshake(t *testing.T) {
	node, pool := startNode(t, ServerConfig{}), newTestPool(t, PoolConfig{})
	testcheck.RequireNoError(t, pool.Connect(t.Context(), node.Node))
	getOption := func(connection *socket, getValue func(descriptor int) (int, error)) (value int) {
		testcheck.RequireNoError(t, connection.direct.raw.Control(func(descriptor uintptr) {
			var err error
			value, err = getValue(int(descriptor))
			testcheck.RequireNoError(t, err)
		}))
		return value
	}
	testcheck.WaitUntil(t, "the handshake is acknowledged", func() bool {
		return getOption(pool.findConnection(node.Node).socket, func(descriptor int) (int, error) {
			return unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
		}) == 0
	})
	testcheck.WaitUntil(t, "TCP_QUICKACK is 0 at the node", func() bool {
		node.server.mutex.Lock()
		defer node.server.mutex.Unlock()
		for connection := range node.server.connections {
			return getOption(connection.socket, func(descriptor int) (int, error) {
				return unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
			}) == 0
		}
		return false
	})
}
