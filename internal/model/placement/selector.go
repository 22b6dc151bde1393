package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// Purpose decides which space a selection may use, and whether it may exceed the caps.
type Purpose uint8

const (
	// ForUpload leaves the repair reserve free. Background repair has the same limits.
	ForUpload Purpose = iota
	// ForRepair uses the repair reserve if no other node has room.
	ForRepair
	// ForUrgentRepair also exceeds the caps, up to Rules.CapWaiverThreshold.
	ForUrgentRepair
	// ForExit also exceeds the caps, because an exit that no region has room for never ends.
	ForExit
	// ForVetting selects only the nodes of IsVettingTarget.
	ForVetting
	// ForVettedMove selects only vetted nodes, also beyond the caps. Shards judge each by Rules.CheckVettedMove.
	ForVettedMove
)

// vettingSpaceDivisor ends the moves to an unvetted node at 1% of its allocation, the resolution of fleet.Space.
const vettingSpaceDivisor = 100

// IsVettingTarget reports whether node is unvetted, can take a piece, and may have none that audits could challenge.
func IsVettingTarget(node *fleet.Node) bool {
	return node.Facts.IsSelectable() && node.Facts.HasAny(fleet.Unvetted) &&
		node.Space.UsedBytes <= node.Space.GetCapacity()/vettingSpaceDivisor
}

// Request describes the nodes that one segment needs.
type Request struct {
	// Count is the number of nodes to select, at most ids.TotalPieces.
	Count int
	// Holders names the slots that are not lost in order of piece number, and then the targets
	// that were selected earlier. Alias 0 is ignored.
	Holders []ids.NodeAlias
	// Excluded nodes are not selected and count toward nothing: the holders of lost
	// slots, and nodes that failed an earlier attempt.
	Excluded []ids.NodeAlias
	Purpose  Purpose
	// IsNewSegment holds before the segment's commit, which applies Occupancy.CheckSurvival.
	IsNewSegment bool
}

// tier orders the selectable nodes. A tier is used only when no node of an earlier one has room.
type tier uint8

const (
	tierVetted tier = iota
	tierVettedReserve
	tierUnvetted
	tierUnvettedReserve
	tierCount
)

func getTier(node *fleet.Node, reserve fleet.Reserve) tier {
	isUnvetted := node.Facts.HasAny(fleet.Unvetted)
	hasOnlyReserve := reserve.IsReached(node.Space)
	switch {
	case isUnvetted && hasOnlyReserve:
		return tierUnvettedReserve
	case isUnvetted:
		return tierUnvetted
	case hasOnlyReserve:
		return tierVettedReserve
	default:
		return tierVetted
	}
}

// regionPools holds the selectable nodes of one region.
type regionPools struct {
	id fleet.RegionID
	// pieceCost is inversely proportional to the region's share of a segment.
	pieceCost float64
	pools     [tierCount]pool
}

// Selector selects nodes from one fleet view. It is immutable and safe for
// concurrent use.
type Selector struct {
	view  fleet.View
	rules Rules
	nodes []*fleet.Node
	// regions has the regions with a selectable node. A subset has those of its parent.
	regions []regionPools
	// unvetted has tierUnvetted of all regions.
	unvetted       pool
	vettingTargets pool
	// unvettedShare is the expected fraction of unvetted nodes in a selection.
	unvettedShare float64
	// vettedCount is the number of healthy vetted nodes of the whole fleet.
	vettedCount int
	// parent is the selector of the whole fleet if this one is a subset.
	parent *Selector
	// isExcluded is nil except in a result of WithoutNodes.
	isExcluded func(ids.NodeAlias) bool
	// excludedRegions is nil except in a result of WithoutRegions.
	excludedRegions []fleet.RegionID
}

