package placement

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// unownedIndex is the owner index of the nodes without an owner.
const unownedIndex = 0

// nodeClasses is a set of statements about a node that has not left permanently.
type nodeClasses uint8

const (
	classMember nodeClasses = 1 << iota
	classHealthy
	classVetted
	// classWithSpace is neither full nor limited to its repair reserve.
	classWithSpace
	classUploadTarget
)

// NodeDomains is a node with dense indexes of its subnet and its owner.
type NodeDomains struct {
	Alias ids.NodeAlias
	// SubnetIndex is unique if the subnet rule is off. OwnerIndex is 0 for a node without an owner.
	SubnetIndex, OwnerIndex int32
	region                  fleet.RegionID
	classes                 nodeClasses
}

// Domains numbers the subnets and the owners of a view, so that no later pass over its nodes needs a hash table. It is
// immutable.
type Domains struct {
	// Nodes is in alias order, and omits those that have left permanently.
	Nodes []NodeDomains
	// Each index is below its count.
	SubnetCount, OwnerCount int
	regionCount             int
}

// NewDomains visits every node of view.
func NewDomains(view fleet.View) *Domains {
	domains := &Domains{Nodes: make([]NodeDomains, 0, view.Nodes.GetAliasLimit()), regionCount: 1}
	var subnetIndexes map[fleet.SubnetID]int32
	if settings.PlacementDistinctSubnets.Get(view.Settings) {
		subnetIndexes = make(map[fleet.SubnetID]int32, view.Nodes.GetAliasLimit())
	}
	ownerIndexes := map[fleet.OwnerID]int32{fleet.NoOwner: unownedIndex}
	reserve := fleet.NewReserve(view.Settings)
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsFinal() {
			continue
		}
		entry := NodeDomains{
			Alias: node.Alias, SubnetIndex: int32(len(domains.Nodes)), OwnerIndex: internKey(ownerIndexes, node.Owner),
			region: node.Region, classes: classifyNode(node, reserve),
		}
		if subnetIndexes != nil {
			entry.SubnetIndex = internKey(subnetIndexes, node.Subnet)
		}
		domains.Nodes = append(domains.Nodes, entry)
		domains.SubnetCount = max(domains.SubnetCount, int(entry.SubnetIndex)+1)
		domains.regionCount = max(domains.regionCount, int(node.Region)+1)
	}
	domains.OwnerCount = len(ownerIndexes)
	return domains
}

func internKey[Key comparable](indexes map[Key]int32, key Key) int32 {
	index, found := indexes[key]
	if !found {
		index = int32(len(indexes))
		indexes[key] = index
	}
	return index
}

func classifyNode(node *fleet.Node, reserve fleet.Reserve) (classes nodeClasses) {
	if isMember(node.Facts) {
		classes |= classMember
	}
	if node.Facts.IsHealthy() {
		classes |= classHealthy
	}
	if !node.Facts.HasAny(fleet.Unvetted) {
		classes |= classVetted
	}
	if !node.Facts.HasAny(fleet.Full) && !reserve.IsReached(node.Space) {
		classes |= classWithSpace
		if node.Facts.IsSelectable() {
			classes |= classUploadTarget
		}
	}
	return classes
}
