package transfer

import (
	"context"
	"time"
)

// The 10,000 calls of a wide batch would otherwise all queue in the network and in the sockets, ahead of the process's
// other messages, and their latencies would show that queue instead of the nodes (journal/worker-cost.md).
const (
	// batchWindowPerCore bytes of small pieces in flight keep a core busy up to a latency of about 100 ms.
	batchWindowPerCore = 8 << 20
	// maxBatchWindowAge is the time for which a call to a slow or silent node counts against the window.
	maxBatchWindowAge = 200 * time.Millisecond
)

// enterBatchWindow waits for Session.batchWindow if call has small pieces.
func (call *call) enterBatchWindow() error {
	window := call.session.batchWindow
	if window == nil || selectLane(call.requests[0].getPieceSize()) != laneSmall {
		return nil
	}
	return call.waitInAdmit(func(ctx context.Context, _ int64) error {
		size := int64(max(call.size, maxSmallCallSize))
		err := window.Acquire(ctx, size)
		if err == nil {
			call.batchWindowSize.Store(size)
		}
		return err
	})
}

// leaveBatchWindow may be repeated.
func (call *call) leaveBatchWindow() {
	if size := call.batchWindowSize.Swap(0); size > 0 {
		call.session.batchWindow.Release(size)
	}
}
