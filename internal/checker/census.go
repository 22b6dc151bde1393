package checker

import (
	"time"

	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/record"
	"github.com/nimbara/nimbara/internal/repair/queue"
	"github.com/nimbara/nimbara/internal/repair/ranking"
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
	Nodes    []NodeUsage
	Accounts map[ids.AccountID]*AccountUsage
}

// NodeUsage counts the slots that name one node.
type NodeUsage struct {
	// PieceCount and PieceBytes exclude lost slots.
	PieceCount, PieceBytes uint64
	LostCount              uint64
	// BlockedCount counts the slots of an exiting node that cannot be replaced now.
	BlockedCount uint64
}

// AccountUsage counts the segments of one account, pending ones included.
type AccountUsage struct {
	SegmentCount, PlaintextBytes uint64
}

// holderCounter keeps all that a row needs of one holder in one cache line.
type holderCounter struct {
	tally                  ranking.Tally
	pieceCount, pieceBytes uint64
}

// census builds a Summary and offers the segments that need work to the queue.
type census struct {
	summary Summary
	policy  ranking.Policy
	queue   *queue.Queue
	// counters is indexed by the alias for a slot that is
	// not lost, and the alias plus aliasLimit for one that is.
	counters   []holderCounter
	aliasLimit int
}

func newCensus(scan Scan, repairQueue *queue.Queue) *census {
	// Alias 0 collects the empty slots.
	aliasLimit := max(scan.Fleet.Nodes.GetAliasLimit(), 1)
	created := &census{
		summary: Summary{Scan: scan, Nodes: make([]NodeUsage, aliasLimit), Accounts: map[ids.AccountID]*AccountUsage{}},
		policy:  ranking.NewPolicy(scan.Fleet), queue: repairQueue,
		counters: make([]holderCounter, 2*aliasLimit), aliasLimit: aliasLimit,
	}
	for node := range scan.Fleet.Nodes.AllNodes() {
		created.counters[node.Alias].tally = ranking.TallySlot(node.Facts, false)
		created.counters[aliasLimit+int(node.Alias)].tally = ranking.TallySlot(node.Facts, true)
	}
	return created
}

func (census *census) countSlots(segment record.View) ranking.Counts {
	var sum ranking.Tally
	counters, aliasLimit, pieceSize := census.counters, census.aliasLimit, uint64(segment.GetPieceSize())
	for number := range ids.PieceNumber(ids.TotalPieces) {
		slot := segment.GetSlot(number)
		index := int(slot.Alias)
		if index >= aliasLimit {
			continue
		}
		if slot.Lost {
			index += aliasLimit
		}
		counter := &counters[index]
		sum += counter.tally
		counter.pieceCount++
		counter.pieceBytes += pieceSize
	}
	return sum.Unpack()
}

func (census *census) observeSegment(segment record.View) {
	summary, counts, flags := &census.summary, census.countSlots(segment), segment.GetFlags()
	summary.HealthHistogram[counts.Health]++
	if counts.Retrievable < ids.RequiredPieces {
		summary.UnrecoverableCount++
	}
	if flags&record.InconsistentCoding != 0 {
		summary.InconsistentCount++
	}
	account := summary.Accounts[segment.GetAccount()]
	if account == nil {
		account = &AccountUsage{}
		summary.Accounts[segment.GetAccount()] = account
	}
	account.SegmentCount++
	account.PlaintextBytes += uint64(segment.GetPlaintextSize())

	action := census.policy.ChooseRecordAction(counts, flags)
	if action == ranking.ActionNone {
		return
	}
	isBlocked := action == ranking.ActionWait
	if isBlocked {
		summary.WaitingCount++
	} else {
		isBlocked = census.queue.Offer(NewItem(segment, counts, action))
	}
	if isBlocked && counts.Exiting > 0 {
		census.countBlockedExits(segment)
	}
}

func (census *census) countBlockedExits(segment record.View) {
	for number := range ids.PieceNumber(ids.TotalPieces) {
		if alias := segment.GetSlot(number).Alias; ranking.IsExitInProgress(census.summary.Fleet.Nodes.GetFacts(alias)) {
			census.summary.Nodes[alias].BlockedCount++
		}
	}
}

func (census *census) completeSummary() *Summary {
	summary := census.summary
	for health, count := range summary.HealthHistogram {
		summary.SegmentCount += count
		if health < census.policy.Threshold {
			summary.BelowThresholdCount += count
		}
	}
	for alias := 1; alias < census.aliasLimit; alias++ {
		usage, held := &summary.Nodes[alias], census.counters[alias]
		usage.PieceCount, usage.PieceBytes = held.pieceCount, held.pieceBytes
		usage.LostCount = census.counters[census.aliasLimit+alias].pieceCount
	}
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
