package placement

import (
	"github.com/nimbara/nimbara/internal/base/multiset"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// SubnetSet is the part of a Layout that decides Layout.HasRoom. It counts no regions or owners, and does not allocate.
type SubnetSet struct {
	nodes         *fleet.Table
	hasSubnetRule bool
	subnets       multiset.Multiset
}

// Reset leaves only those of aliases that name a healthy node. There are at most ids.TotalPieces.
func (set *SubnetSet) Reset(goals *Goals, nodes *fleet.Table, aliases []ids.NodeAlias) {
	*set = SubnetSet{nodes: nodes, hasSubnetRule: goals.DistinctSubnets}
	// This loop is separate, so that the processor overlaps its cache misses.
	var keys [ids.TotalPieces]uint64
	var facts [ids.TotalPieces]fleet.Facts
	for index, alias := range aliases {
		keys[index] = set.getKey(alias)
		facts[index] = nodes.GetFacts(alias)
	}
	for index := range aliases {
		if facts[index].IsHealthy() {
			set.subnets.Add(keys[index])
		}
	}
}

// TryAddHolder adds the node alias unless it or its subnet holds a piece, and reports whether it did.
func (set *SubnetSet) TryAddHolder(alias ids.NodeAlias) (isAdded bool) {
	return set.subnets.Add(set.getKey(alias)) == 0
}

func (set *SubnetSet) getKey(alias ids.NodeAlias) uint64 {
	return getSubnetKey(alias, set.nodes.GetSubnet(alias), set.hasSubnetRule)
}
