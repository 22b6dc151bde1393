package piecerpc

import (
	"context"
	"time"
)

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

func (connection *clientConnection) isUnreachable() bool {
	progress := connection.failedProbeProgress.Load()
	return progress != 0 && progress == connection.lastProgress.Load()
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
