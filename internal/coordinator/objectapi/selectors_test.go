package objectapi

import (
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
