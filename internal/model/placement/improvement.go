package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// Scope bounds the changes to a stored segment.
type Scope struct {
	// Holders names the slots that are not lost.
	Holders []ids.NodeAlias
	Purpose Purpose
	// AddCount pieces are added if they are useful. Up to MaxAddCount are, if Goals.SettledHealth needs them.
	AddCount, MaxAddCount int
	// MayMove admits moves of healthy pieces.
	MayMove bool
	// MinHealthGain is the gain below which the caller wants no change, unless a failure is fatal.
	MinHealthGain int
	// MaxHealth is the health from which no piece moves for the caps.
	MaxHealth int
	// RepairedCount is the number of slots whose first holder has been replaced, and bounds the moves that make a failure
	// survivable. Otherwise segments that never survived it would fill the few nodes without which uploads are refused.
	RepairedCount int
}

// Improvement is the best change within a Scope.
type Improvement struct {
	AddCount int
	// Sources are the holders whose pieces move.
	Sources []ids.NodeAlias
	// HealthGain is the higher of the gains under Goals.Caps and Goals.HealthCaps.
	HealthGain int
	// RestoresSurvival holds if a fatal failure becomes survivable.
	RestoresSurvival bool
}

// PlanImprovement runs the planner of SelectNodes without a result for the targets. It is deterministic, so that the
// checker and a worker agree.
func (selector *Selector) PlanImprovement(scope Scope) (improvement Improvement) {
	var seed uint64
	for _, alias := range scope.Holders {
		seed += mixBits(uint64(alias))
	}
	var regions [inlineRegionCount]regionState
	planner := planner{selector: selector, random: rand.New(rand.NewPCG(seed, 0)), regions: regions[:0]}
	request := Request{Count: scope.AddCount, Holders: scope.Holders, Purpose: scope.Purpose}
	planner.startRequest(&request)
	layout := &planner.layout
	goals := &layout.goals
	previousHealths := [...]int{layout.GetHealth(goals.Caps), layout.GetHealth(goals.HealthCaps)}
	previousFailures := layout.ListFatalFailures()
	if previousFailures == 0 && max(planner.boundGain(goals.Caps), planner.boundGain(goals.HealthCaps)) < scope.MinHealthGain {
		return improvement
	}
	recordEffect := func() {
		improvement.HealthGain = max(
			layout.GetHealth(goals.Caps)-previousHealths[0], layout.GetHealth(goals.HealthCaps)-previousHealths[1],
		)
		improvement.RestoresSurvival = previousFailures.HasAny(^layout.ListFatalFailures())
	}

	planner.addPieces(&request)
	if scope.MayMove {
		improvement.Sources = planner.moveStoredPieces(scope.Holders, ids.TotalPieces, func(source *fleet.Node) bool {
			return layout.GetHealth(goals.Caps) < scope.MaxHealth && layout.isExcess(source)
		})
	}
	planner.addPiecesForHealth(scope.MaxAddCount, min(goals.SettledHealth, scope.MaxHealth))
	improvement.AddCount = len(planner.targets)
	recordEffect()
	if fatalFailures := layout.ListFatalFailures(); scope.MayMove && scope.RepairedCount > 0 && fatalFailures != 0 {
		sources := planner.moveStoredPieces(scope.Holders, scope.RepairedCount, func(*fleet.Node) bool { return true })
		if layout.ListFatalFailures() != fatalFailures {
			improvement.Sources = append(improvement.Sources, sources...)
			recordEffect()
		}
	}
	return improvement
}

// boundGain returns the health under caps that the room in the regions with targets can add. It spares a scan the search
// for each segment beside a region that is full or offline.
func (planner *planner) boundGain(caps Caps) int {
	layout := &planner.layout
	maxHealth := layout.pieceCount - layout.regions.countExcess(caps.Region)
	for index := range planner.regions {
		targetCount := 0
		for _, poolTier := range planner.tiers {
			targetCount += planner.selector.regions[index].pools[poolTier].getSubnetCount()
		}
		pieceCount := layout.regions.pieceCounts.GetCount(planner.regions[index].key)
		maxHealth += min(max(caps.Region-pieceCount, 0), targetCount)
	}
	return maxHealth - layout.GetHealth(caps)
}

