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
	Assessor   *ranking.Assessor
	fleetState *fleetState
	tracker    *injuryTracker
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
	// ExitingAliases lists the nodes of Fleet whose exit is in progress, in ascending order.
	ExitingAliases []ids.NodeAlias
	// Accounts is ordered by ID, and omits accounts without segments.
	Accounts []AccountUsage
}

// segmentRanker queues a segment if it needs work, and reports whether it is deferred. It must not retain its arguments.
type segmentRanker func(record.View, *record.Holders, *ranking.Assessment) (isDeferred bool)

// aggregator builds a Summary.
type aggregator struct {
	summary     Summary
	rankSegment segmentRanker
	nodes       *nodeCounter
	accounts    *accountCounter
}

func newAggregator(scan Scan, assessor *ranking.Assessor, rankSegment segmentRanker) *aggregator {
	return &aggregator{
		summary: Summary{Scan: scan, Assessor: assessor}, rankSegment: rankSegment,
		nodes: newNodeCounter(scan.Fleet.Nodes), accounts: newAccountCounter(),
	}
}

func (aggregator *aggregator) observeRow(row *assessedRow) {
	segment := row.segment
	aggregator.accounts.countSegment(segment.GetAccount(), segment.GetPlaintextSize())
	aggregator.nodes.countSlots(segment.GetPieceSize(), &row.holders)
	summary := &aggregator.summary
	flags := segment.GetFlags()
	assessment := &row.assessment
	isDeferred := aggregator.rankSegment(segment, &row.holders, assessment)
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
	summary.Workload.AddSegment(&summary.Assessor.Policy, assessment, flags, segment.GetPieceSize())
	if flags&record.InconsistentCoding != 0 {
		summary.InconsistentCount++
	}

	if assessment.Action == ranking.ActionNone {
		return
	}
	summary.Backlog.AddSegment(assessment, float64(segment.GetPieceSize()))
	isWaiting := assessment.Action == ranking.ActionWait
	if isWaiting {
		summary.WaitingCount++
	}
	if (isWaiting || isDeferred) && counts.Exiting > 0 {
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
	for node := range summary.Fleet.Nodes.AllNodes() {
		if ranking.IsExitInProgress(node.Facts) {
			summary.ExitingAliases = append(summary.ExitingAliases, node.Alias)
		}
	}
	return &summary
}

// NewItem returns the queue item of a segment whose action is queued.
func NewItem(segment record.View, assessment *ranking.Assessment) queue.Item {
	return newItem(segment.GetID(), segment.GetFlags(), segment.GetPieceSize(), assessment)
}

func newItem(id ids.SegmentID, flags record.Flags, pieceSize uint32, assessment *ranking.Assessment) queue.Item {
	isInconsistent := assessment.Action == ranking.ActionSalvage && flags&record.InconsistentCoding != 0
	return queue.Item{
		ID: id, Rank: assessment.Rank,
		ByteCount: uint32(assessment.CountTransfers()) * pieceSize,
		IsExpedited: (assessment.Rank == ranking.RankMove && assessment.Action == ranking.ActionRepair) ||
			(assessment.Rank == ranking.RankSalvage && !isInconsistent),
		IsInconsistent:  isInconsistent,
		IsUrgentSalvage: assessment.Action == ranking.ActionSalvage && assessment.Rank != ranking.RankSalvage,
	}
}
