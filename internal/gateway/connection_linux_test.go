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
	if !isPeerConnected(connection.server.socket, peerTimeout) {
		t.Fatal("a live, waiting client counts as closed, expected it to be connected")
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	testcheck.RequireNoError(t, controlSocket(connection.client, func(descriptor uintptr) {
		err := unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
		testcheck.RequireNoError(t, err)
	}))
	const maxIdleTime = 100 * time.Millisecond
	socket := connection.server.socket
	testcheck.WaitUntil(t, "a disconnection", func() bool { return !isPeerConnected(socket, maxIdleTime) })
	_, err := connection.server.Write([]byte(" "))
	testcheck.RequireNoError(t, err)
	if isPeerConnected(socket, maxIdleTime) {
		t.Error("the client counts as connected after a write, expected the timeout not to restart")
	}
}

func TestKeepAliveResetsTheIdleTimeOfAWaitingClient(t *testing.T) {
	socket := newMeteredConnection(t, time.Minute).server.socket
	testcheck.RequireNoError(t, socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second}))
	start := time.Now()
	testcheck.WaitUntil(t, "an answered probe", func() bool {
		return time.Since(start)-getPeerIdleTime(socket) > 500*time.Millisecond
	})
	// The client has sent no data since start, so only its answers to probes keep it within this limit.
	testcheck.WaitUntil(t, "a waiting client that counts as connected", func() bool {
		return isPeerConnected(socket, time.Since(start)-250*time.Millisecond)
	})
}
