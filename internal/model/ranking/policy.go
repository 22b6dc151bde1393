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
	// ActionMove replaces only the slots of exiting nodes, one slot to start the vetting of its target, or slots of
	// the unvetted nodes or the region on which the segment depends.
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
	// AreNodesReturning postpones each repair that the return of offline nodes would make unnecessary.
	AreNodesReturning bool
	// SkipsCappedRegions omits the moves out of a region with a cap, which a shard below feature.Version4 rejects.
	SkipsCappedRegions bool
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

func (policy *Policy) getPriority(counts *Counts) Priority {
	switch {
	case policy.AreNodesReturning && counts.Health+counts.Offline >= policy.Threshold:
		return PriorityNone
	// A change of topology alone causes no urgency, because it destroys no piece.
	case counts.Health < policy.UrgentThreshold && counts.Health+counts.Excess < policy.Threshold:
		return PriorityUrgent
	case counts.Health+counts.WithinGrace < policy.Threshold:
		return PriorityNormal
	case counts.Health+counts.WithinBackgroundGrace+counts.Exiting < policy.BackgroundThreshold:
		return PriorityBackground
	default:
		return PriorityNone
	}
}

// Assessment is the state of one segment and the work that it needs.
type Assessment struct {
	Counts   Counts
	Action   Action
	Priority Priority
	// TargetCount estimates the nodes that can take a piece. It is set unless Action is ActionNone.
	TargetCount int
	// The remaining fields are set if Action.IsQueued.
	Rank Rank
	// MinTargetCount is the number of writes without which the work must read nothing.
	MinTargetCount int
	// WriteCount is the number of slots to fill if targets exist for all.
	WriteCount int
	// vettingSource is the holder whose piece moves to an unvetted node, or 0.
	vettingSource ids.NodeAlias
	// isVettedMove is set if pieces move from unvetted to vetted nodes. WriteCount is then an estimate, except in a Plan.
	isVettedMove bool
	// regionTargets is set, with the same effect, if pieces leave an uncapped region.
	regionTargets *regionMoveTargets
}

// CountTransfers returns the number of pieces that the work reads plus writes.
func (assessment *Assessment) CountTransfers() int {
	switch {
	case !assessment.Action.IsQueued():
		return 0
	case assessment.vettingSource != 0, assessment.isVettedMove, assessment.regionTargets != nil,
		assessment.Action == ActionMove && assessment.WriteCount == assessment.Counts.Copyable:
		return 2 * assessment.WriteCount
	default:
		return ids.RequiredPieces + assessment.WriteCount
	}
}

// chooseWork completes an assessment that has a Priority or movable slots.
func (policy *Policy) chooseWork(assessment *Assessment, flags record.Flags, targets targetCounts) {
	targetCount := targets.all
	withinCapCount := targets.withinCaps
	counts := &assessment.Counts
	isRebuildable := IsRebuildable(*counts, flags)
	minTargetCount := policy.getMinTargetCount(assessment.Priority, counts)
	repairWriteCount := policy.countRepairWrites(assessment.Priority, counts)
	maxHealth := min(policy.MaxRestoredHealth, policy.getHealthLimit(counts))
	hasRepairTargets := min(withinCapCount, maxHealth-counts.Health) >= minTargetCount
	if assessment.Priority == PriorityUrgent {
		// A shard moves no excess slot to another node beyond the caps.
		replacesOnlyExcess := counts.Health+counts.Excess+counts.Kept == ids.TotalPieces &&
			repairWriteCount <= counts.Excess-counts.Retained
		hasRepairTargets = withinCapCount > 0 || (targetCount > 0 && !replacesOnlyExcess)
	}
	assessment.TargetCount = withinCapCount
	if assessment.Priority == PriorityUrgent {
		// An urgent repair exceeds the caps up to the threshold.
		assessment.TargetCount = max(withinCapCount, min(targetCount, policy.Threshold-counts.Health))
	}
	switch {
	// One job does both, so that neither the exit waits for background work nor the repair for a slow exiting node.
	case isRebuildable && assessment.Priority == PriorityBackground && hasRepairTargets && counts.Movable > 0:
		assessment.setWork(ActionRepair, RankMove, repairWriteCount)
	case isRebuildable && assessment.Priority != PriorityNone && hasRepairTargets:
		assessment.setWork(ActionRepair, policy.getRank(assessment.Priority, counts), repairWriteCount)
		// A worker may always find fewer targets than withinCapCount. It must then still settle the segment.
		assessment.MinTargetCount = max(min(minTargetCount, policy.getSettledHealth()-counts.Health), 1)
		if targets.areUncertain {
			assessment.MinTargetCount = 1 // Otherwise the segment could stay queued forever.
		}
	case isRebuildable && counts.Movable > 0 && targetCount > 0:
		assessment.setWork(ActionMove, RankMove, counts.Movable)
	// Salvage precedes a copy, which may fail for as long as its one source stays online. See Plan.FallbackSlots.
	case counts.IsUnrecoverable() && counts.Reachable >= ids.RequiredPieces && targetCount > 0:
		assessment.setWork(ActionSalvage, RankSalvage, repairWriteCount)
	// The next two have record.InconsistentCoding, which a faulty worker can cause too.
	case !counts.IsUnrecoverable() && assessment.Priority != PriorityNone && hasRepairTargets:
		assessment.setWork(ActionSalvage, RankSalvage, repairWriteCount)
	case !counts.IsUnrecoverable() && counts.Movable > counts.Copyable && targetCount > 0:
		assessment.setWork(ActionSalvage, RankSalvage, counts.Movable)
	case counts.Copyable > 0 && targetCount > 0:
		assessment.setWork(ActionMove, RankMove, counts.Copyable)
	case assessment.Priority != PriorityBackground:
		assessment.Action = ActionWait
	}
}

