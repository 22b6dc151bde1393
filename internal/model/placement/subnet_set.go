package placement

import (
	"github.com/nimbara/nimbara/internal/base/multiset"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// SubnetSet is the part of a Layout that decides Layout.HasRoom. It counts no regions or owners, and does not allocate.
type SubnetSet struct {
	hasSubnetRule bool
	subnets       multiset.Multiset
}

// Reset leaves only those of aliases that name a healthy node.
func (set *SubnetSet) Reset(goals *Goals, nodes *fleet.Table, aliases []ids.NodeAlias) {
	*set = SubnetSet{hasSubnetRule: goals.DistinctSubnets}
	visitHealthyNodes(nodes, aliases, func(node *fleet.Node) { set.TryAddHolder(node) })
}

// TryAddHolder adds node unless it or its subnet holds a piece, and reports whether it did.
func (set *SubnetSet) TryAddHolder(node *fleet.Node) (isAdded bool) {
	return set.subnets.Add(getSubnetKey(node, set.hasSubnetRule)) == 0
}