// NewSelector returns a selector over all selectable nodes of view.
func NewSelector(view fleet.View) *Selector {
	topology := newTopology(view)
	selector := &Selector{view: view, rules: topology.deriveRules(view.Settings), vettedCount: topology.vettedCount}
	selector.nodes = make([]*fleet.Node, 0, view.Nodes.GetAliasLimit())
	seenRegions := map[fleet.RegionID]bool{}
	for node := range view.Nodes.AllNodes() {
		if !node.Facts.IsSelectable() {
			continue
		}
		selector.nodes = append(selector.nodes, node)
		if !seenRegions[node.Region] {
			seenRegions[node.Region] = true
			region := regionPools{id: node.Region, pieceCost: 1 / topology.getRegionWeight(node.Region)}
			selector.regions = append(selector.regions, region)
		}
	}
	selector.buildPools()
	return selector
}

// buildPools distributes the selector's nodes over its empty pools.
func (selector *Selector) buildPools() {
	regionsByID := make(map[fleet.RegionID]*regionPools, len(selector.regions))
	for index := range selector.regions {
		region := &selector.regions[index]
		region.pools[tierVetted].candidates = make([]candidate, 0, len(selector.nodes)/len(selector.regions))
		regionsByID[region.id] = region
	}
	reserve := fleet.NewReserve(selector.view.Settings)
	for _, node := range selector.nodes {
		nodeTier := getTier(node, reserve)
		regionsByID[node.Region].pools[nodeTier].addNode(node)
		if nodeTier == tierUnvetted {
			selector.unvetted.addNode(node)
		}
		if IsVettingTarget(node) {
			selector.vettingTargets.addNode(node)
		}
	}
	if selector.rules.DistinctSubnets {
		selector.unvetted.groupBySubnet()
		for poolTier := range tierCount {
			groupPoolsBySubnet(selector.regions, poolTier)
		}
	}
	// The share is also limited to the unvetted fraction of the fleet. Otherwise a
	// single new node would receive a piece of every segment.
	unvettedCount := selector.unvetted.getGroupCount()
	groupCount := unvettedCount
	for _, region := range regionsByID {
		groupCount += region.pools[tierVetted].getGroupCount()
	}
	unvettedFraction := float64(unvettedCount) / float64(max(groupCount, 1))
	selector.unvettedShare = min(settings.PlacementUnvettedShare.Get(selector.view.Settings), unvettedFraction)
}

// WithoutNodes returns a selector with the same rules that selects no node for which isExcluded holds.
func (selector *Selector) WithoutNodes(isExcluded func(ids.NodeAlias) bool) *Selector {
	restricted := *selector
	restricted.isExcluded = isExcluded
	return &restricted
}

// WithoutRegions returns a selector that selects no node of regions.
func (selector *Selector) WithoutRegions(regions []fleet.RegionID) *Selector {
	restricted := *selector
	restricted.excludedRegions = regions
	return &restricted
}

// WithRules returns a selector of the same nodes that applies rules, which must have the same DistinctSubnets.
func (selector *Selector) WithRules(rules Rules) *Selector {
	modified := *selector
	modified.rules = rules
	return &modified
}

// GetView returns the view that the selector was built from.
func (selector *Selector) GetView() fleet.View { return selector.view }

// GetRules returns the rules of the view.
func (selector *Selector) GetRules() Rules { return selector.rules }

// GetNodeCount returns the number of selectable nodes, or the size of a subset.
func (selector *Selector) GetNodeCount() int { return len(selector.nodes) }

// SelectNodes returns request.Count nodes, or fewer if no other node of the fleet has room.
// The nodes that exceed the caps for lack of any other come last, and the others are in random order. The caller
// must not modify the nodes.
func (selector *Selector) SelectNodes(request Request, random *rand.Rand) []*fleet.Node {
	selection := selection{selector: selector, random: random, occupancy: Occupancy{rules: selector.rules}}
	selection.selectNodes(request)
	return selection.nodes
}

// Upload is the placement of a new segment.
type Upload struct {
	Nodes []*fleet.Node
	// A commit with the receipts of any SufficientCount of Nodes satisfies the rules.
	SufficientCount int
	redundancy      redundancy
}

