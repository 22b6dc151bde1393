package links

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	// With loopback's own segment size and buffer tuning, the kernel would add megabytes to the
	// queue of every connection. A receive buffer holds receiveBufferDuration of the link's rate.
	tcpSegmentSize        = 1460
	receiveBufferDuration = 30 * time.Millisecond
	minReceiveBufferSize  = 16 << 10
	maxReceiveBufferSize  = 192 << 10
	outagePollInterval    = 20 * time.Millisecond
)

// line is the capacity of the links that share it.
type line struct {
	toNode, fromNode transmitter
	// roundTrip and queueDelay are of type time.Duration.
	roundTrip, queueDelay atomic.Int64
	// index is that of the line's first link.
	index int
}

// Link is the link of one node. Its methods are safe for concurrent use.
type Link struct {
	*line
	emulator    *Emulator
	nodeAddress string
	isDown      atomic.Bool
	// connections has the open *connection values as its keys.
	connections sync.Map
}

// Traffic counts the bytes of TCP payload that crossed a link while it was not bypassed.
type Traffic struct{ ToNodeBytes, FromNodeBytes int64 }

// connection is one TCP connection across a link.
type connection struct {
	link      *Link
	client    *net.TCPConn
	ctx       context.Context
	cancel    context.CancelFunc
	isDropped atomic.Bool
}

// GetLineIndex returns a number that is equal for the links that share their capacity.
func (link *Link) GetLineIndex() int { return link.index }

// SetSpec changes the link, also for its open connections.
func (link *Link) SetSpec(spec Spec) {
	link.roundTrip.Store(int64(spec.RoundTrip))
	link.queueDelay.Store(int64(spec.QueueDelay))
	link.toNode.setRate(spec.ToNodeBytesPerSecond)
	link.fromNode.setRate(spec.FromNodeBytesPerSecond)
}

// GetSpec returns the current capacity.
func (link *Link) GetSpec() Spec {
	return Spec{
		RoundTrip:              time.Duration(link.roundTrip.Load()),
		ToNodeBytesPerSecond:   link.toNode.getRate(),
		FromNodeBytesPerSecond: link.fromNode.getRate(),
		QueueDelay:             time.Duration(link.queueDelay.Load()),
	}
}

// GetTraffic returns the totals of the link's line since it was created.
func (link *Link) GetTraffic() Traffic {
	return Traffic{ToNodeBytes: link.toNode.getByteCount(), FromNodeBytes: link.fromNode.getByteCount()}
}

// SetDown starts or ends an outage. Connections stay open, and deliver their bytes when it ends.
func (link *Link) SetDown(isDown bool) { link.isDown.Store(isDown) }

// ResetConnections closes the open connections at both ends.
func (link *Link) ResetConnections() {
	for key := range link.connections.Range {
		reset := key.(*connection)
		reset.cancel()
		_ = reset.client.Close() // The cancellation closes it only on another goroutine.
	}
}

// DropConnections makes the open connections discard all bytes without notice, as after the
// restart of a NAT router. New connections work.
func (link *Link) DropConnections() {
	for key := range link.connections.Range {
		key.(*connection).isDropped.Store(true)
	}
}

func (link *Link) acceptConnections(listener *net.TCPListener) {
	context.AfterFunc(link.emulator.ctx, func() { _ = listener.Close() })
	for {
		client, err := listener.AcceptTCP()
		if err != nil {
			link.emulator.recordError(err)
			return
		}
		link.emulator.goroutines.Go(func() { link.forwardConnection(client) })
	}
}

// forwardConnection returns once both directions have ended.
func (link *Link) forwardConnection(client *net.TCPConn) {
	connection := &connection{link: link, client: client}
	connection.ctx, connection.cancel = context.WithCancel(link.emulator.ctx)
	defer connection.cancel()
	context.AfterFunc(connection.ctx, func() { _ = client.Close() })
	link.connections.Store(connection, nil)
	defer link.connections.Delete(connection)

	node, err := connection.dialNode()
	if err != nil {
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
			link.emulator.recordError(err)
		}
		_ = client.SetLinger(0) // The client sees a reset in place of a refusal.
		return
	}
	context.AfterFunc(connection.ctx, func() { _ = node.Close() })

	toNode := newStream(connection, &link.toNode, &link.emulator.clientUplink)
	fromNode := newStream(connection, &link.fromNode, &link.emulator.clientDownlink)
	link.emulator.goroutines.Go(func() { toNode.readChunks(client) })
	link.emulator.goroutines.Go(func() { fromNode.readChunks(node) })
	var writers sync.WaitGroup
	writers.Go(func() { toNode.writeChunks(node) })
	fromNode.writeChunks(client)
	writers.Wait()
}

// dialNode takes the round trip of a TCP handshake.
func (connection *connection) dialNode() (*net.TCPConn, error) {
	spec := connection.link.GetSpec()
	if !connection.link.emulator.isBypassed.Load() {
		if err := poll.SleepFor(connection.ctx, spec.RoundTrip); err != nil {
			return nil, err
		}
	}
	if err := connection.waitWhileDown(); err != nil {
		return nil, err
	}
	dialer := net.Dialer{Control: newSocketControl(spec.FromNodeBytesPerSecond)}
	node, err := dialer.DialContext(connection.ctx, "tcp", connection.link.nodeAddress)
	if err != nil {
		return nil, err
	}
	return node.(*net.TCPConn), nil
}

func (connection *connection) waitWhileDown() error {
	for connection.link.isDown.Load() && !connection.link.emulator.isBypassed.Load() {
		if err := poll.SleepFor(connection.ctx, outagePollInterval); err != nil {
			return err
		}
	}
	return nil
}

// newSocketControl configures a socket whose received bytes cross a link at bytesPerSecond.
func newSocketControl(bytesPerSecond float64) func(string, string, syscall.RawConn) error {
	bufferSize := countBytesIn(receiveBufferDuration, bytesPerSecond, minReceiveBufferSize, maxReceiveBufferSize)
	return func(_, _ string, socket syscall.RawConn) error {
		var optionError error
		err := socket.Control(func(descriptor uintptr) {
			optionError = errors.Join(
				syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, tcpSegmentSize),
				syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, bufferSize))
		})
		return errors.Join(err, optionError)
	}
}
