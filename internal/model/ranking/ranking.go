// Package ranking decides which segments need work and in which order. It has no
// I/O and no clock, so the simulator runs the same policy as the checker.
package ranking

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// Counts summarizes the slots of a segment.
type Counts struct {
	// Health counts slots that are not lost on healthy nodes.
	Health int
	// WithinGrace counts slots that are not lost on nodes that are unhealthy only
	// because of an outage shorter than repair.offline_grace.
	WithinGrace int
	// Retrievable counts slots that are not lost on reachable nodes.
	Retrievable int
	// Reachable counts slots on reachable nodes, lost or not.
	Reachable int
	// Exiting counts slots on nodes whose exit is in progress, lost or not.
	Exiting int
	// Selectable counts slots that are not lost on nodes that placement may choose.
	Selectable int
	// Copyable counts the slots of Exiting that are also in Retrievable.
	Copyable int
}

// Tally is Counts packed into one byte per field, so that a scan adds a slot with
// one addition. The sum over ids.TotalPieces slots cannot overflow a field.
type Tally uint64

const (
	tallyHealth Tally = 1 << (8 * iota)
	tallyWithinGrace
	tallyRetrievable
	tallyReachable
	tallyExiting
	tallySelectable
	tallyCopyable
)

// TallySlot returns the contribution of one occupied slot whose holder has facts.
func TallySlot(facts fleet.Facts, lost bool) Tally {
	var tally Tally
	add := func(field Tally, holds bool) {
		if holds {
			tally += field
		}
	}
	add(tallyHealth, facts.IsHealthy())
	add(tallyWithinGrace, facts.IsWithinGrace())
	add(tallyRetrievable, facts.IsReachable())
	add(tallyReachable, facts.IsReachable())
	add(tallyExiting, IsExitInProgress(facts))
	add(tallySelectable, facts.IsSelectable())
	add(tallyCopyable, IsExitInProgress(facts) && facts.IsReachable())
	if lost {
		return tally.AsLost()
	}
	return tally
}

// AsLost returns the contribution of the same slot with its lost flag set.
func (tally Tally) AsLost() Tally { return tally & (tallyReachable | tallyExiting) }

// Unpack returns the fields of tally.
func (tally Tally) Unpack() Counts {
	return Counts{
		Health:      int(uint8(tally / tallyHealth)),
		WithinGrace: int(uint8(tally / tallyWithinGrace)),
		Retrievable: int(uint8(tally / tallyRetrievable)),
		Reachable:   int(uint8(tally / tallyReachable)),
		Exiting:     int(uint8(tally / tallyExiting)),
		Selectable:  int(uint8(tally / tallySelectable)),
		Copyable:    int(uint8(tally / tallyCopyable)),
	}
}

// IsExitInProgress reports whether the node's pieces must be moved at any health.
func IsExitInProgress(facts fleet.Facts) bool {
	return facts.HasAny(fleet.Exiting) && !facts.IsFinal()
}

// Action is the work that a segment needs.
type Action uint8

const (
	// ActionNone means that the segment needs no work.
	ActionNone Action = iota
	// ActionRepair rebuilds every slot that is not healthy.
	ActionRepair
	// ActionMove replaces only the slots of exiting nodes.
	ActionMove
	// ActionWait means that work is needed, but too few holders are reachable or
	// no node can take a piece.
	ActionWait
)

// IsQueued reports whether a worker can execute action now.
func (action Action) IsQueued() bool { return action == ActionRepair || action == ActionMove }

// Policy holds the parameters of the decision.
type Policy struct {
	Threshold       int
	UrgentThreshold int
	// SelectableNodeCount is the number of nodes in the fleet that placement may choose.
	SelectableNodeCount int
}

// NewPolicy returns the policy for view. It visits every node.
func NewPolicy(view fleet.View) Policy {
	policy := Policy{
		Threshold:       settings.RepairThreshold.Get(view.Settings),
		UrgentThreshold: settings.RepairUrgentThreshold.Get(view.Settings),
	}
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsSelectable() {
			policy.SelectableNodeCount++
		}
	}
	return policy
}

// IsUrgent reports whether a segment of this health ignores the offline grace and
// is repaired without yielding to customers and exits.
func (policy Policy) IsUrgent(health int) bool { return health < policy.UrgentThreshold }

// ChooseAction returns the work that a segment needs. Segments with ActionRepair
// are served in ascending order of Counts.Health.
func (policy Policy) ChooseAction(counts Counts) Action {
	isInjured := policy.IsUrgent(counts.Health) || counts.Health+counts.WithinGrace < policy.Threshold
	switch {
	case !isInjured && counts.Exiting == 0:
		return ActionNone
	case counts.Selectable >= policy.SelectableNodeCount:
		return ActionWait
	case counts.Retrievable < ids.RequiredPieces && counts.Copyable > 0:
		return ActionMove // A copy needs no other holder.
	case counts.Reachable < ids.RequiredPieces:
		return ActionWait
	case isInjured:
		return ActionRepair
	default:
		return ActionMove
	}
}

// CountTransfers returns the least number of pieces that action reads plus writes.
func CountTransfers(action Action, counts Counts) int {
	switch action {
	case ActionRepair:
		return ids.RequiredPieces + ids.TotalPieces - counts.Health
	case ActionMove:
		return 2 * counts.Exiting
	default:
		return 0
	}
}

// Rank orders queued work. A repair's rank is the segment's health.
type Rank uint8

const (
	// RankMove is the rank of every ActionMove.
	RankMove Rank = ids.TotalPieces + 1
	// RankCount is the number of ranks.
	RankCount = int(RankMove) + 1
)

// GetRank returns the rank of ActionRepair or ActionMove.
func GetRank(action Action, counts Counts) Rank {
	if action == ActionMove {
		return RankMove
	}
	return Rank(counts.Health)
}

// Histogram is the waiting work of one shard, indexed by Rank.
type Histogram [RankCount]Load

// Load is an amount of work.
type Load struct {
	SegmentCount int64
	// ByteCount estimates the bytes to read plus write.
	ByteCount int64
}
