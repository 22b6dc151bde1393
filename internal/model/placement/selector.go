package placement

import (
	"fmt"
	"math/rand/v2"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// Purpose decides which nodes a selection may use.
type Purpose uint8

const (
	// ForUpload leaves the repair reserve free. Background work has the same limit.
	ForUpload Purpose = iota
	// ForRepair uses the repair reserve if no other node is as useful.
	ForRepair
	// ForExit also takes nodes that add no health, because an exit without targets never ends.
	ForExit
	// ForVetting selects only unvetted nodes that may have no piece that audits could challenge.
	ForVetting
)

// tier orders the selectable nodes. Of equally useful nodes, the planner takes one of the first tier.
type tier uint8

const (
	tierVetted tier = iota
	tierVettedReserve
	tierUnvetted
	tierUnvettedReserve
	// tierVetting repeats the nodes of ForVetting.
	tierVetting
	tierCount
)

var purposeTiers = [...][]tier{
	ForUpload:  {tierVetted, tierUnvetted},
	ForRepair:  {tierVetted, tierVettedReserve, tierUnvetted, tierUnvettedReserve},
	ForExit:    {tierVetted, tierVettedReserve, tierUnvetted, tierUnvettedReserve},
	ForVetting: {tierVetting},
}

func (poolTier tier) isVetted() bool { return poolTier < tierUnvetted }

func getTier(node *fleet.Node, reserve fleet.Reserve) tier {
	nodeTier := tierVetted
	if node.Facts.HasAny(fleet.Unvetted) {
		nodeTier = tierUnvetted
	}
	if reserve.IsReached(node.Space) {
		nodeTier += tierVettedReserve - tierVetted
	}
	return nodeTier
}

// vettingSpaceDivisor ends the moves to an unvetted node at 1% of its allocation, the resolution of fleet.Space.
const vettingSpaceDivisor = 100

func needsVettingPieces(node *fleet.Node) bool {
	return node.Facts.HasAny(fleet.Unvetted) && node.Space.UsedBytes <= node.Space.GetCapacity()/vettingSpaceDivisor
}

// Request describes the nodes that one segment needs.
type Request struct {
	// Count is the number of pieces to add, at most ids.TotalPieces.
	Count int
	// Holders names the slots that are not lost, and the targets that were selected earlier, in any order. Alias 0 is
	// ignored. With Count, they are at most twice ids.TotalPieces.
	Holders []ids.NodeAlias
	// Sources are the healthy ones of Holders whose pieces move.
	Sources []ids.NodeAlias
	// Excluded nodes are not selected and count toward nothing: the holders of lost
	// slots, and nodes that failed an earlier attempt.
	Excluded []ids.NodeAlias
	Purpose  Purpose
	// IsNewSegment holds before the segment's commit, which applies Layout.CheckUpload.
	IsNewSegment bool
	// IsOptional adds only pieces that no other node would improve on.
	IsOptional bool
}

// regionPools holds the selectable nodes of one region.
type regionPools struct {
	id fleet.RegionID
	// pieceCost is inversely proportional to the region's share of a segment, which is its share of the healthy nodes.
	pieceCost float64
	pools     [tierCount]pool
}

// subnetPosition is the rank of a node among the size selectable ones of its subnet. size is 0 for any other node.
type subnetPosition struct{ rank, size int32 }

// Selector selects nodes from one fleet view. It is immutable and safe for
// concurrent use.
type Selector struct {
	view    fleet.View
	domains *Domains
	goals   Goals
	reserve fleet.Reserve
	// subnetPositions is indexed by alias, and describes the whole fleet.
	subnetPositions []subnetPosition

	nodes []*fleet.Node
	// regions has the regions with a selectable node. A subset has those of its parent.
	regions []regionPools
	// unvetted has tierUnvetted of all regions.
	unvetted *pool
	// unvettedShare is the expected fraction of unvetted nodes in a selection.
	unvettedShare float64
	// parent is the selector of the whole fleet if this one is a subset.
	parent *Selector
	// isExcluded is nil except in a result of WithoutNodes.
	isExcluded func(ids.NodeAlias) bool
	// excludedRegions is nil except in a result of WithoutRegions.
	excludedRegions []fleet.RegionID
}

// NewSelector returns a selector over all selectable nodes of view.
func NewSelector(view fleet.View) *Selector {
	domains := NewDomains(view)
	selector := &Selector{
		view: view, domains: domains, goals: domains.deriveGoals(view.Settings), reserve: fleet.NewReserve(view.Settings),
		subnetPositions: make([]subnetPosition, view.Nodes.GetAliasLimit()),
		nodes:           make([]*fleet.Node, 0, len(domains.Nodes)),
	}
	subnetSizes := make([]int32, domains.SubnetCount)
	hasTargets := make([]bool, domains.regionCount)
	for _, entry := range domains.Nodes {
		if node := view.Nodes.GetNode(entry.Alias); node.Facts.IsSelectable() {
			selector.nodes = append(selector.nodes, node)
			selector.subnetPositions[entry.Alias] = subnetPosition{rank: subnetSizes[entry.SubnetIndex], size: 1}
			subnetSizes[entry.SubnetIndex]++
			hasTargets[node.Region] = true
		}
	}
	for _, entry := range domains.Nodes {
		selector.subnetPositions[entry.Alias].size *= subnetSizes[entry.SubnetIndex]
	}
	for region, size := range domains.newTopology(classHealthy).regionSizes {
		if hasTargets[region] {
			pieceCost := 1 / float64(max(size, 1))
			selector.regions = append(selector.regions, regionPools{id: fleet.RegionID(region), pieceCost: pieceCost})
		}
	}
	selector.buildPools()
	return selector
}

// buildPools distributes the selector's nodes over its empty pools.
func (selector *Selector) buildPools() {
	regionsByID := make([]*regionPools, selector.domains.regionCount)
	for index := range selector.regions {
		region := &selector.regions[index]
		regionsByID[region.id] = region
	}
	selector.unvetted = &pool{}
	selector.visitMembers(regionsByID, func(target *pool, _ tier, _ *fleet.Node, isShared bool) {
		if !isShared {
			target.singleCount++
		}
	})
	builder := newPoolBuilder()
	selector.visitMembers(regionsByID, func(target *pool, poolTier tier, node *fleet.Node, isShared bool) {
		builder.addCandidate(target, poolTier, candidate{getLocation(node, selector.goals.DistinctSubnets), node}, isShared)
	})
	// The share is also limited to the unvetted fraction of the fleet. Otherwise a
	// single new node would receive a piece of every segment.
	unvettedCount := selector.unvetted.getSubnetCount()
	subnetCount := unvettedCount
	for index := range selector.regions {
		subnetCount += selector.regions[index].pools[tierVetted].getSubnetCount()
	}
	unvettedFraction := float64(unvettedCount) / float64(max(subnetCount, 1))
	selector.unvettedShare = min(settings.PlacementUnvettedShare.Get(selector.view.Settings), unvettedFraction)
}

// visitMembers calls visit for each node of the selector and each pool that it belongs to.
func (selector *Selector) visitMembers(
	regionsByID []*regionPools, visit func(target *pool, poolTier tier, node *fleet.Node, isSubnetShared bool),
) {
	for _, node := range selector.nodes {
		isShared := selector.subnetPositions[node.Alias].size > 1
		pools := &regionsByID[node.Region].pools
		nodeTier := getTier(node, selector.reserve)
		visit(&pools[nodeTier], nodeTier, node, isShared)
		if nodeTier == tierUnvetted {
			visit(selector.unvetted, tierCount, node, isShared)
		}
		if selector.goals.VettingSlotCount > 0 && needsVettingPieces(node) {
			visit(&pools[tierVetting], tierVetting, node, isShared)
		}
	}
}

// WithoutNodes returns a selector that selects no node for which isExcluded holds.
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

// WithGoals returns a selector of the same nodes that aims at goals, which must have the same DistinctSubnets.
func (selector *Selector) WithGoals(goals Goals) *Selector {
	modified := *selector
	modified.goals = goals
	return &modified
}

// GetView returns the view that the selector was built from.
func (selector *Selector) GetView() fleet.View { return selector.view }

// GetDomains returns the Domains of the view.
func (selector *Selector) GetDomains() *Domains { return selector.domains }

// GetGoals returns the goals of the view.
func (selector *Selector) GetGoals() Goals { return selector.goals }

// GetNodeCount returns the number of selectable nodes, or the size of a subset.
func (selector *Selector) GetNodeCount() int { return len(selector.nodes) }

// SelectNodes returns request.Count nodes in random order, or fewer if no other node improves the segment. With
// request.Sources, nil pads those to request.Count, and the target of each source follows, or nil if a shard would
// refuse every move of its piece. The caller must not modify the nodes.
func (selector *Selector) SelectNodes(request Request, random *rand.Rand) []*fleet.Node {
	var regions [inlineRegionCount]regionState
	planner := planner{selector: selector, random: random, regions: regions[:0]}
	planner.startRequest(&request)
	if request.IsNewSegment && planner.excludeFailingRegions(request.Excluded) {
		planner.addPieces(&request)
		if len(planner.targets) == request.Count && planner.layout.CheckUpload() == nil {
			return planner.targets
		}
		planner.startRequest(&request)
	}
	planner.addPieces(&request)
	if len(request.Sources) == 0 {
		return planner.targets
	}
	targets := make([]*fleet.Node, request.Count+len(request.Sources))
	copy(targets, planner.targets)
	for index, alias := range request.Sources {
		targets[request.Count+index] = planner.moveStoredPiece(selector.view.Nodes.GetNode(alias))
	}
	return targets
}

// Upload is the placement of a new segment.
type Upload struct {
	Nodes []*fleet.Node
	// A commit with the receipts of any SufficientCount of Nodes passes Layout.CheckUpload.
	SufficientCount int
}

// SelectForUpload returns the nodes of a new segment, or the reason why its commit would be
// refused even if every put succeeded.
func (selector *Selector) SelectForUpload(random *rand.Rand) (Upload, error) {
	var regions [inlineRegionCount]regionState
	planner := planner{selector: selector, random: random, regions: regions[:0]}
	request := Request{Count: ids.TotalPieces, IsNewSegment: true}
	planner.startRequest(&request)
	planner.addPieces(&request)
	if len(planner.targets) < ids.MinimumCommitPieces {
		return Upload{}, fmt.Errorf("%d nodes can take a piece, expected at least %d",
			len(planner.targets), ids.MinimumCommitPieces)
	}
	if err := planner.layout.CheckUpload(); err != nil {
		return Upload{}, err
	}
	return Upload{Nodes: planner.targets, SufficientCount: planner.layout.countSufficientPieces()}, nil
}
