package control

import (
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// updateSubnets follows a change of the addresses of changed. A node whose source and serving subnets differ gets the ID
// of the one with more nodes. So neither proxies for its heartbeats nor relays for its pieces let one machine pass for
// many subnets, and a shared relay or VPN exit does not merge the other nodes in the subnets of its users.
func (change *Change) updateSubnets(changed ...*controlpb.NodeRecord) {
	hasServingSubnet := func(node *controlpb.NodeRecord) bool {
		_, found := getServingSubnet(node)
		return found
	}
	if change.FeatureVersion < feature.Version3 || !slices.ContainsFunc(changed, hasServingSubnet) {
		return
	}
	graph := change.state.subnets
	if change.FeatureVersion >= feature.Version4 {
		graph.ignoreRoots()
	}
	for _, alias := range graph.takeUncheckedAliases() {
		node := change.state.nodes.get(alias)
		if subnet := graph.getSubnetID(node); node.Subnet != subnet {
			node = proto.CloneOf(node)
			node.Subnet = subnet
			change.putNode(node)
		}
	}
}

// NewSubnetResolver returns the function that gives each of nodes its subnet ID at feature.Latest.
func NewSubnetResolver(nodes []*controlpb.NodeRecord) func(*controlpb.NodeRecord) uint64 {
	graph := newSubnetGraph(nodes)
	graph.ignoreRoots()
	return graph.getSubnetID
}

// updateSubnetsAfterVerdicts follows the nodes that the entry has made final or reinstated.
func (change *Change) updateSubnetsAfterVerdicts() {
	var changed []*controlpb.NodeRecord
	for alias, factsBefore := range change.factsBefore {
		if node := change.GetNode(alias); fleet.Facts(node.Facts).IsFinal() != factsBefore.IsFinal() {
			changed = append(changed, node)
		}
	}
	change.updateSubnets(changed...) // Its effect does not depend on their order.
}

// getNodeSubnets returns the source subnet twice for a node that does not connect two subnets.
func getNodeSubnets(node *controlpb.NodeRecord) (source, connected fleet.SubnetID) {
	source = getSourceSubnet(node)
	if serving, found := getServingSubnet(node); found && !fleet.Facts(node.Facts).IsFinal() {
		return source, serving
	}
	return source, source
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