// FindReachableHealth returns the health under Goals.Caps that the nodes of purpose give a segment without holders.
func (selector *Selector) FindReachableHealth(purpose Purpose) int {
	planner := planner{selector: selector, random: rand.New(rand.NewPCG(0, 0))}
	request := Request{Count: ids.TotalPieces, Purpose: purpose}
	planner.startRequest(&request)
	planner.addPieces(&request)
	return planner.layout.GetHealth(selector.goals.Caps)
}

// isExcess reports whether holder shares its subnet, or its region or its owner exceeds a cap.
func (layout *Layout) isExcess(holder *fleet.Node) bool {
	piece := layout.locate(holder)
	return layout.subnets.GetCount(piece.subnet) > 1 ||
		layout.regions.pieceCounts.GetCount(uint64(piece.region)) > layout.goals.Caps.Region ||
		layout.owners.pieceCounts.GetCount(piece.owner) > layout.goals.Caps.Owner
}

// moveStoredPieces moves the pieces of up to maxCount holders for which mayMove holds while that lowers the deficit, and
// returns their holders.
func (planner *planner) moveStoredPieces(
	holders []ids.NodeAlias, maxCount int, mayMove func(*fleet.Node) bool,
) (moved []ids.NodeAlias) {
	layout := &planner.layout
	sources := make([]*fleet.Node, 0, ids.TotalPieces)
	for _, holder := range layout.holders[:layout.holderCount] {
		if slices.Contains(holders, holder.alias) {
			sources = append(sources, planner.selector.view.Nodes.GetNode(holder.alias))
		}
	}
	planner.improveHolders(sources, func(index int) bool {
		source := sources[index]
		if len(moved) == maxCount || !mayMove(source) || planner.moveStoredPiece(source) == nil {
			return false
		}
		moved = append(moved, source.Alias)
		sources[index] = nil
		return true
	})
	return moved
}

// addPiecesForHealth adds targets until there are maxCount, or the segment has minHealth. It drops the last ones if they
// add no health.
func (planner *planner) addPiecesForHealth(maxCount, minHealth int) {
	layout := &planner.layout
	health := layout.GetHealth(layout.goals.Caps)
	usefulCount := len(planner.targets)
	planner.forgetExhaustedPools()
	for health < minHealth && len(planner.targets) < maxCount {
		target := planner.findBestTarget(layout.getDeficit())
		if target == nil {
			break
		}
		planner.addTarget(target)
		if newHealth := layout.GetHealth(layout.goals.Caps); newHealth > health {
			health = newHealth
			usefulCount = len(planner.targets)
		}
	}
	for _, target := range planner.targets[usefulCount:] {
		layout.RemoveHolder(target)
	}
	planner.targets = planner.targets[:usefulCount]
}

// FindVettingSource returns a holder whose piece can move to a node of ForVetting, or 0.
func (selector *Selector) FindVettingSource(holders []ids.NodeAlias) ids.NodeAlias {
	var regions [inlineRegionCount]regionState
	planner := planner{selector: selector, random: rand.New(rand.NewPCG(0, 0)), regions: regions[:0]}
	planner.startRequest(&Request{Holders: holders, Purpose: ForVetting})
	moved := planner.moveStoredPieces(holders, 1, func(source *fleet.Node) bool { return !source.Facts.HasAny(fleet.Unvetted) })
	if len(moved) == 0 {
		return 0
	}
	return moved[0]
}

// HasVettingTargets reports whether a node of ForVetting exists.
func (selector *Selector) HasVettingTargets() bool {
	for index := range selector.regions {
		if selector.regions[index].pools[tierVetting].getSubnetCount() > 0 {
			return true
		}
	}
	return false
}
