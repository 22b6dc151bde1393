package ranking

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// Counts classifies the slots of a segment. Only Reachable, Exiting and Movable include lost
// slots.
type Counts struct {
	// Health is placement.Layout.GetHealth of the slots on healthy nodes, under placement.Goals.HealthCaps.
	Health int
	// Excess is the number of those slots less Health.
	Excess int
	// WithoutTwoRegions is that of their placement.Survival.
	WithoutTwoRegions int
	// WithinGrace is the health that returns with the nodes that have been offline for less
	// than repair.offline_grace.
	WithinGrace int
	// Offline counts the slots on nodes that are healthy if they return.
	Offline int
	// Kept counts the slots of Offline within repair.slot_retention, which every repair prefers
	// to leave listed.
	Kept int
	// KeptForRegion counts the other slots of Offline in regions that are mostly offline. Only
	// background repair replaces them without need.
	KeptForRegion int
	// Retrievable counts the slots on nodes that are expected to serve them.
	Retrievable int
	// Reachable counts the slots on online nodes, also if they are suspended or disqualified.
	Reachable int
	// Exiting counts the slots on nodes whose exit is in progress.
	Exiting int
	// Movable is Exiting without the nodes that await their sample, or are offline within repair.offline_grace.
	Movable int
	// Copyable counts the slots of Movable on online nodes.
	Copyable int

	// goalHealth is Health under placement.Goals.Caps.
	goalHealth int
	// backgroundHealth is goalHealth with keptForExit, and with the nodes that have been offline for less than
	// repair.background_grace.
	backgroundHealth int
	// keptForExit counts the slots of which isKeptForExit holds.
	keptForExit int
	// minSurvivors is at most the number of pieces that each of placement.Goals.Failures leaves.
	minSurvivors int
	// exceedsSharedDomain is set if the slots within a grace exceed the limit of a subnet or an owner.
	exceedsSharedDomain bool
}

// IsUnrecoverable reports whether too few pieces are retrievable to read the segment.
func (counts *Counts) IsUnrecoverable() bool { return counts.Retrievable < ids.RequiredPieces }

// IsExitInProgress reports whether the node's pieces must be moved at any health.
func IsExitInProgress(facts fleet.Facts) bool {
	return facts.HasAny(fleet.Exiting) && !facts.IsFinal()
}

func isMovable(facts fleet.Facts) bool {
	return IsExitInProgress(facts) && !facts.HasAny(fleet.AwaitsSample) && !(facts &^ fleet.Exiting).IsWithinGrace()
}

// isKeptForExit reports whether the node's pieces are not movable yet, but would count toward
// repair.background_threshold without its exit. Any other piece that is not movable may never move.
func isKeptForExit(facts fleet.Facts) bool {
	withoutExit := facts &^ fleet.Exiting
	return IsExitInProgress(facts) && !isMovable(facts) && (withoutExit.IsHealthy() || withoutExit.IsWithinBackgroundGrace())
}

func isWithinRetention(facts fleet.Facts) bool {
	return facts.IsWithinBackgroundGrace() || (facts.IsOnlyOffline() && !facts.HasAny(fleet.OfflineBeyondRetention))
}

// tally packs the fields of Counts that are plain sums into tallyFieldBits each, so that a scan adds
// a slot with one addition. The sum over ids.TotalPieces slots cannot overflow a field.
type tally uint64

const tallyFieldBits = 7

const (
	tallyOffline tally = 1 << (tallyFieldBits * iota)
	tallyKept
	tallyKeptForRegion
	tallyRetrievable
	tallyReachable
	tallyExiting
	tallyMovable
	tallyCopyable
	tallyVetted

	lostSlotTallies = tallyReachable | tallyExiting | tallyMovable
)

func tallyFacts(facts fleet.Facts, isRegionOffline bool) (sum tally) {
	add := func(field tally, holds bool) {
		if holds {
			sum += field
		}
	}
	add(tallyOffline, facts.IsOnlyOffline())
	add(tallyKept, isWithinRetention(facts))
	add(tallyKeptForRegion, isRegionOffline && facts.IsOnlyOffline() && !isWithinRetention(facts))
	add(tallyRetrievable, facts.IsRetrievable())
	add(tallyReachable, facts.IsReachable())
	add(tallyExiting, IsExitInProgress(facts))
	add(tallyMovable, isMovable(facts))
	add(tallyCopyable, isMovable(facts) && facts.IsReachable())
	add(tallyVetted, facts.IsHealthy() && !facts.HasAny(fleet.Unvetted))
	return sum
}

func (sum tally) getField(field tally) int { return int(sum / field % (1 << tallyFieldBits)) }

func (sum tally) unpackCounts() Counts {
	return Counts{
		Offline:       sum.getField(tallyOffline),
		Kept:          sum.getField(tallyKept),
		KeptForRegion: sum.getField(tallyKeptForRegion),
		Retrievable:   sum.getField(tallyRetrievable),
		Reachable:     sum.getField(tallyReachable),
		Exiting:       sum.getField(tallyExiting),
		Movable:       sum.getField(tallyMovable),
		Copyable:      sum.getField(tallyCopyable),
	}
}
