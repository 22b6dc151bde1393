package rebuild

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// startingSpan follows the submission of a group's first reads, and covers the start of their goroutines. Later reads
// replace those, or have waited for their links.
const startingSpan = 500 * time.Millisecond

// pacedSession is a transfer session within repair.bandwidth_limit and, until it is urgent, the background rate.
type pacedSession struct {
	*transfer.Session
	// promoted is closed when isUrgent is set.
	isUrgent atomic.Bool
	promoted chan struct{}
	// pacedCallCount counts the calls that wait for the background rate, and limitedCallCount those that wait for the limit.
	pacedCallCount, limitedCallCount atomic.Int64
	// submittedAt is nil until the first reads have been submitted, which takes a busy worker seconds.
	submittedAt atomic.Pointer[time.Time]
}

func (session *pacedSession) getStage(direction nodeload.Direction) callStage {
	submittedAt := session.submittedAt.Load()
	if direction == nodeload.Read && (submittedAt == nil || time.Since(*submittedAt) < startingSpan) {
		return stageStarting
	}
	return stageFinishing
}

// newSession returns a session for calls of one direction. It calls notifyTransfer, concurrently, before it sends each.
func (worker *Worker) newSession(direction nodeload.Direction, urgentHealth int, notifyTransfer func()) *pacedSession {
	session := &pacedSession{promoted: make(chan struct{})}
	session.Session = worker.Transfers.NewSession(transfer.SessionConfig{
		Priority:    piecerpc.Background,
		MaxCallSize: int(bandwidth.GetLeaseSize(worker.getBandwidthLimit())),
		Pace: func(ctx context.Context, pieceCount int, byteCount int64) error {
			stage := session.getStage(direction)
			session.pacedCallCount.Add(1)
			defer session.pacedCallCount.Add(-1)
			return worker.load.admitCall(ctx, stage, nodeload.GetCallCost(direction, pieceCount, byteCount), session.promoted)
		},
		Admit: func(ctx context.Context, byteCount int64) error {
			session.limitedCallCount.Add(1)
			defer session.limitedCallCount.Add(-1)
			err := worker.pacer.WaitForLease(ctx, byteCount, session.isUrgent.Load)
			notifyTransfer()
			return err
		},
	})
	session.setUrgentHealth(urgentHealth)
	return session
}

// setUrgentHealth ignores nonUrgentHealth.
func (session *pacedSession) setUrgentHealth(health int) {
	if health == nonUrgentHealth {
		return
	}
	session.Promote(health)
	if wasUrgent := session.isUrgent.Swap(true); !wasUrgent {
		close(session.promoted)
	}
}
