package control

import (
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/controlpb"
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

// computeAllSubnets is the reference for subnetGraph.
func computeAllSubnets(nodes []*pb.NodeRecord, featureVersion uint32) (subnets []uint64) {
	if featureVersion < feature.Version4 {
		return computeComponents(nodes)
	}
	nodeCounts := map[fleet.SubnetID]uint{}
	for _, node := range nodes {
		source, connected := getNodeSubnets(node)
		nodeCounts[source]++
		if connected != source {
			nodeCounts[connected]++
		}
	}
	for _, node := range nodes {
		subnet, connected := getNodeSubnets(node)
		if bits.Len(nodeCounts[connected]) > bits.Len(nodeCounts[subnet]) {
			subnet = connected
		}
		subnets = append(subnets, uint64(subnet))
	}
	return subnets
}

// computeComponents is the code with which release v0.3.0 applied its entries.
func computeComponents(nodes []*pb.NodeRecord) (subnets []uint64) {
	forest := subnetForest{}
	for _, node := range nodes {
		if servingSubnet, found := getServingSubnet(node); found && !fleet.Facts(node.Facts).IsFinal() {
			forest.mergeSets(getSourceSubnet(node), servingSubnet)
		}
	}
	for _, node := range nodes {
		subnets = append(subnets, uint64(forest.findRoot(getSourceSubnet(node))))
	}
	return subnets
}

func putRandomNode(change *Change, random *rand.Rand, subnetCount int) {
	drawIP := func() string { return fmt.Sprintf("10.0.%d.1", random.IntN(subnetCount)) }
	alias := 1 + random.Uint32N(16)
	node := proto.CloneOf(change.GetNode(ids.NodeAlias(alias)))
	if node == nil {
		node = &pb.NodeRecord{Alias: alias, Id: make([]byte, len(ids.NodeID{})), ObservedIp: drawIP()}
		node.Id[0] = byte(alias)
	}
	switch random.IntN(6) {
	case 0:
		node.Facts ^= uint32(fleet.Disqualified)
	case 1:
		node.Address = "node.test:1"
	case 2:
		node.Subnet = uint64(getSourceSubnet(node))
	case 3:
		node.ObservedIp = drawIP()
	default:
		node.Address = drawIP() + ":1"
	}
	change.putNode(node)
}

// Entries of earlier feature versions put nodes without an update, so several puts and a restart
// may precede one.
func TestIncrementalSubnetsEqualTheFullComputation(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		subnetCount := 2 + random.IntN(30)
		store, state := kv.NewMemory(), NewState()
		featureVersion := feature.Version3
		newChange := func() *Change {
			change, err := state.newChange(store, replication.Entry{FeatureVersion: featureVersion})
			if err != nil {
				t.Fatal(err)
			}
			return change
		}
		for step := range 200 {
			if uint64(step) == seed {
				featureVersion = feature.Version4
			}
			if step == 0 || random.IntN(40) == 0 {
				if err := state.Load(store); err != nil {
					t.Fatal(err)
				}
			}
			putRandomNode(newChange(), random, subnetCount)
			if random.IntN(3) > 0 {
				continue
			}
			before, change := state.ListNodes(), newChange()
			change.updateSubnets(&pb.NodeRecord{Address: "10.0.0.1:1"})
			for index, expected := range computeAllSubnets(before, featureVersion) {
				alias := ids.NodeAlias(before[index].Alias)
				_, wasPut := change.factsBefore[alias]
				actual := state.GetNode(alias).Subnet
				if actual != expected || wasPut != (before[index].Subnet != expected) {
					t.Fatalf("seed %d, step %d: subnet of alias %d changed from %x to %x (put: %t), expected %x",
						seed, step, alias, before[index].Subnet, actual, wasPut, expected)
				}
			}
		}
	}
}

// A tenth of the nodes connect through one of 10 VPN exits. Some have neighbors that use none.
func TestSharedExitsDoNotMergeTheNeighborsOfTheirUsers(t *testing.T) {
	const nodeCount, exitCount = 20_000, 10
	random := rand.New(rand.NewPCG(1, 0))
	var nodes []*pb.NodeRecord
	for index := range nodeCount {
		subnet := random.IntN(3 * nodeCount / 2)
		node := &pb.NodeRecord{Alias: uint32(index + 1), ObservedIp: fmt.Sprintf("10.%d.%d.1", subnet>>8, subnet&255)}
		node.Address = node.ObservedIp + ":1"
		if index%10 == 0 {
			node.ObservedIp = fmt.Sprintf("192.0.%d.1", random.IntN(exitCount))
		}
		nodes = append(nodes, node)
	}
	countLargestSubnet := func(subnets []uint64) int {
		sizes := map[uint64]int{}
		for _, subnet := range subnets {
			sizes[subnet]++
		}
		return slices.Max(slices.Collect(maps.Values(sizes)))
	}
	var subnets []uint64
	getSubnetID := NewSubnetResolver(nodes)
	for _, node := range nodes {
		subnets = append(subnets, getSubnetID(node))
	}
	const maxExitSize = nodeCount / 10 / exitCount * 5 / 4
	if size := countLargestSubnet(subnets); size > maxExitSize {
		t.Errorf("the largest subnet has %d nodes, expected at most the %d of one exit", size, maxExitSize)
	}
	t.Logf("the largest subnet has %d nodes, and had %d below feature version 4",
		countLargestSubnet(subnets), countLargestSubnet(computeComponents(nodes)))
}

// BenchmarkJoins measures a fleet whose nodes each have their own subnet, and one that connects
// through a single proxy and so forms one component.
func BenchmarkJoins(b *testing.B) {
	const nodeCount = 20_000
	for _, hasProxy := range []bool{false, true} {
		b.Run(fmt.Sprint("proxy=", hasProxy), func(b *testing.B) {
			for b.Loop() {
				fixture := newFixture(b, 0)
				for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(nodeCount) {
					join := newJoin(number+1, testDigest)
					join.Address = join.ObservedIp + ":1"
					if hasProxy {
						join.ObservedIp = "192.0.2.1"
					}
					fixture.expectResult(nil, join)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*nodeCount), "µs/join")
		})
	}
}
