// Package fleettest builds fleet views for tests of placement and ranking.
package fleettest

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// NewView returns vetted, healthy nodes in distinct subnets, with default settings. The aliases
// from 1 are dealt in turn to the regions from 0, until each has its size.
func NewView(regionSizes ...int) fleet.View {
	var nodes []fleet.Node
	for round := range slices.Max(regionSizes) {
		for region, size := range regionSizes {
			if round >= size {
				continue
			}
			alias := ids.NodeAlias(len(nodes) + 1)
			node := fleet.Node{Alias: alias, Region: fleet.RegionID(region), Subnet: fleet.SubnetID(alias)}
			nodes = append(nodes, node)
		}
	}
	return fleet.View{Nodes: new(fleet.Table).WithChanges(1, nodes)}
}

// NewEvenView is NewView for regionCount regions of regionSize nodes.
func NewEvenView(regionCount, regionSize int) fleet.View {
	return NewView(slices.Repeat([]int{regionSize}, regionCount)...)
}

// ModifyNodes returns the next epoch of view, with modify applied to a copy of each node.
func ModifyNodes(view fleet.View, modify func(node *fleet.Node)) fleet.View {
	var nodes []fleet.Node
	for node := range view.Nodes.AllNodes() {
		modified := *node
		modify(&modified)
		nodes = append(nodes, modified)
	}
	view.Nodes = view.Nodes.WithChanges(view.Nodes.GetEpoch()+1, nodes)
	return view
}

// SetFacts returns the next epoch of view, in which the aliases from first to last have facts.
func SetFacts(view fleet.View, first, last ids.NodeAlias, facts fleet.Facts) fleet.View {
	return ModifyNodes(view, func(node *fleet.Node) {
		if node.Alias >= first && node.Alias <= last {
			node.Facts = facts
		}
	})
}
