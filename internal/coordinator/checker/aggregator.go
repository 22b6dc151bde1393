package checker

import (
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/repair/queue"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
)

// maxUnrecoverableListed bounds the log lines of one scan when most nodes are unreachable.
const maxUnrecoverableListed = 10_000

// UnrecoverableSegment identifies a segment and its owner in the log.
type UnrecoverableSegment struct {
	ID      ids.SegmentID
	Account ids.AccountID
	Bucket  ids.BucketID
}

// Summary is the result of one complete scan. It is immutable.
type Summary struct {
	Scan
	// Assessor is that of Scan.Fleet.
	Assessor *ranking.Assessor
	// StartedAt precedes the snapshot.
	StartedAt time.Time
	// Duration excludes the pauses in favor of requests, and stalls of the process or its disk.
	Duration time.Duration

	SegmentCount    uint64
	HealthHistogram [ids.TotalPieces + 1]uint64
	// BelowThresholdCount includes the unrecoverable segments.
	BelowThresholdCount uint64
	// BelowGuaranteeCount counts segments that keep fewer than placement.GuaranteedPieceCount
	// healthy pieces without some two regions.
	BelowGuaranteeCount uint64
	// UnrecoverableCount counts segments with too few retrievable pieces.
	UnrecoverableCount uint64
	// Unrecoverable has the first maxUnrecoverableListed of them.
	Unrecoverable     []UnrecoverableSegment
	InconsistentCount uint64
	Workload          ranking.Workload
	// WaitingCount counts segments with ranking.ActionWait, which are not in the queue.
	WaitingCount uint64
	Backlog      ranking.Backlog
	// Nodes is indexed by alias.
	Nodes []NodeUsage
	// Accounts is ordered by ID, and omits accounts without segments.
	Accounts []AccountUsage
}

// aggregator builds a Summary and offers the segments that need work to the queue.
type aggregator struct {
	summary  Summary
	queue    *queue.Queue
	nodes    *nodeCounter
	accounts *accountCounter
	// holders are those of the last segment.
	holders record.Holders
}

func newAggregator(scan Scan, assessor *ranking.Assessor, repairQueue *queue.Queue) *aggregator {
	return &aggregator{
		summary: Summary{Scan: scan, Assessor: assessor}, queue: repairQueue,
		nodes: newNodeCounter(scan.Fleet.Nodes), accounts: newAccountCounter(),
	}
}

func (aggregator *aggregator) observeSegment(segment record.View) {
	segment.ReadHolders(&aggregator.holders)
	aggregator.accounts.countSegment(segment.GetAccount(), segment.GetPlaintextSize())
	aggregator.nodes.countSlots(segment.GetPieceSize(), &aggregator.holders)
	summary := &aggregator.summary
	flags := segment.GetFlags()
	assessment := summary.Assessor.AssessRecordWithHolders(segment, &aggregator.holders)
	counts := &assessment.Counts
	summary.HealthHistogram[counts.Health]++
	if counts.WithoutTwoRegions < placement.GuaranteedPieceCount {
		summary.BelowGuaranteeCount++
	}
	if counts.IsUnrecoverable() {
		summary.UnrecoverableCount++
		if len(summary.Unrecoverable) < maxUnrecoverableListed {
			summary.Unrecoverable = append(summary.Unrecoverable,
				UnrecoverableSegment{ID: segment.GetID(), Account: segment.GetAccount(), Bucket: segment.GetBucket()})
		}
	}
	summary.Workload.AddSegment(&summary.Assessor.Policy, &assessment, flags, segment.GetPieceSize())
	if flags&record.InconsistentCoding != 0 {
		summary.InconsistentCount++
	}

	if assessment.Action == ranking.ActionNone {
		return
	}
	summary.Backlog.AddSegment(&assessment, float64(segment.GetPieceSize()))
	isBlocked := assessment.Action == ranking.ActionWait
	if isBlocked {
		summary.WaitingCount++
	} else {
		isBlocked = aggregator.queue.Offer(NewItem(segment, &assessment))
	}
	if isBlocked && counts.Exiting > 0 {
		aggregator.countBlockedExits(segment)
	}
}

func (aggregator *aggregator) countBlockedExits(segment record.View) {
	for number := range ids.PieceNumber(ids.TotalPieces) {
		alias := segment.GetSlot(number).Alias
		if ranking.IsExitInProgress(aggregator.summary.Fleet.Nodes.GetFacts(alias)) {
			aggregator.nodes.usage[alias].BlockedCount++
		}
	}
}

func (aggregator *aggregator) completeSummary() *Summary {
	summary := aggregator.summary
	for health, count := range summary.HealthHistogram {
		summary.SegmentCount += count
		if health < summary.Assessor.Threshold {
			summary.BelowThresholdCount += count
		}
	}
	aggregator.nodes.flushWords()
	summary.Nodes = aggregator.nodes.usage
	summary.Accounts = aggregator.accounts.listUsage()
	return &summary
}

// NewItem returns the queue item of a segment whose action is queued.
func NewItem(segment record.View, assessment *ranking.Assessment) queue.Item {
	isInconsistent := assessment.Action == ranking.ActionSalvage && segment.GetFlags()&record.InconsistentCoding != 0
	return queue.Item{
		ID: segment.GetID(), Rank: assessment.Rank,
		ByteCount: uint32(assessment.CountTransfers()) * segment.GetPieceSize(),
		IsExpedited: (assessment.Rank == ranking.RankMove && assessment.Action == ranking.ActionRepair) ||
			(assessment.Rank == ranking.RankSalvage && !isInconsistent),
		IsInconsistent: isInconsistent,
	}
}
