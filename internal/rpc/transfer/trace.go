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

// traceSlowestHolder records the holder whose range took the longest, or whose failure has ended the read.
func (fetch *Fetch) traceSlowestHolder(ctx context.Context) {
	read := &fetch.read
	if !read.IsComplete() {
		if len(read.Failures) > 0 {
			node := read.Failures[len(read.Failures)-1].Holder.Node
			traceNode(ctx, requesttrace.ReadPieces, node, time.Since(fetch.session.createdAt))
		}
		return
	}
	slowest := &read.Ranges[0]
	for index := range read.Ranges {
		if read.Ranges[index].NodeTime > slowest.NodeTime {
			slowest = &read.Ranges[index]
		}
	}
	traceNode(ctx, requesttrace.ReadPieces, slowest.call.node, slowest.NodeTime)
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
