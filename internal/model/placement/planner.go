package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/base/multiset"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// inlineRegionCount is the number of regions up to which a proportional draw allocates only its result.
const inlineRegionCount = 32

// planner lowers the deficit of one segment.
//
// It first draws nodes in proportion to the regions' sizes, among those that cannot leave a deficit. That completes the
// segments of a usual fleet. Otherwise it adds the best remaining nodes, and exchanges targets while that lowers the
// deficit. Each node is drawn uniformly among the equally useful ones of its region, so no region or owner gets more
// than its share unless the goals need that.
type planner struct {
	selector *Selector
	random   *rand.Rand
	tiers    []tier
	layout   Layout
	// excluded has the aliases that are no targets although layout may have room for them.
	excluded multiset.Multiset
	// regions is indexed like Selector.regions.
	regions []regionState
	// targets receive the added pieces.
	targets []*fleet.Node
}

// startRequest resets the planner to the holders of request.
func (planner *planner) startRequest(request *Request) {
	goals := planner.selector.goals
	if request.IsNewSegment {
		goals.Failures = goals.UploadFailures
	}
	if request.Purpose != ForVetting {
		goals.VettingSlotCount = 0
	}
	planner.layout = Layout{goals: goals}
	planner.regions = planner.regions[:0]
	planner.tiers = purposeTiers[request.Purpose]
	planner.layout.AddHealthyHolders(planner.selector.view.Nodes, request.Holders)
	for _, alias := range request.Excluded {
		planner.excluded.Add(uint64(alias))
	}
	for index := range planner.selector.regions {
		region := &planner.selector.regions[index]
		planner.regions = append(planner.regions, regionState{
			key: uint64(getRegionKey(region.id)), pieceCost: region.pieceCost, rounding: planner.random.Float64(),
			isExcluded: slices.Contains(planner.selector.excludedRegions, region.id),
		})
	}
}

// excludeFailingRegions excludes each region that has one of failedTargets and no holder, and reports whether one exists.
// Such a region may be down, although its nodes are not yet offline.
func (planner *planner) excludeFailingRegions(failedTargets []ids.NodeAlias) (hasExcluded bool) {
	for index := range planner.regions {
		region := &planner.regions[index]
		isInRegion := func(alias ids.NodeAlias) bool {
			node := planner.selector.view.Nodes.GetNode(alias)
			return node != nil && node.Region == planner.selector.regions[index].id
		}
		if planner.layout.regions.pieceCounts.GetCount(region.key) == 0 && slices.ContainsFunc(failedTargets, isInRegion) {
			region.isExcluded = true
			hasExcluded = true
		}
	}
	return hasExcluded
}

// addPieces selects the targets of the pieces that request adds.
func (planner *planner) addPieces(request *Request) {
	layout := &planner.layout
	count := min(max(request.Count, 0), ids.TotalPieces, maxHolderCount-layout.holderCount)
	planner.targets = make([]*fleet.Node, 0, count)
	failures := layout.goals.Failures
	layout.goals.Failures = planner.listAttainableFailures(len(request.Sources))
	planner.drawProportionally(count)
	if len(planner.targets) < count && !request.IsOptional {
		planner.addBestTargets(count)
		planner.exchangeTargets()
		// A replacement of a failed put is always useful, because the uploader waits for a number of receipts.
		if request.Purpose != ForExit && (!request.IsNewSegment || len(request.Holders) == 0) {
			planner.removeUselessTargets()
		}
	}
	layout.goals.Failures = failures
	targets := planner.targets
	planner.random.Shuffle(len(targets), func(left, right int) {
		targets[left], targets[right] = targets[right], targets[left]
	})
}

// listAttainableFailures omits those that the segment cannot survive after moveCount moves, however its other slots are
// filled. Pieces for them would only fill the few nodes without which uploads are refused.
func (planner *planner) listAttainableFailures(moveCount int) Failures {
	goals := &planner.layout.goals
	failures := goals.Failures
	survival := planner.layout.GetSurvival()
	for _, failure := range AllFailures {
		lostCount := survival.Total - survival.CountSurvivors(failure)
		if ids.TotalPieces-lostCount+moveCount < goals.RequiredCount {
			failures &^= failure
		}
	}
	return failures
}

