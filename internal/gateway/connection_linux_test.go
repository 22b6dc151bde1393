package gateway

import (
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// pausingConnection calls pause between the setting of a write's deadline and the write.
type pausingConnection struct {
	net.Conn
	pause func()
}

func (connection pausingConnection) Write(data []byte) (int, error) {
	connection.pause()
	return connection.Conn.Write(data)
}

func TestPauseOfTheGatewayIsNotAStallOfItsClient(t *testing.T) {
	const stallTimeout = 100 * time.Millisecond
	server := newMeteredConnection(t, stallTimeout).server
	server.Conn = pausingConnection{server.Conn, sync.OnceFunc(func() { time.Sleep(2 * stallTimeout) })}
	_, err := server.Write([]byte("content"))
	testcheck.RequireNoError(t, err)
}

func TestClientThatAcknowledgesNothingCountsAsClosed(t *testing.T) {
	connection := newMeteredConnection(t, time.Minute)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	testcheck.RequireNoError(t, controlSocket(connection.client, func(descriptor uintptr) {
		err := unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
		testcheck.RequireNoError(t, err)
	}))
	setAcknowledgementTimeout(connection.server.socket, 100*time.Millisecond)
	_, err := connection.server.Write([]byte(" "))
	testcheck.RequireNoError(t, err)
	testcheck.WaitUntil(t, "a closed socket", func() bool { return isPeerClosed(connection.server.socket) })
}
