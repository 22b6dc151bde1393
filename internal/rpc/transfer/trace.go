package transfer

import (
	"context"
	"log/slog"
	"time"

	"github.com/nimbara/nimbara/internal/base/requesttrace"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

func traceNode(ctx context.Context, stage requesttrace.Stage, node *fleet.Node, duration time.Duration) {
	requesttrace.RecordPeer(ctx, stage, duration, slog.Any("node", &node.ID), slog.String("node_address", node.Address))
}

// nodeWait is the time for which a call has waited for its node.
type nodeWait struct {
	node     *fleet.Node
	duration time.Duration
}

func (longest *nodeWait) addCall(call *call, now time.Time) {
	if duration := call.getNodeTime(now); duration > longest.duration {
		*longest = nodeWait{node: call.node, duration: duration}
	}
}

// traceSlowestHolder follows Close. A holder that stalled and was replaced counts too, because it caused the delay.
func (session *Session) traceSlowestHolder(ctx context.Context) {
	session.mutex.Lock()
	longest := session.longestRead
	now := time.Now()
	for _, observed := range session.calls {
		longest.addCall(observed, now)
	}
	session.mutex.Unlock()
	if longest.node != nil {
		traceNode(ctx, requesttrace.ReadPieces, longest.node, longest.duration)
	}
}

// traceSlowestTarget follows waitForQuorum. It records the node that completed the quorum, or else the first that
// has not stored its piece.
func (store *Store) traceSlowestTarget(ctx context.Context) {
	hasQuorum := store.confirmedCount >= store.quorum
	aliases := store.receipts.GetAliases()
	for _, put := range store.puts {
		isLastConfirmed := len(aliases) > 0 && uint32(put.Node.Alias) == aliases[len(aliases)-1]
		if hasQuorum && isLastConfirmed || !hasQuorum && put.state != putStored {
			traceNode(ctx, requesttrace.WritePieces, put.Node, time.Since(store.startedAt))
			return
		}
	}
}
