package transfer_test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	megabit = 1e6 / 8
	// linkQueueDelay is the queue of a simulated link, and chunkSize the unit in which connections share it.
	linkQueueDelay = 100 * time.Millisecond
	chunkSize      = 8 << 10
)

// transmitter is one direction of a simulated link. A rate of 0 is unlimited.
type transmitter struct {
	bytesPerSecond atomic.Int64
	byteCount      atomic.Int64
	// dropsChunks makes a queue above linkQueueDelay drop chunks, which TCP's backoff then delays.
	dropsChunks atomic.Bool
	dropCount   atomic.Int64

	mutex  sync.Mutex
	idleAt time.Time
}

func (transmitter *transmitter) enqueueBytes(size int) (sentAt time.Time) {
	transmitter.byteCount.Add(int64(size))
	transmitter.mutex.Lock()
	defer transmitter.mutex.Unlock()
	if transmitter.idleAt.Before(time.Now()) {
		transmitter.idleAt = time.Now()
	}
	if rate := transmitter.bytesPerSecond.Load(); rate != 0 {
		transmitter.idleAt = transmitter.idleAt.Add(time.Duration(int64(size) * int64(time.Second) / rate))
	}
	return transmitter.idleAt
}

func (transmitter *transmitter) waitForRetransmissions() {
	for timeout := 2 * linkQueueDelay; transmitter.dropsChunks.Load(); timeout *= 2 {
		if time.Until(transmitter.enqueueBytes(0)) <= linkQueueDelay {
			return
		}
		// Real connections differ in their timeouts. Equal ones would collide again, and leave the link idle.
		time.Sleep(timeout + timeout*time.Duration(transmitter.dropCount.Add(1)%64)/64)
	}
}

// simulatedLink is the net.Listener of one node. Unlike a socket, it works in the virtual time of synctest.
type simulatedLink struct {
	address          string
	roundTrip        time.Duration
	toNode, fromNode transmitter
	// epoch is increased to make all open connections discard their bytes.
	epoch     atomic.Int64
	dialCount atomic.Int64
	// dropsDials makes new connections time out, and refusesDials makes them fail after a round trip.
	dropsDials   atomic.Bool
	refusesDials atomic.Bool
	// acceptDelay is the time that an overloaded node takes to accept a connection.
	acceptDelay atomic.Int64

	accepted chan net.Conn
	closed   chan struct{}
}

func (link *simulatedLink) Accept() (net.Conn, error) {
	select {
	case connection := <-link.accepted:
		return connection, nil
	case <-link.closed:
		return nil, net.ErrClosed
	}
}

func (link *simulatedLink) Close() error {
	close(link.closed)
	return nil
}

func (link *simulatedLink) Addr() net.Addr { return &net.UnixAddr{Name: link.address} }

func (link *simulatedLink) setRate(bytesPerSecond int64) {
	link.toNode.bytesPerSecond.Store(bytesPerSecond)
	link.fromNode.bytesPerSecond.Store(bytesPerSecond)
}

// acceptedConnection has a subnet of its own, so that the node takes each process for another client.
type acceptedConnection struct {
	net.Conn
	subnetIndex byte
}

func (connection acceptedConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, connection.subnetIndex, 1)}
}

// simulatedNetwork connects clients, which share one link, to nodes.
type simulatedNetwork struct {
	linksByAddress               map[string]*simulatedLink
	clientUplink, clientDownlink transmitter
	// extraQueueDelay lengthens every queue, which hides the progress of a sender.
	extraQueueDelay atomic.Int64
	goroutines      sync.WaitGroup
}

func (network *simulatedNetwork) dialNode(ctx context.Context, _, address string) (net.Conn, error) {
	link := network.linksByAddress[address]
	if link.dropsDials.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if link.refusesDials.Load() {
		time.Sleep(link.roundTrip)
		return nil, syscall.ECONNREFUSED
	}
	subnetIndex := byte(link.dialCount.Add(1))
	time.Sleep(link.roundTrip + time.Duration(link.acceptDelay.Load()))
	client, clientPeer := net.Pipe()
	node, nodePeer := net.Pipe()
	select {
	case link.accepted <- acceptedConnection{Conn: node, subnetIndex: subnetIndex}:
	case <-link.closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	network.forwardStream(link, clientPeer, nodePeer, &link.toNode, &network.clientUplink)
	network.forwardStream(link, nodePeer, clientPeer, &link.fromNode, &network.clientDownlink)
	return client, nil
}

func (network *simulatedNetwork) forwardStream(
	link *simulatedLink, source, destination net.Conn, nodeSide, clientSide *transmitter,
) {
	type chunk struct {
		data      []byte
		deliverAt time.Time
	}
	chunks := make(chan chunk, 512)
	epoch := link.epoch.Load()
	network.goroutines.Go(func() {
		defer close(chunks)
		buffer := make([]byte, chunkSize)
		for {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			clientSide.waitForRetransmissions()
			delay := max(time.Until(nodeSide.enqueueBytes(size)), time.Until(clientSide.enqueueBytes(size)))
			chunks <- chunk{data: bytes.Clone(buffer[:size]), deliverAt: time.Now().Add(delay + link.roundTrip/2)}
			time.Sleep(delay - linkQueueDelay - time.Duration(network.extraQueueDelay.Load()))
		}
	})
	network.goroutines.Go(func() {
		defer destination.Close()
		for chunk := range chunks {
			time.Sleep(time.Until(chunk.deliverAt))
			if link.epoch.Load() == epoch {
				_, _ = destination.Write(chunk.data) // The other stream ends when destination closes.
			}
		}
	})
}
