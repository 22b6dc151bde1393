package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// markTimeout bounds one call to a shard's leader, with its retries across a failover.
const markTimeout = time.Minute

// Reconciliation is the result of Reconcile.
type Reconciliation struct {
	Segments int `json:"segments"`
	// UnrecoverableSegments have too few pieces that were read.
	UnrecoverableSegments int `json:"unrecoverable_segments"`
	// MarkedPieces were marked lost by this run.
	MarkedPieces int `json:"marked_pieces"`
	// UncheckedPieces could not be read from nodes that may return, and are still
	// exposed to audits.
	UncheckedPieces int `json:"unchecked_pieces"`
}

// Reconcile reads a share of every listed piece and marks the absent ones lost, without
// a penalty. A node has rightly collected a piece that was deleted or replaced after
// the backup, and audits skip lost slots. marksUnread also marks the pieces that could
// not be read. It is safe to repeat. The router needs role admin.
func Reconcile(ctx context.Context, coordinators *router.Router, config verify.Config, marksUnread bool) (result Reconciliation, err error) {
	var resultMutex sync.Mutex
	config.FirstShareOnly = true
	config.ReportDefects = func(ctx context.Context, defects []verify.Defects) error {
		view, _ := config.Cluster.GetView()
		var segments []*restorepb.SegmentSlots
		markedCount, uncheckedCount := 0, 0
		for _, defect := range defects {
			id := defect.Segment.GetID()
			slots := &restorepb.SegmentSlots{SegmentId: id[:]}
			for index, number := range slices.Concat(defect.Invalid, defect.Unread) {
				switch slot, isUnread := defect.Segment.GetSlot(number), index >= len(defect.Invalid); {
				case slot.Lost || view.Nodes.GetFacts(slot.Alias).IsFinal():
				case isUnread && !marksUnread:
					uncheckedCount++
				default:
					slots.PieceNumbers = append(slots.PieceNumbers, uint32(number))
					slots.Aliases, slots.Generations = append(slots.Aliases, uint32(slot.Alias)), append(slots.Generations, uint32(slot.Generation))
				}
			}
			if len(slots.PieceNumbers) > 0 {
				segments, markedCount = append(segments, slots), markedCount+len(slots.PieceNumbers)
			}
		}
		resultMutex.Lock()
		result.MarkedPieces, result.UncheckedPieces = result.MarkedPieces+markedCount, result.UncheckedPieces+uncheckedCount
		resultMutex.Unlock()
		return markSlotsLost(ctx, coordinators, segments)
	}
	report, err := verify.VerifySegments(ctx, config, verify.NewClusterSource(coordinators, verify.Scope{}))
	result.Segments, result.UnrecoverableSegments = report.Segments, report.Unrecoverable
	return result, err
}

// markSlotsLost requires that segments are in one shard, as those of one page are.
func markSlotsLost(ctx context.Context, coordinators *router.Router, segments []*restorepb.SegmentSlots) error {
	for batch := range slices.Chunk(segments, metadata.MaxBatchSegments) {
		shard := ids.SegmentID(batch[0].SegmentId).Shard()
		callContext, cancel := context.WithTimeout(ctx, markTimeout)
		_, err := router.CallMethod(callContext, coordinators, shard.Group(),
			restorepb.NewReconciliationClient, restorepb.ReconciliationClient.MarkSlotsLost, &restorepb.MarkSlotsLostRequest{Shard: uint32(shard), Segments: batch})
		cancel()
		if err != nil {
			return fmt.Errorf("mark slots of shard %d lost: %w", shard, err)
		}
	}
	return nil
}
