package control

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// subnetGraph has an edge between the source and the serving subnet of each node that connects two. It is derived from
// the node records, and is accessed only by Load and Apply.
//
// A node belongs to the one of its subnets that has more nodes. Below feature.Version4 it belongs to the root of its
// connected component, which is the component's lowest subnet.
//
// Invariant: a record's Subnet is the result of getSubnetID, unless its alias is in
// uncheckedAliases or its component has a subnet of splitSubnets.
type subnetGraph struct {
	// vertices has only the subnets with a node or an edge.
	vertices map[fleet.SubnetID]*subnetVertex
	// splitSubnets has the ends of the removed edges. The roots of their components may be outdated.
	splitSubnets     map[fleet.SubnetID]bool
	uncheckedAliases map[uint32]bool
	// ignoresRoots is set from the first update of feature.Version4 on. The roots are then outdated.
	ignoresRoots bool
}

type subnetVertex struct {
	root fleet.SubnetID
	// aliases has the nodes with this source subnet.
	aliases map[uint32]bool
	// connectedAliases has the other nodes that serve in this subnet.
	connectedAliases map[uint32]bool
	// edgeCounts has the number of connecting nodes for each adjacent subnet.
	edgeCounts map[fleet.SubnetID]int
}

// getMagnitude returns the bit length of the subnet's number of nodes. Comparing only that keeps the subnets of a growing
// fleet stable, and the cost of a join constant on average.
func (vertex *subnetVertex) getMagnitude() int {
	return bits.Len(uint(len(vertex.aliases) + len(vertex.connectedAliases)))
}

func newSubnetGraph(nodes []*controlpb.NodeRecord) *subnetGraph {
	graph := &subnetGraph{
		vertices:         map[fleet.SubnetID]*subnetVertex{},
		splitSubnets:     map[fleet.SubnetID]bool{},
		uncheckedAliases: map[uint32]bool{},
	}
	for _, node := range nodes {
		source, connected := getNodeSubnets(node)
		graph.addNode(node.Alias, source, connected)
		graph.splitSubnets[source] = true
	}
	graph.recomputeSplitComponents()
	return graph
}

// replaceNode follows the put of node. previous is nil for a new alias.
func (graph *subnetGraph) replaceNode(previous, node *controlpb.NodeRecord) {
	source, connected := getNodeSubnets(node)
	previousSource, previousConnected := source, connected
	if previous != nil {
		if previous.Subnet != node.Subnet {
			graph.uncheckedAliases[node.Alias] = true
		}
		previousSource, previousConnected = getNodeSubnets(previous)
		if previousSource == source && previousConnected == connected {
			return
		}
	}
	subnets := [...]fleet.SubnetID{source, connected, previousSource, previousConnected}
	var magnitudes [len(subnets)]int
	for index, subnet := range subnets {
		magnitudes[index] = graph.ensureVertex(subnet).getMagnitude()
	}
	if previous != nil {
		graph.removeNode(node.Alias, previousSource, previousConnected)
	}
	graph.addNode(node.Alias, source, connected)
	if graph.ignoresRoots {
		for index, subnet := range subnets {
			if vertex := graph.vertices[subnet]; vertex != nil && vertex.getMagnitude() != magnitudes[index] {
				maps.Copy(graph.uncheckedAliases, vertex.aliases)
				maps.Copy(graph.uncheckedAliases, vertex.connectedAliases)
			}
		}
		return
	}
	root := min(graph.vertices[source].root, graph.vertices[connected].root)
	hasHigherRoot := func(subnet fleet.SubnetID) bool { return graph.vertices[subnet].root > root }
	graph.setRoot(graph.listReachable(hasHigherRoot, source, connected), root)
}

func (graph *subnetGraph) addNode(alias uint32, source, connected fleet.SubnetID) {
	graph.uncheckedAliases[alias] = true
	graph.ensureVertex(source).aliases[alias] = true
	if source != connected {
		graph.ensureVertex(source).edgeCounts[connected]++
		graph.ensureVertex(connected).edgeCounts[source]++
		graph.vertices[connected].connectedAliases[alias] = true
	}
}

