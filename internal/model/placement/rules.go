// Package placement selects the nodes that receive a segment's pieces, and
// defines the diversity rules that the shard state machine enforces. It performs
// no I/O and takes randomness as a parameter.
package placement

import (
	"errors"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// The errors of Occupancy.CheckRoom.
var (
	ErrAlreadyHolder  = errors.New("node already holds a slot of the segment")
	ErrSubnetOccupied = errors.New("node's subnet already holds a healthy piece of the segment")
	ErrRegionFull     = errors.New("node's region has reached the region cap for the segment")
)

// Rules are the diversity limits at one fleet epoch.
type Rules struct {
	// RegionCap is the largest number of healthy slots in one region.
	RegionCap int
	// DistinctSubnets limits each subnet to one healthy slot.
	DistinctSubnets bool
}

// NewRules derives the rules from view. It is deterministic and visits every
// node, so callers keep the result until the view changes.
//
// A region is usable if it has a selectable node. When the usable regions cannot
// hold ids.TotalPieces under the configured cap, the cap becomes an even split. If
// small regions then keep a segment below repair.threshold, the cap rises further,
// by no more than is needed to reach the threshold.
func NewRules(view fleet.View) Rules {
	var nodeCounts []int
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsSelectable() {
			for len(nodeCounts) <= int(node.Region) {
				nodeCounts = append(nodeCounts, 0)
			}
			nodeCounts[node.Region]++
		}
	}
	nodeCounts = slices.DeleteFunc(nodeCounts, func(nodeCount int) bool { return nodeCount == 0 })
	countPieces := func(regionCap int) (pieceCount int) {
		for _, nodeCount := range nodeCounts {
			pieceCount += min(nodeCount, regionCap)
		}
		return pieceCount
	}
	regionCount := max(len(nodeCounts), 1)
	regionCap := max(settings.PlacementRegionCap.Get(view.Settings), (ids.TotalPieces+regionCount-1)/regionCount)
	for countPieces(regionCap) < min(settings.RepairThreshold.Get(view.Settings), countPieces(ids.TotalPieces)) {
		regionCap++
	}
	return Rules{RegionCap: regionCap, DistinctSubnets: settings.PlacementDistinctSubnets.Get(view.Settings)}
}

// Occupancy records the nodes, subnets and regions that one segment uses. It does
// not allocate for the slots of one segment.
type Occupancy struct {
	rules   Rules
	nodes   keySet
	subnets keySet
	regions keySet
}

// NewOccupancy returns the occupancy of a segment with only empty slots.
func (rules Rules) NewOccupancy() Occupancy { return Occupancy{rules: rules} }

// AddSlot records a slot that names alias. Only a healthy slot, which is not lost
// and whose holder is healthy in nodes, counts toward its subnet and region. An
// empty slot (alias 0) is ignored.
func (occupancy *Occupancy) AddSlot(nodes *fleet.Table, alias ids.NodeAlias, isLost bool) {
	if node := nodes.GetNode(alias); node != nil && !isLost && node.Facts.IsHealthy() {
		occupancy.AddHolder(node)
	} else if alias != 0 {
		occupancy.nodes.add(uint64(alias))
	}
}

// AddHolder records a healthy slot on node, whether or not there was room for it.
func (occupancy *Occupancy) AddHolder(node *fleet.Node) { occupancy.addLocation(getLocation(node)) }

// CheckRoom returns nil if node may receive another slot, and otherwise
// ErrAlreadyHolder, ErrSubnetOccupied or ErrRegionFull. It does not examine the
// node's facts. To let a holder replace its own slot, omit that slot from AddSlot.
func (occupancy *Occupancy) CheckRoom(node *fleet.Node) error {
	return occupancy.checkLocation(getLocation(node))
}

// location holds the fields of a node that the rules read.
type location struct {
	subnet fleet.SubnetID
	alias  ids.NodeAlias
	region fleet.RegionID
}

func getLocation(node *fleet.Node) location {
	return location{subnet: node.Subnet, alias: node.Alias, region: node.Region}
}

func (occupancy *Occupancy) addLocation(holder location) {
	occupancy.nodes.add(uint64(holder.alias))
	occupancy.regions.add(uint64(holder.region))
	if occupancy.rules.DistinctSubnets {
		occupancy.subnets.add(uint64(holder.subnet))
	}
}

func (occupancy *Occupancy) checkLocation(candidate location) error {
	switch {
	case occupancy.nodes.getCount(uint64(candidate.alias)) > 0:
		return ErrAlreadyHolder
	case occupancy.rules.DistinctSubnets && occupancy.subnets.getCount(uint64(candidate.subnet)) > 0:
		return ErrSubnetOccupied
	case occupancy.regions.getCount(uint64(candidate.region)) >= occupancy.rules.RegionCap:
		return ErrRegionFull
	default:
		return nil
	}
}