// drawProportionally adds up to count targets. If it finds all, no other count nodes leave a lower deficit.
func (planner *planner) drawProportionally(count int) {
	layout := &planner.layout
	goals := &layout.goals
	maxLostCount := layout.pieceCount + count - goals.PreferredCount
	getLimit := func(failure Failures, domainCap int) int {
		if goals.Failures.HasAny(failure) {
			return max(min(domainCap, maxLostCount), 0)
		}
		return domainCap
	}
	limits := Caps{Region: getLimit(RegionFailure, goals.Caps.Region), Owner: getLimit(OwnerFailure, goals.Caps.Owner)}
	unvettedLimit := getLimit(UnvettedFailure, maxHolderCount)
	getUnvettedRoom := func() int { return unvettedLimit - (layout.pieceCount - layout.vettedCount) }

	// Randomized rounding keeps the share exact for small counts.
	shareCount := int(float64(count)*planner.selector.unvettedShare + planner.random.Float64())
	planner.drawUnvettedShare(min(shareCount, count, getUnvettedRoom()), limits)
	for _, poolTier := range planner.tiers {
		drawCount := count - len(planner.targets)
		if !poolTier.isVetted() {
			drawCount = min(drawCount, getUnvettedRoom())
		}
		planner.drawFromTier(poolTier, drawCount, limits)
	}
}

func (planner *planner) addTarget(target *candidate) {
	planner.layout.addLocation(target.location)
	planner.targets = append(planner.targets, target.node)
}

func (planner *planner) addBestTargets(count int) {
	for len(planner.targets) < count {
		target := planner.findBestTarget(^deficit(0))
		if target == nil {
			return
		}
		planner.addTarget(target)
	}
}

// exchangeTargets replaces targets until no other node lowers the deficit.
func (planner *planner) exchangeTargets() {
	planner.improveHolders(planner.targets, func(index int) bool {
		previous := planner.targets[index]
		replacement := planner.findReplacement(previous)
		if replacement == nil {
			return false
		}
		planner.layout.RemoveHolder(previous)
		planner.layout.addLocation(replacement.location)
		planner.targets[index] = replacement.node
		return true
	})
}

// improveHolders calls improve with the index of each of holders that is not nil, until it has failed for all. It skips
// those that are equivalent to one for which it has just failed.
func (planner *planner) improveHolders(holders []*fleet.Node, improve func(index int) bool) {
	failedClasses := make([]location, 0, ids.TotalPieces)
	for index, failureCount := 0, 0; failureCount < len(holders); index = (index + 1) % len(holders) {
		failureCount++
		if holders[index] == nil {
			continue
		}
		class := planner.classifyHolder(holders[index])
		switch {
		case slices.Contains(failedClasses, class):
		case improve(index):
			failureCount = 0
			failedClasses = failedClasses[:0]
		default:
			failedClasses = append(failedClasses, class)
		}
	}
}

// classifyHolder returns the parts of the holder's location on which the effect of its removal depends.
func (planner *planner) classifyHolder(holder *fleet.Node) location {
	layout := &planner.layout
	class := layout.locate(holder)
	if layout.subnets.GetCount(class.subnet) > 1 || planner.selector.subnetPositions[holder.Alias].size > 1 {
		return class
	}
	class.alias = 0
	class.subnet = 0
	pieceCount := layout.owners.pieceCounts.GetCount(class.owner)
	if pieceCount < min(layout.goals.Caps.Owner, layout.pieceCount-layout.goals.PreferredCount) {
		class.owner = noDomain
	}
	return class
}

// findReplacement returns the best node that lowers the deficit in place of holder, or nil.
func (planner *planner) findReplacement(holder *fleet.Node) *candidate {
	bound := planner.layout.getDeficit()
	planner.layout.RemoveHolder(holder)
	planner.forgetExhaustedPools()
	replacement := planner.findBestTarget(bound)
	planner.layout.AddHolder(holder)
	return replacement
}

// removeUselessTargets drops those that add neither health nor a missing survivor to a segment with enough pieces.
func (planner *planner) removeUselessTargets() {
	layout := &planner.layout
	goals := &layout.goals
	measureLayout := func() [3]int {
		counts := layout.getSummary()
		return [...]int{
			layout.GetHealth(goals.Caps), layout.GetHealth(goals.HealthCaps),
			goals.countMissingSurvivors(&counts, goals.PreferredCount),
		}
	}
	expected := measureLayout()
	for index := len(planner.targets) - 1; index >= 0 && layout.pieceCount > goals.SettledHealth; index-- {
		layout.RemoveHolder(planner.targets[index])
		if measureLayout() == expected {
			planner.targets = slices.Delete(planner.targets, index, index+1)
		} else {
			layout.AddHolder(planner.targets[index])
		}
	}
	planner.forgetExhaustedPools()
}

// moveStoredPiece returns the node to which it has moved the piece of source, or nil.
func (planner *planner) moveStoredPiece(source *fleet.Node) *fleet.Node {
	planner.excluded.Add(uint64(source.Alias))
	target := planner.findReplacement(source)
	if target == nil || !planner.layout.MovePiece(source, target.node) {
		return nil
	}
	return target.node
}
