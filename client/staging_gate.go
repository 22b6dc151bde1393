package client

import (
	"context"
	"sync"
)

// stagingGate keeps the body of an upload from taking memory while a complete segment of that upload is suspended.
// A segment is suspended from the report of an outage, or from a spill for the rate limit, until it continues with
// its plaintext in memory. Later segments have the same shard and account, so they would only be spilled too, and
// every body of the account would then wait for all of them. The zero value is open. It is safe for concurrent use.
type stagingGate struct {
	// mutex guards all fields.
	mutex          sync.Mutex
	suspendedCount int
	// opened is nil if suspendedCount is 0, and is closed when it becomes 0.
	opened chan struct{}
}

func (gate *stagingGate) addSuspendedSegment() {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if gate.suspendedCount == 0 {
		gate.opened = make(chan struct{})
	}
	gate.suspendedCount++
}

func (gate *stagingGate) removeSuspendedSegment() {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.suspendedCount--
	if gate.suspendedCount == 0 {
		close(gate.opened)
		gate.opened = nil
	}
}

// getOpenedChannel returns nil if the gate is open.
func (gate *stagingGate) getOpenedChannel() <-chan struct{} {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	return gate.opened
}

// waitUntilOpen must be called without memory, which a suspended segment may need. The only error is that of ctx.
func (gate *stagingGate) waitUntilOpen(ctx context.Context) error {
	opened := gate.getOpenedChannel()
	if opened == nil {
		return nil
	}
	select {
	case <-opened:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// isClosed is false for a nil gate.
func (gate *stagingGate) isClosed() bool { return gate != nil && gate.getOpenedChannel() != nil }
