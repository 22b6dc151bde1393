package piecerpc

import (
	"context"
	"fmt"
	"time"
)

// probeIdleTime is the time without a response after which the pool tests whether a new connection would work. It is above the
// time after which a loaded node answers "busy", and several retransmission timeouts.
const probeIdleTime = 2 * time.Second

func (connection *clientConnection) getExpectedIdleTime() (idleTime time.Duration) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	for _, call := range connection.calls {
		if call != nil {
			idleTime = max(idleTime, call.ExpectedIdleTime)
		}
	}
	return idleTime
}

// claimProbe reports whether the current stall has had no probe.
func (connection *clientConnection) claimProbe() bool {
	progress := connection.lastProgress.Load()
	return connection.probedProgress.Swap(progress) != progress
}

func (connection *clientConnection) isUnreachable() bool {
	progress := connection.failedProbeProgress.Load()
	return progress != 0 && progress == connection.lastProgress.Load()
}

// handleStalledConnection takes an established connection with unanswered calls.
func (pool *Pool) handleStalledConnection(ctx context.Context, connection *clientConnection, idleTime time.Duration) {
	switch unexplained := idleTime - connection.getExpectedIdleTime(); {
	case unexplained >= pool.config.StallTimeout:
		connection.close(fmt.Errorf("no progress for %s: %w", idleTime.Round(time.Millisecond), ErrTimeout))
	case unexplained >= probeIdleTime && connection.claimProbe():
		pool.goroutines.Go(func() { pool.probeConnection(ctx, connection) })
	}
}

// ProbeNode returns the error of a new handshake with node. It returns nil if a long transfer of the pool has
// recently made progress, because the handshake may then have timed out in the queue of this process's link.
func (pool *Pool) ProbeNode(ctx context.Context, node Node) error {
	since := getMonotonicTime() - pool.config.StallTimeout
	socket, _, err := pool.dialer.dial(ctx, node, nil)
	if err == nil {
		_ = socket.Close()
		return nil
	}
	if pool.hasSustainedProgress(since) {
		return nil
	}
	return &callError{address: node.Address, cause: err}
}

// HasRecentProgress reports whether a long transfer has made progress within StallTimeout.
func (pool *Pool) HasRecentProgress() bool {
	return pool.hasSustainedProgress(getMonotonicTime() - pool.config.StallTimeout)
}

func (pool *Pool) hasSustainedProgress(since time.Duration) bool {
	for _, connection := range pool.listConnections() {
		if connection.hasSustainedProgress(since) {
			return true
		}
	}
	return false
}

// hasSustainedProgress takes a monotonic time. It ignores the start of a transfer, which only fills buffers.
func (connection *clientConnection) hasSustainedProgress(since time.Duration) bool {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	busySince := connection.busySince
	return busySince != 0 && time.Duration(connection.lastProgress.Load()) > max(since, busySince+probeIdleTime)
}

// probeConnection replaces a silent connection if its node completes a handshake on another, as after a NAT
// router has forgotten the first. The calls are then repeated. A node that is frozen or cut off fails the probe
// and keeps its whole StallTimeout, and so does one whose replacement is silent too.
func (pool *Pool) probeConnection(ctx context.Context, connection *clientConnection) {
	progress := connection.lastProgress.Load()
	known := connection.peer
	if getMonotonicTime() < time.Duration(known.nextProbeAt.Load()) {
		return
	}
	socket, _, err := pool.dialer.dial(ctx, connection.node, &known.sessions)
	if err != nil {
		connection.failedProbeProgress.Store(progress)
		return
	}
	_ = socket.Close()
	if connection.lastProgress.Load() == progress {
		known.nextProbeAt.Store(int64(getMonotonicTime() + 2*pool.config.StallTimeout))
		connection.close(errReplaced)
	}
}
