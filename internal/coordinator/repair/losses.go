package repair

import (
	"context"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// lossFlushTimeout bounds the delay of a commit's reply while the control group has no leader.
const lossFlushTimeout = 2 * time.Second

// LossReporter is implemented by suspect.Reporter.
type LossReporter interface {
	ReportLoss(ids.NodeAlias, reputation.Challenge)
	Flush(context.Context)
}

// reportLosses has the holders of the newly lost slots of changes challenged. Otherwise repair
// would remove the evidence against a small node faster than audits collect it.
//
// The next job may store a piece that was not replaced on its holder again. The report contains that holder
// until it answers, so it is sent while the segment is still leased.
func (entry *commitEntry) reportLosses(
	ctx context.Context, segments []*record.Segment,
	changes []metadata.SegmentChange, outcomes []metadata.SegmentOutcome,
) {
	reporter := entry.service.config.Losses
	if reporter == nil {
		return
	}
	hasUnreplacedLoss := false
	for changeIndex, change := range changes {
		for index, slot := range change.MarkLost {
			if outcomes[changeIndex].MarkLost[index] != metadata.SlotApplied {
				continue
			}
			resultIndex := slices.Index(entry.segmentIDs, change.Segment)
			var firstStripe uint32
			if firstStripes := entry.results[resultIndex].LostFirstStripes; index < len(firstStripes) {
				firstStripe = firstStripes[index]
			}
			reporter.ReportLoss(slot.Holder, newLossChallenge(segments[resultIndex], slot, firstStripe))
			isReplaced := slices.ContainsFunc(change.Replacements, func(replacement metadata.Replacement) bool {
				return replacement.SlotRef == slot
			})
			hasUnreplacedLoss = hasUnreplacedLoss || !isReplaced
		}
	}
	if hasUnreplacedLoss {
		ctx, cancel := context.WithTimeout(ctx, lossFlushTimeout)
		defer cancel()
		reporter.Flush(ctx)
	}
}

// newLossChallenge returns the challenge of the range that a worker reads from firstStripe on.
func newLossChallenge(segment *record.Segment, slot metadata.SlotRef, firstStripe uint32) reputation.Challenge {
	geometry := merkle.Geometry{PieceLength: int(segment.PieceSize), ShareSize: int(segment.ShareSize)}
	lastStripe := uint32(geometry.GetStripeCount() - 1)
	firstStripe = min(firstStripe, lastStripe)
	return reputation.Challenge{
		Piece: ids.PieceID{Segment: segment.ID, Number: slot.Number}, Generation: uint32(slot.Generation),
		Root: segment.Root, PieceSize: segment.PieceSize, ShareSize: segment.ShareSize, Directed: true,
		StripeIndex: firstStripe, ExtraStripeCount: min(lastStripe-firstStripe, transfer.RangeStripeCount-1),
	}
}
