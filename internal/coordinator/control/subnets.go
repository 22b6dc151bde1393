package control

import (
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// subnetForest is a union-find structure that maps a subnet to its parent. The root of a set is
// its lowest subnet, whatever the order of the merges.
type subnetForest map[fleet.SubnetID]fleet.SubnetID

func (parents subnetForest) findRoot(subnet fleet.SubnetID) fleet.SubnetID {
	parent, found := parents[subnet]
	if !found {
		return subnet
	}
	root := parents.findRoot(parent)
	parents[subnet] = root
	return root
}

func (parents subnetForest) mergeSets(left, right fleet.SubnetID) {
	left = parents.findRoot(left)
	right = parents.findRoot(right)
	if left != right {
		parents[max(left, right)] = min(left, right)
	}
}

// updateSubnets follows a change of the addresses of changed. Nodes that share a subnet by their source
// or serving addresses, directly or through other nodes, get one subnet ID. So neither proxies for its
// heartbeats nor relays for its pieces let one machine pass for many subnets.
func (change *Change) updateSubnets(changed ...*controlpb.NodeRecord) {
	hasServingSubnet := func(node *controlpb.NodeRecord) bool {
		_, found := getServingSubnet(node)
		return found
	}
	if change.FeatureVersion < feature.Version3 || !slices.ContainsFunc(changed, hasServingSubnet) {
		return
	}
	getSubnetID := NewSubnetResolver(change.state.nodes.listMatching(connectsTwoSubnets))
	isOutdated := func(node *controlpb.NodeRecord) bool { return node.Subnet != getSubnetID(node) }
	for _, node := range change.state.nodes.listMatching(isOutdated) {
		node = proto.CloneOf(node)
		node.Subnet = getSubnetID(node)
		change.putNode(node)
	}
}

// NewSubnetResolver returns the function that gives a record its subnet ID in a fleet of nodes.
func NewSubnetResolver(nodes []*controlpb.NodeRecord) func(*controlpb.NodeRecord) uint64 {
	forest := subnetForest{}
	for _, node := range nodes {
		if connectsTwoSubnets(node) {
			servingSubnet, _ := getServingSubnet(node)
			forest.mergeSets(getSourceSubnet(node), servingSubnet)
		}
	}
	return func(node *controlpb.NodeRecord) uint64 { return uint64(forest.findRoot(getSourceSubnet(node))) }
}

// updateSubnetsAfterVerdicts follows the nodes that the entry has made final or reinstated. It runs once per entry,
// because updateSubnets visits every node.
func (change *Change) updateSubnetsAfterVerdicts() {
	var changed []*controlpb.NodeRecord
	for alias, factsBefore := range change.factsBefore {
		if node := change.GetNode(alias); fleet.Facts(node.Facts).IsFinal() != factsBefore.IsFinal() {
			changed = append(changed, node)
		}
	}
	change.updateSubnets(changed...) // Its effect does not depend on their order.
}

func connectsTwoSubnets(node *controlpb.NodeRecord) bool {
	servingSubnet, found := getServingSubnet(node)
	return found && servingSubnet != getSourceSubnet(node) && !fleet.Facts(node.Facts).IsFinal()
}

func getSourceSubnet(node *controlpb.NodeRecord) fleet.SubnetID {
	return fleet.GetSubnet(netip.MustParseAddr(node.ObservedIp)) // Validated by locateNode.
}

// getServingSubnet finds none in a record of feature.Version1 that has a host name.
func getServingSubnet(node *controlpb.NodeRecord) (subnet fleet.SubnetID, found bool) {
	address, err := netip.ParseAddrPort(node.Address)
	if err != nil {
		return 0, false
	}
	return fleet.GetSubnet(address.Addr()), true
}
