package placement

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// maxLoadFactor is the multiple of the mean load that the caps may expect of a node.
	// Without it, a few nodes in small regions would each need a piece of every segment.
	maxLoadFactor = 3
	// unitsPerNode is the part of a segment that one node can hold. See topology.unitsPerPiece.
	unitsPerNode = maxLoadFactor * ids.TotalPieces
	// minUsableRegionPieces is the number of pieces of every segment that a usable region can
	// hold. That needs 5 nodes, and 2.1% of the fleet.
	minUsableRegionPieces = 5
)

// topology counts the healthy nodes of a fleet, full or not, by failure domain. Under the
// subnet rule, it has one node of each subnet.
type topology struct {
	nodeCount int
	// nodeCounts and unownedCounts are indexed by region.
	nodeCounts    []int
	unownedCounts []int
	ownedNodes    []*fleet.Node
	vettedCount   int
	// registeredVettedCount is vettedCount with the nodes that are unhealthy, but have not left permanently.
	registeredVettedCount int
	// vettedNodes has every vetted node that has not left permanently, so that an outage lowers no cap.
	vettedNodes []*fleet.Node
	// vettedTargets has every vetted node that can take an upload.
	vettedTargets []*fleet.Node
	// healthyNodes has the nodes of nodeCount, and uploadTargets one node of each subnet that can take an upload.
	healthyNodes, uploadTargets []*fleet.Node
	// unitsPerPiece expresses fractions of a piece in integers, so that every process derives
	// the same rules. It is unitsPerNode in a small fleet, where each node can hold a piece of
	// every segment.
	unitsPerPiece int
}

// subnetUse records which lists of a topology have a node of one subnet.
type subnetUse struct{ hasHealthyNode, hasUploadTarget, hasVettedNode bool }

func newTopology(view fleet.View) *topology {
	result := &topology{nodeCounts: []int{0}, unownedCounts: []int{0}}
	var seenSubnets map[fleet.SubnetID]subnetUse
	if settings.PlacementDistinctSubnets.Get(view.Settings) {
		seenSubnets = make(map[fleet.SubnetID]subnetUse, view.Nodes.GetAliasLimit())
	}
	reserve := fleet.NewReserve(view.Settings)
	for node := range view.Nodes.AllNodes() {
		use := seenSubnets[node.Subnet]
		if !node.Facts.IsFinal() && !node.Facts.HasAny(fleet.Unvetted) {
			result.vettedNodes = append(result.vettedNodes, node)
			if !use.hasVettedNode {
				use.hasVettedNode = true
				result.registeredVettedCount++
			}
		}
		if node.Facts.IsSelectable() && getTier(node, reserve) == tierVetted {
			result.vettedTargets = append(result.vettedTargets, node)
		}
		if !use.hasHealthyNode && node.Facts.IsHealthy() {
			use.hasHealthyNode = true
			result.addNode(node)
		}
		if !use.hasUploadTarget && node.Facts.IsSelectable() && !reserve.IsReached(node.Space) {
			use.hasUploadTarget = true
			result.uploadTargets = append(result.uploadTargets, node)
		}
		if seenSubnets != nil {
			seenSubnets[node.Subnet] = use
		}
	}
	result.unitsPerPiece = max(result.nodeCount, unitsPerNode)
	return result
}

func (topology *topology) addNode(node *fleet.Node) {
	for len(topology.nodeCounts) <= int(node.Region) {
		topology.nodeCounts = append(topology.nodeCounts, 0)
		topology.unownedCounts = append(topology.unownedCounts, 0)
	}
	topology.nodeCount++
	topology.healthyNodes = append(topology.healthyNodes, node)
	topology.nodeCounts[node.Region]++
	if node.Owner == fleet.NoOwner {
		topology.unownedCounts[node.Region]++
	} else {
		topology.ownedNodes = append(topology.ownedNodes, node)
	}
	if !node.Facts.HasAny(fleet.Unvetted) {
		topology.vettedCount++
	}
}

// getRegionWeight returns the number to which the region's share of a segment is proportional.
func (topology *topology) getRegionWeight(region fleet.RegionID) float64 {
	if int(region) >= len(topology.nodeCounts) {
		return 1
	}
	return float64(max(topology.nodeCounts[region], 1))
}

func (topology *topology) countUsableRegions() (regionCount int) {
	for _, nodeCount := range topology.nodeCounts {
		if nodeCount*unitsPerNode >= minUsableRegionPieces*topology.unitsPerPiece {
			regionCount++
		}
	}
	return regionCount
}

func (topology *topology) countRegions() (regionCount int) {
	for _, nodeCount := range topology.nodeCounts {
		if nodeCount > 0 {
			regionCount++
		}
	}
	return regionCount
}