func (assessment *Assessment) setWork(action Action, rank Rank, writeCount int) {
	assessment.Action = action
	assessment.Rank = rank
	assessment.WriteCount = writeCount
	assessment.MinTargetCount = 1
}

// setVettingMove ignores a source of 0.
func (assessment *Assessment) setVettingMove(source ids.NodeAlias) {
	if source != 0 {
		assessment.setWork(ActionMove, RankMove, 1)
		assessment.TargetCount = 1
		assessment.vettingSource = source
	}
}

// getHealthLimit returns the health of a segment in which only the slots that must stay listed are not healthy. Those
// within repair.slot_retention are among them, except as many as the settled health needs.
func (policy *Policy) getHealthLimit(counts *Counts) int {
	healthLimit := ids.TotalPieces - counts.Retained
	return max(healthLimit-counts.Kept, min(policy.getSettledHealth(), healthLimit-counts.RetainedOffline))
}

// getMinTargetCount returns the number of writes that justify the reads of a repair.
func (policy *Policy) getMinTargetCount(priority Priority, counts *Counts) int {
	switch priority {
	case PriorityUrgent:
		return 1
	case PriorityNormal:
		// Fewer writes suffice if they make the segment safe.
		return min(settings.MinRepairWrites, policy.Threshold-counts.Health)
	default:
		return min(settings.MinRepairWrites, max(policy.getHealthLimit(counts)-counts.Health, 1))
	}
}

func (policy *Policy) countRepairWrites(priority Priority, counts *Counts) int {
	// Slots of exiting nodes within the offline grace also stay listed.
	keptCount := counts.Retained + counts.Kept + counts.Exiting - counts.Movable
	if priority != PriorityBackground {
		keptCount += counts.KeptForRegion
	}
	preferredHealth := max(ids.TotalPieces-keptCount, policy.MinRestoredHealth)
	restoredHealth := min(preferredHealth, policy.getHealthLimit(counts), policy.MaxRestoredHealth)
	return max(restoredHealth-counts.Health, counts.Movable)
}

func (policy *Policy) getRank(priority Priority, counts *Counts) Rank {
	switch priority {
	case PriorityUrgent:
		return Rank(counts.Health)
	case PriorityNormal:
		return Rank(min(max(counts.Health, policy.UrgentThreshold), policy.Threshold-1))
	default:
		return Rank(max(counts.Health, policy.Threshold))
	}
}

// IsRebuildable reports whether a segment's pieces can be computed from its retrievable slots.
func IsRebuildable(counts Counts, flags record.Flags) bool {
	return !counts.IsUnrecoverable() && flags&record.InconsistentCoding == 0
}
