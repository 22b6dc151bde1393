package ranking

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// Action is the work that a segment needs.
type Action uint8

const (
	// ActionNone means that the segment needs no work, or only background repair that is not
	// possible now.
	ActionNone Action = iota
	// ActionRepair rebuilds slots that are not healthy.
	ActionRepair
	// ActionMove copies only the pieces of exiting nodes, or only healthy pieces whose move lowers the segment's deficit.
	ActionMove
	// ActionWait means that work is needed, but too few holders are reachable or too few nodes
	// can take a piece.
	ActionWait
	// ActionSalvage is the repair of an unrecoverable segment. It succeeds only if lost slots
	// or nodes that are not retrievable, such as suspended ones, supply pieces. It also retries the rebuild
	// of a segment with record.InconsistentCoding.
	ActionSalvage
)

// IsQueued reports whether a worker can execute action now.
func (action Action) IsQueued() bool { return action != ActionNone && action != ActionWait }

// Priority is the urgency of a segment's need for repair.
type Priority uint8

const (
	// PriorityNone means that the segment needs no repair. It may need a move.
	PriorityNone Priority = iota
	// PriorityBackground follows all other work.
	PriorityBackground
	// PriorityNormal is that of an injured segment.
	PriorityNormal
	// PriorityUrgent ignores the offline grace, and does not yield to customers and exits.
	PriorityUrgent
)

// Policy holds the parameters of the decision.
type Policy struct {
	Threshold           int
	UrgentThreshold     int
	BackgroundThreshold int
	// MinRestoredHealth is the health up to which a repair replaces slots that it prefers to keep.
	MinRestoredHealth int
	// MaxRestoredHealth is below ids.TotalPieces while space is scarce.
	MaxRestoredHealth int
	// AreNodesReturning postpones each repair that is not urgent, if the return of offline nodes would make it unnecessary.
	AreNodesReturning bool
	// KeepsHealthySlots omits the moves that a shard below feature.Version4 rejects.
	KeepsHealthySlots bool
}

func newPolicy(values settings.Values, space SpaceBudget) Policy {
	threshold := settings.RepairThreshold.Get(values)
	return Policy{
		Threshold:           threshold,
		UrgentThreshold:     settings.RepairUrgentThreshold.Get(values),
		BackgroundThreshold: settings.RepairBackgroundThreshold.Get(values),
		MinRestoredHealth:   settings.GetMinRestoredHealth(values),
		MaxRestoredHealth:   space.getMaxRestoredHealth(threshold),
	}
}

// getSettledHealth is settings.GetSettledHealth.
func (policy *Policy) getSettledHealth() int {
	return max(policy.Threshold, policy.BackgroundThreshold)
}

// getPriority is the only decision whether a segment's repair waits for its holders. reason applies if a rebuildable
// segment below Threshold has no queued work.
//
// Invariant: urgency has no exception, and every other wait is bounded, by a grace or by ReturnMonitor.
func (policy *Policy) getPriority(counts *Counts) (priority Priority, reason WaitReason) {
	awaitsReturns := policy.AreNodesReturning && counts.Health+counts.Offline >= policy.Threshold
	isInjured := counts.Health+counts.WithinGrace < policy.Threshold
	switch {
	case counts.Health < policy.UrgentThreshold:
		return PriorityUrgent, WaitForTargets
	case isInjured && awaitsReturns:
		return PriorityNone, WaitForReturningNodes
	case isInjured:
		return PriorityNormal, WaitForTargets
	// The movable slots are queued as a move.
	case !awaitsReturns && counts.backgroundHealth+counts.Movable < policy.BackgroundThreshold:
		return PriorityBackground, WaitForGrace
	default:
		return PriorityNone, WaitForGrace
	}
}

// Assessment is the state of one segment and the work that it needs.
type Assessment struct {
	Counts   Counts
	Action   Action
	Priority Priority
	// TargetCount estimates the nodes that can take a piece. It is set for a repair and for an exit.
	TargetCount int
	// The remaining fields are set if Action.IsQueued.
	Rank Rank
	// IsUrgencyPredicted is set for a repair of PriorityNormal that an outage in progress is about to make urgent.
	IsUrgencyPredicted bool
	// MinTargetCount is the number of writes without which the work must read nothing.
	MinTargetCount int
	// WriteCount is the number of slots to fill if targets exist for all.
	WriteCount int
	// movesHealthyPieces is set for an ActionMove without an exit.
	movesHealthyPieces bool
	// healthGain is the health that a repair can add, whether or not that justifies it.
	healthGain int
}

// CountTransfers returns the number of pieces that the work reads plus writes.
func (assessment *Assessment) CountTransfers() int {
	switch {
	case !assessment.Action.IsQueued():
		return 0
	case assessment.movesHealthyPieces,
		assessment.Action == ActionMove && assessment.WriteCount == assessment.Counts.Copyable:
		return 2 * assessment.WriteCount
	default:
		return ids.RequiredPieces + assessment.WriteCount
	}
}

func (assessment *Assessment) setWork(action Action, rank Rank, writeCount int) {
	assessment.Action = action
	assessment.Rank = rank
	assessment.WriteCount = writeCount
	assessment.MinTargetCount = 1
}

// getSlotLimit returns the number of slots that may be on healthy nodes. Those within repair.slot_retention stay listed,
// except as many as the settled health needs.
func (policy *Policy) getSlotLimit(counts *Counts) int {
	return max(ids.TotalPieces-counts.Kept, policy.getSettledHealth())
}

// getMinHealthGain returns the gain that justifies the reads of a repair.
func (policy *Policy) getMinHealthGain(priority Priority, counts *Counts) int {
	switch priority {
	case PriorityUrgent:
		return 1
	case PriorityNormal:
		// Less suffices if it makes the segment safe.
		return min(settings.MinRepairWrites, policy.Threshold-counts.Health)
	default:
		maxGain := min(policy.getSlotLimit(counts)-counts.Health-counts.Excess, ids.TotalPieces-counts.goalHealth)
		return min(settings.MinRepairWrites, max(maxGain, 1))
	}
}

// countAdditions returns the number of slots on nodes that are not healthy which a repair should fill.
func (policy *Policy) countAdditions(priority Priority, counts *Counts) int {
	keptCount := counts.Kept + counts.keptForExit
	if priority != PriorityBackground {
		keptCount += counts.KeptForRegion
	}
	slotCount := min(max(ids.TotalPieces-keptCount, policy.MinRestoredHealth), policy.getSlotLimit(counts))
	return max(min(slotCount-counts.Health-counts.Excess, policy.MaxRestoredHealth-counts.goalHealth), counts.Movable)
}

func (policy *Policy) getRank(priority Priority, counts *Counts) Rank {
	switch priority {
	case PriorityUrgent:
		return Rank(counts.Health)
	case PriorityNormal:
		return Rank(min(max(counts.Health, policy.UrgentThreshold), policy.Threshold-1))
	default:
		return Rank(max(min(counts.Health, policy.getSettledHealth()), policy.Threshold))
	}
}

// IsRebuildable reports whether a segment's pieces can be computed from its retrievable slots.
func IsRebuildable(counts Counts, flags record.Flags) bool {
	return !counts.IsUnrecoverable() && flags&record.InconsistentCoding == 0
}