// SelectForUpload returns the nodes of a new segment, or the reason why its commit would be
// refused even if every put succeeded.
func (selector *Selector) SelectForUpload(random *rand.Rand) (Upload, error) {
	selection := selection{selector: selector, random: random}
	return selection.selectHealthiestUpload()
}

// selectHealthiestUpload repeats selectDiverseUpload if its result is accepted, but below Rules.SettledHealth.
func (selection *selection) selectHealthiestUpload() (Upload, error) {
	selector := selection.selector
	upload, err := selection.selectDiverseUpload()
	if err != nil || upload.redundancy.healthyCount >= selector.rules.SettledHealth {
		return upload, err
	}
	// An owner may have reached its cap in a region that others could fill, although another region has only its nodes.
	selection.deferredOwners = selector.listOwnersAtCap(upload.Nodes)
	if len(selection.deferredOwners) == 0 {
		return upload, nil
	}
	retried, err := selection.selectDiverseUpload()
	if err == nil && retried.redundancy.isImprovementOf(upload.redundancy) {
		return retried, nil
	}
	return upload, nil
}

// listOwnersAtCap returns the owners that have at least Rules.OwnerCap of nodes.
func (selector *Selector) listOwnersAtCap(nodes []*fleet.Node) (owners []fleet.OwnerID) {
	var nodeCounts keySet
	for _, node := range nodes {
		nodeCounts.add(uint64(node.Owner))
		if node.Owner != fleet.NoOwner && nodeCounts.getCount(uint64(node.Owner)) == selector.rules.OwnerCap {
			owners = append(owners, node.Owner)
		}
	}
	return owners
}

// selectDiverseUpload repeats selectUpload if fewer than diversePieceCount pieces count under Rules.CommitOwnerCap.
func (selection *selection) selectDiverseUpload() (Upload, error) {
	selection.prefersOwnerDiversity = false
	upload, err := selection.selectUpload()
	surplusCount := selection.occupancy.countOwnerSurplus()
	if surplusCount == 0 || len(selection.nodes)-surplusCount >= diversePieceCount {
		return upload, err
	}
	// Vetted nodes go first, so their owner may have filled the regions of all other owners.
	selection.prefersOwnerDiversity = true
	if diverseUpload, diverseError := selection.selectUpload(); diverseError == nil {
		return diverseUpload, nil
	}
	return upload, err
}

// selectUpload discards any earlier result of selection.
func (selection *selection) selectUpload() (Upload, error) {
	selection.nodes = nil
	selection.occupancy = selection.selector.rules.NewOccupancy()
	selection.selectNodes(Request{Count: ids.TotalPieces, IsNewSegment: true})
	if len(selection.nodes) < ids.MinimumCommitPieces {
		return Upload{}, fmt.Errorf("%d nodes can take a piece, expected at least %d",
			len(selection.nodes), ids.MinimumCommitPieces)
	}
	if err := selection.occupancy.CheckSurvival(); err != nil {
		return Upload{}, err
	}
	if len(selection.nodes) < ids.TotalPieces || selection.prefersOwnerDiversity || selection.occupancy.NeedsRegionWaiver() {
		selection.moveWaivedNodesLast()
	}
	upload := Upload{
		Nodes:           selection.nodes,
		SufficientCount: selection.occupancy.countSufficientPieces(),
		redundancy:      selection.occupancy.measureRedundancy(),
	}
	return upload, nil
}

// moveWaivedNodesLast is for an upload that may have no spare piece. A commit fills the caps in order of piece number,
// so an earlier node beyond them would take the room of one that CheckSurvival has counted. Other uploads keep the
// random order, in which the puts that finish last are not all on vetted nodes.
func (selection *selection) moveWaivedNodesLast() {
	waivedNodes := selection.occupancy.waivedHolders
	otherNodes := slices.DeleteFunc(selection.nodes, func(node *fleet.Node) bool {
		return slices.Contains(waivedNodes, node)
	})
	selection.nodes = append(otherNodes, waivedNodes...)
}
