package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

const testChunkSize = 10_000

type meteredConnection struct {
	server      *clientConnection
	client      *net.TCPConn
	meteredSize atomic.Int64
}

func newMeteredConnection(t *testing.T, stallTimeout time.Duration) *meteredConnection {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	testcheck.RequireNoError(t, err)
	socket, err := listener.AcceptTCP()
	testcheck.RequireNoError(t, err)
	server := newClientConnection(socket, stallTimeout)
	t.Cleanup(func() {
		_ = client.Close()
		_ = server.Close()
	})
	return &meteredConnection{server: server, client: client}
}

func (connection *meteredConnection) writeBody(chunkCount int) error {
	writer := bufio.NewWriterSize(connection.server, writeBufferSize)
	for range chunkCount {
		connection.server.deliveries.addChunk(testChunkSize, func() { connection.meteredSize.Add(testChunkSize) })
		if _, err := writer.Write(make([]byte, testChunkSize)); err != nil {
			return err
		}
	}
	return writer.Flush()
}

func (connection *meteredConnection) checkMeteredSize(expected int64) error {
	if actual := connection.meteredSize.Load(); actual != expected {
		return fmt.Errorf("%d bytes are metered, expected %d", actual, expected)
	}
	return nil
}

func TestBytesThatTheClientDidNotReceiveAreNotMetered(t *testing.T) {
	connection := newMeteredConnection(t, 500*time.Millisecond)
	if err := connection.writeBody(10_000); err == nil {
		t.Fatal("the write to a client that does not read succeeded, expected a timeout")
	}
	testcheck.RequireNoError(t, connection.server.Close())
	testcheck.RequireNoError(t, controlSocket(connection.client, func(descriptor uintptr) {
		receivedSize, err := unix.IoctlGetInt(int(descriptor), unix.SIOCINQ)
		meteredSize := connection.meteredSize.Load()
		if err != nil || meteredSize == 0 || meteredSize > int64(receivedSize) {
			t.Errorf("%d bytes are metered, expected 1 to the %d received (%v)", meteredSize, receivedSize, err)
		}
	}))
}

func TestCompleteResponseIsMeteredWhenTheGatewayClosesFirst(t *testing.T) {
	const chunkCount = 1000
	connection := newMeteredConnection(t, time.Minute)
	go func() { _, _ = io.Copy(io.Discard, connection.client) }()
	testcheck.RequireNoError(t, connection.writeBody(chunkCount))
	testcheck.RequireNoError(t, connection.server.Close())
	testcheck.RequireNoError(t, connection.checkMeteredSize(chunkCount*testChunkSize))
}

func TestCompleteResponseIsMeteredOnAnIdleConnection(t *testing.T) {
	connection := newMeteredConnection(t, time.Minute)
	testcheck.RequireNoError(t, connection.writeBody(1))
	go func() { _, _ = connection.server.Read(make([]byte, 1)) }()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	testcheck.RequireNoError(t, poll.WaitUntil(ctx, 10*time.Millisecond, func() error {
		return connection.checkMeteredSize(testChunkSize)
	}))
}
