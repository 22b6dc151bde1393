package transfer

import (
	"context"
	"errors"
	"sync"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// A put keeps its permit until it times out, so after the loss of a route the puts of a session would time out
// in batches. Once one has timed out and none has succeeded, the others therefore dial their nodes, all at once.

// recordPutResult takes each large put that has ended. The session's mutex is held.
func (session *Session) recordPutResult(ended *call) {
	if ended.outcome == OutcomeOK {
		session.hasStoredPiece.Store(true)
	}
	if errors.Is(ended.err, piecerpc.ErrTimeout) && ended.permit != nil {
		session.startProbes()
	}
}

// watchNode aborts call if a probe of its node fails. The caller must call stop before it delivers call.
func (call *call) watchNode() (stop func()) {
	session := call.session
	var probe sync.WaitGroup
	probe.Add(1)
	ctx, cancel := context.WithCancel(call.ctx)
	unregister := context.AfterFunc(session.probeTrigger, func() {
		defer probe.Done()
		if session.hasStoredPiece.Load() {
			return
		}
		err := session.scheduler.config.Pool.ProbeNode(ctx, call.rpc.Node)
		if errors.Is(err, piecerpc.ErrTimeout) && !session.hasStoredPiece.Load() {
			call.abort(err)
		}
	})
	return func() {
		cancel()
		hasStarted := !unregister()
		if hasStarted {
			probe.Wait()
		}
	}
}
