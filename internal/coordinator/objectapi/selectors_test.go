package objectapi

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
)

type constantFleet struct{ view fleet.View }

func (source constantFleet) GetView() (fleet.View, <-chan struct{}) { return source.view, nil }

func TestUploadsSelectFromAPrefixOfTheRing(t *testing.T) {
	const seed, now = 12345, clustertime.Time(100 * subsetStepDuration)
	nodes := make([]fleet.Node, 5000)
	for index := range nodes {
		nodes[index] = fleet.Node{
			Alias:  ids.NodeAlias(index + 1),
			Region: fleet.RegionID(index % 7),
			Subnet: fleet.SubnetID(index),
		}
	}
	cache := newSelectorCache(constantFleet{fleet.View{Nodes: new(fleet.Table).WithChanges(1, nodes)}})
	ring := cache.listRing(seed, now)
	for _, connectionLimit := range []uint32{1, 700, 3000} {
		for _, node := range cache.getSelector(connectionLimit, seed, now).SelectNodes(placement.Request{Count: ids.TotalPieces}, placement.SharedRandom) {
			if index := slices.Index(ring, node); index < 0 || index >= int(max(connectionLimit, minSubsetSize)) {
				t.Fatalf("connection limit %d selected the node at index %d of the ring", connectionLimit, index)
			}
		}
	}
}

// measureHandshakes returns the mean number of holders that a download must dial.
func measureHandshakes(nodes []fleet.Node, connected []*fleet.Node, holderCount int, random *rand.Rand) float64 {
	const segmentCount = 2000
	isConnected := make([]bool, len(nodes)+1)
	for _, node := range connected {
		isConnected[node.Alias] = true
	}
	usedSums := make([]int64, len(nodes))
	var usedSum int64
	for index := range nodes {
		usedSum += nodes[index].Space.UsedBytes
		usedSums[index] = usedSum
	}
	handshakeCount := 0
	for range segmentCount {
		missingCount := ids.RequiredPieces
		for range holderCount {
			if index, _ := slices.BinarySearch(usedSums, 1+random.Int64N(usedSum)); isConnected[index+1] {
				missingCount--
			}
		}
		handshakeCount += max(missingCount, 0)
	}
	return float64(handshakeCount) / segmentCount
}

// A node's data grows with its age, which is exponential if nodes leave at a constant rate.
func TestGatewayWithFewConnectionsKeepsThoseThatDownloadsNeed(t *testing.T) {
	const nodeCount, connectionLimit, retainedCount, meanBytes = 50_000, 15_000, 13_500, 500e9
	random := rand.New(rand.NewPCG(1, 2))
	nodes := make([]fleet.Node, nodeCount)
	for index := range nodes {
		nodes[index] = fleet.Node{
			Alias: ids.NodeAlias(index + 1), Region: fleet.RegionID(index % 7), Subnet: fleet.SubnetID(index),
			Space: fleet.Space{FreeBytes: 1e12, UsedBytes: int64(random.ExpFloat64() * meanBytes)},
		}
		if nodes[index].Space.UsedBytes > 3*meanBytes {
			nodes[index].Facts = fleet.Full
		}
	}
	table := new(fleet.Table).WithChanges(1, nodes)
	cache := newSelectorCache(constantFleet{fleet.View{Nodes: table}})
	ring := cache.listRing(0, 0)
	connected := orderForConnections(ring, table, connectionLimit)[:retainedCount]

	nextStep := clustertime.Time(subsetStepDuration)
	for _, node := range cache.getSelector(connectionLimit, 0, nextStep).ListRing(0, 0) {
		if !slices.Contains(connected, node) {
			t.Fatalf("uploads may select node %d, which has no connection", node.Alias)
		}
	}
	actual := measureHandshakes(nodes, connected, ids.TotalPieces, random)
	if byRing := measureHandshakes(nodes, ring[:retainedCount], ids.TotalPieces, random); actual > 0.5 || byRing < 5 {
		t.Errorf("a download needs %.1f handshakes, and %.1f with the ring alone, expected at most 0.5 and over 5", actual, byRing)
	}
}
