package rebuild

import (
	"context"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// pacedSession is a transfer session within repair.bandwidth_limit.
type pacedSession struct {
	*transfer.Session
	isUrgent atomic.Bool
}

// newSession returns a session that calls notifyTransfer, concurrently, before it sends each call.
func (worker *Worker) newSession(urgentHealth int, notifyTransfer func()) *pacedSession {
	session := &pacedSession{}
	session.Session = worker.Transfers.NewSession(transfer.SessionConfig{
		Priority:    piecerpc.Background,
		MaxCallSize: int(bandwidth.GetLeaseSize(worker.getBandwidthLimit())),
		Admit: func(ctx context.Context, byteCount int64) error {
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
	if health != nonUrgentHealth {
		session.isUrgent.Store(true)
		session.Promote(health)
	}
}
