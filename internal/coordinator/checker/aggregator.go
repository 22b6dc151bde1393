package checker

import (
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/repair/queue"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

// Summary is the result of one complete scan. It is immutable.
type Summary struct {
	Scan
	// StartedAt precedes the snapshot.
	StartedAt time.Time
	Duration  time.Duration

	SegmentCount    uint64
	HealthHistogram [ids.TotalPieces + 1]uint64
	// BelowThresholdCount includes the unrecoverable segments.
	BelowThresholdCount uint64
	// UnrecoverableCount counts segments with too few retrievable pieces.
	UnrecoverableCount uint64
	InconsistentCount  uint64
	// WaitingCount counts segments with ranking.ActionWait, which are not in the queue.
	WaitingCount uint64
	// Nodes is indexed by alias.
	Nodes []NodeUsage
	// Accounts is ordered by ID, and omits accounts without segments.
	Accounts []AccountUsage
}

// aggregator builds a Summary and offers the segments that need work to the queue.
type aggregator struct {
	summary  Summary
	policy   ranking.Policy
	queue    *queue.Queue
	nodes    *nodeCounter
	accounts *accountCounter
	// holders are those of the last segment.
	holders record.Holders
}

func newAggregator(scan Scan, repairQueue *queue.Queue) *aggregator {
	return &aggregator{
		summary: Summary{Scan: scan}, policy: ranking.NewPolicy(scan.Fleet), queue: repairQueue,
		nodes: newNodeCounter(scan.Fleet.Nodes), accounts: newAccountCounter(),
	}
}

func (aggregator *aggregator) observeSegment(segment record.View) {
	segment.ReadHolders(&aggregator.holders)
	aggregator.accounts.countSegment(segment.GetAccount(), segment.GetPlaintextSize())
	summary, counts, flags := &aggregator.summary, aggregator.nodes.countSlots(segment, &aggregator.holders), segment.GetFlags()
	summary.HealthHistogram[counts.Health]++
	if counts.Retrievable < ids.RequiredPieces {
		summary.UnrecoverableCount++
	}
	if flags&record.InconsistentCoding != 0 {
		summary.InconsistentCount++
	}

	action := aggregator.policy.ChooseRecordAction(counts, flags)
	if action == ranking.ActionNone {
		return
	}
	isBlocked := action == ranking.ActionWait
	if isBlocked {
		summary.WaitingCount++
	} else {
		isBlocked = aggregator.queue.Offer(NewItem(segment, counts, action))
	}
	if isBlocked && counts.Exiting > 0 {
		aggregator.countBlockedExits(segment)
	}
}

func (aggregator *aggregator) countBlockedExits(segment record.View) {
	for number := range ids.PieceNumber(ids.TotalPieces) {
		if alias := segment.GetSlot(number).Alias; ranking.IsExitInProgress(aggregator.summary.Fleet.Nodes.GetFacts(alias)) {
			aggregator.nodes.usage[alias].BlockedCount++
		}
	}
}

func (aggregator *aggregator) completeSummary() *Summary {
	summary := aggregator.summary
	for health, count := range summary.HealthHistogram {
		summary.SegmentCount += count
		if health < aggregator.policy.Threshold {
			summary.BelowThresholdCount += count
		}
	}
	aggregator.nodes.flushWords()
	summary.Nodes, summary.Accounts = aggregator.nodes.usage, aggregator.accounts.listUsage()
	return &summary
}

// NewItem returns the queue item of a segment that needs ranking.ActionRepair or
// ranking.ActionMove.
func NewItem(segment record.View, counts ranking.Counts, action ranking.Action) queue.Item {
	return queue.Item{
		ID: segment.GetID(), Rank: ranking.GetRank(action, counts),
		ByteCount: uint32(ranking.CountTransfers(action, counts)) * segment.GetPieceSize(),
	}
}