// canSurviveRegion reports whether the fleet has enough regions, and the nodes of an upload outside the largest.
func (topology *topology) canSurviveRegion() bool {
	outsideCount := topology.nodeCount - slices.Max(topology.nodeCounts)
	return topology.countRegions() >= minRegionCountForSurvival && outsideCount >= ids.MinimumCommitPieces
}

// canSurviveUnvetted reports whether the fleet has enough vetted nodes, and the nodes of an upload among them. An
// outage of a few must not end the rule, because no repair adds vetted pieces to a segment that has no free slot.
func (topology *topology) canSurviveUnvetted() bool {
	return topology.registeredVettedCount >= ids.TotalPieces && topology.vettedCount >= ids.MinimumCommitPieces
}

// hasDominantRegion reports whether the other regions are too small to let every segment survive the largest within
// maxLoadFactor.
func (topology *topology) hasDominantRegion(regionCap int) bool {
	return topology.countUsableRegions() < minRegionCountForSurvival ||
		topology.countPiecesWithoutLargest(1, regionCap) < ids.MinimumCommitPieces
}

// displacesVettedNodes reports whether the fleet has enough vetted nodes, but ownerCap lets them hold too few pieces.
// As excess slots, those pieces would leave a segment too few others to reach the settled health.
func (topology *topology) displacesVettedNodes(ownerCap int) bool {
	rules := Rules{RegionCap: ids.TotalPieces, OwnerCap: ownerCap}
	isDisplaced := func(nodes []*fleet.Node) bool {
		return len(nodes) >= ids.MinimumCommitPieces && !hasRoomForUpload(nodes, rules)
	}
	// Without room on other nodes, a higher cap would give whole segments to the last owner with free space.
	areTargetsDisplaced := isDisplaced(topology.vettedTargets) && hasRoomForUpload(topology.uploadTargets, rules)
	return len(topology.vettedNodes) >= ids.TotalPieces && (isDisplaced(topology.vettedNodes) || areTargetsDisplaced)
}

func hasRoomForUpload(nodes []*fleet.Node, rules Rules) bool {
	occupancy := rules.NewOccupancy()
	for _, node := range nodes {
		if occupancy.CheckRoom(node) == nil {
			occupancy.AddHolder(node)
		}
		if occupancy.healthyCount == ids.MinimumCommitPieces {
			return true
		}
	}
	return false
}

// getUnits returns the part of a segment that nodeCount nodes of one region can hold.
func (topology *topology) getUnits(nodeCount, regionCap int) int {
	return min(nodeCount*unitsPerNode, regionCap*topology.unitsPerPiece)
}

func (topology *topology) sumUnits(nodeCounts []int, regionCap int) (units int) {
	for _, nodeCount := range nodeCounts {
		units += topology.getUnits(nodeCount, regionCap)
	}
	return units
}

func (topology *topology) convertToPieces(units int) int {
	return min(units/topology.unitsPerPiece, ids.TotalPieces)
}

// countPieces returns the health that segments can reach under regionCap.
func (topology *topology) countPieces(regionCap int) int {
	return topology.convertToPieces(topology.sumUnits(topology.nodeCounts, regionCap))
}

// countPiecesWithoutLargest is countPieces without the lostCount largest regions.
func (topology *topology) countPiecesWithoutLargest(lostCount, regionCap int) int {
	ascending := slices.Sorted(slices.Values(topology.nodeCounts))
	remaining := ascending[:max(len(ascending)-lostCount, 0)]
	return topology.convertToPieces(topology.sumUnits(remaining, regionCap))
}

// countPiecesWithOwnerCap returns a health that segments can reach under both caps. It assigns
// the pieces greedily, so a higher one may exist. With an ownerCap of ids.TotalPieces, it equals
// countPieces.
func (topology *topology) countPiecesWithOwnerCap(regionCap, ownerCap int) int {
	totalUnits := topology.sumUnits(topology.unownedCounts, regionCap)
	regionUnits := make([]int, len(topology.unownedCounts))
	for region, nodeCount := range topology.unownedCounts {
		regionUnits[region] = topology.getUnits(nodeCount, regionCap)
	}
	ownerUnits := map[fleet.OwnerID]int{}
	for _, node := range topology.ownedNodes {
		if topology.convertToPieces(totalUnits) == ids.TotalPieces {
			break
		}
		regionRoom := regionCap*topology.unitsPerPiece - regionUnits[node.Region]
		ownerRoom := ownerCap*topology.unitsPerPiece - ownerUnits[node.Owner]
		units := min(unitsPerNode, regionRoom, ownerRoom)
		regionUnits[node.Region] += units
		ownerUnits[node.Owner] += units
		totalUnits += units
	}
	return topology.convertToPieces(totalUnits)
}