func (graph *subnetGraph) ensureVertex(subnet fleet.SubnetID) *subnetVertex {
	if graph.vertices[subnet] == nil {
		graph.vertices[subnet] = &subnetVertex{
			root: subnet, aliases: map[uint32]bool{}, connectedAliases: map[uint32]bool{}, edgeCounts: map[fleet.SubnetID]int{},
		}
	}
	return graph.vertices[subnet]
}

func (graph *subnetGraph) removeNode(alias uint32, source, connected fleet.SubnetID) {
	delete(graph.vertices[source].aliases, alias)
	if source != connected {
		delete(graph.vertices[connected].connectedAliases, alias)
		graph.decrementEdge(source, connected)
		graph.decrementEdge(connected, source)
		graph.removeUnusedVertex(connected)
	}
	graph.removeUnusedVertex(source)
}

func (graph *subnetGraph) decrementEdge(subnet, adjacent fleet.SubnetID) {
	edgeCounts := graph.vertices[subnet].edgeCounts
	edgeCounts[adjacent]--
	if edgeCounts[adjacent] == 0 {
		delete(edgeCounts, adjacent)
		if !graph.ignoresRoots {
			graph.splitSubnets[subnet] = true
		}
	}
}

func (graph *subnetGraph) removeUnusedVertex(subnet fleet.SubnetID) {
	if vertex := graph.vertices[subnet]; len(vertex.aliases)+len(vertex.edgeCounts) == 0 {
		delete(graph.vertices, subnet)
		delete(graph.splitSubnets, subnet)
	}
}

// listReachable returns the subnets that a path of included subnets connects to one of pending.
func (graph *subnetGraph) listReachable(
	isIncluded func(fleet.SubnetID) bool, pending ...fleet.SubnetID,
) (reachable []fleet.SubnetID) {
	isVisited := map[fleet.SubnetID]bool{}
	for index := 0; index < len(pending); index++ {
		if subnet := pending[index]; !isVisited[subnet] && isIncluded(subnet) {
			isVisited[subnet] = true
			reachable = append(reachable, subnet)
			pending = slices.AppendSeq(pending, maps.Keys(graph.vertices[subnet].edgeCounts))
		}
	}
	return reachable
}

func (graph *subnetGraph) setRoot(subnets []fleet.SubnetID, root fleet.SubnetID) {
	for _, subnet := range subnets {
		if vertex := graph.vertices[subnet]; vertex.root != root {
			vertex.root = root
			maps.Copy(graph.uncheckedAliases, vertex.aliases)
		}
	}
}

// recomputeSplitComponents visits each component once, however many of its edges were removed.
func (graph *subnetGraph) recomputeSplitComponents() {
	for start := range graph.splitSubnets {
		component := graph.listReachable(func(fleet.SubnetID) bool { return true }, start)
		graph.setRoot(component, slices.Min(component))
		for _, subnet := range component {
			delete(graph.splitSubnets, subnet)
		}
	}
	// Iterating over an emptied map takes time in proportion to its former size.
	graph.splitSubnets = map[fleet.SubnetID]bool{}
}

// ignoreRoots changes to the rule of feature.Version4.
func (graph *subnetGraph) ignoreRoots() {
	if graph.ignoresRoots {
		return
	}
	graph.ignoresRoots = true
	clear(graph.splitSubnets)
	for _, vertex := range graph.vertices {
		maps.Copy(graph.uncheckedAliases, vertex.aliases)
	}
}

// takeUncheckedAliases returns, in ascending order, a superset of the aliases whose Subnet differs
// from getSubnetID. The caller must correct their records.
func (graph *subnetGraph) takeUncheckedAliases() []uint32 {
	graph.recomputeSplitComponents()
	aliases := slices.Sorted(maps.Keys(graph.uncheckedAliases))
	graph.uncheckedAliases = map[uint32]bool{}
	return aliases
}

// getSubnetID requires a node of the graph, and splitSubnets to be empty.
func (graph *subnetGraph) getSubnetID(node *controlpb.NodeRecord) uint64 {
	source, connected := getNodeSubnets(node)
	switch {
	case !graph.ignoresRoots:
		return uint64(graph.vertices[source].root)
	case graph.vertices[connected].getMagnitude() > graph.vertices[source].getMagnitude():
		return uint64(connected)
	default:
		return uint64(source)
	}
}
