package dataset

import (
	"testing"

	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

func readShard(t *testing.T, dumper *Dumper, shard ids.ShardID) kv.Reader {
	t.Helper()
	dump, err := dumper.OpenDump(shard.Group())
	if err != nil {
		t.Fatal(err)
	}
	defer dump.Close()
	store := kv.NewMemory()
	_, err = replication.ReadDump(dump, func(key, value []byte) error { store.Set(key, value); return nil })
	if err != nil {
		t.Fatalf("read the dump of shard %d: %v", shard, err)
	}
	return store
}

func TestDumpsHoldEveryObjectWithinThePlacementRules(t *testing.T) {
	data := Dataset{
		Shape: Shape{NodeCount: 200, SegmentCount: 3000, AccountCount: 70, MinHealth: 52}, ShardCount: 3,
		MasterKey: [32]byte{1}, StartTime: clustertime.Time(1e18),
	}
	dumper := NewDumper(data, nil)
	stores := []kv.Reader{readShard(t, dumper, 0), readShard(t, dumper, 1), readShard(t, dumper, 2)}
	var nodes []fleet.Node
	for nodeIndex := range data.NodeCount {
		nodes = append(nodes, fleet.Node{
			Alias: ids.NodeAlias(nodeIndex + 1), Region: fleet.RegionID(data.GetRegion(nodeIndex)),
			Subnet: fleet.SubnetID(ids.NodeAlias(nodeIndex + 1)),
		})
		if nodes[nodeIndex].Region == 0 {
			nodes[nodeIndex].Facts = fleet.Offline
		}
	}
	table := new(fleet.Table).WithChanges(1, nodes)
	threshold := settings.RepairThreshold.Get(settings.Values{})
	injuredCount := 0
	assessor := ranking.NewAssessor(fleet.View{Nodes: table})
	for objectIndex := range data.SegmentCount {
		shard := data.LocateObject(objectIndex)
		bucket, key := data.GetObjectName(objectIndex)
		object, err := metadata.ReadVersion(stores[shard], bucket, key, "")
		if err != nil {
			t.Fatalf("read object %d: %v", objectIndex, err)
		}
		view, _, err := object.FindSegment(0)
		expected := data.GetContent(shard, objectIndex)
		if err != nil || view.GetID() != expected.ID || view.GetRoot() != expected.Root {
			t.Fatalf("the segment of object %d differs from %s, or cannot be read: %v", objectIndex, expected.ID, err)
		}
		stored := view.ToSegment()
		var holders record.Holders
		stored.Slots.ReadHolders(&holders)
		layout := placement.Goals{}.NewLayout()
		for _, alias := range holders.GetAliases() {
			layout.AddHolder(table.GetNode(alias))
		}
		caps := placement.Caps{Region: settings.PlacementRegionCap.Get(settings.Values{}), Owner: ids.TotalPieces}
		if health := layout.GetHealth(caps); health != len(holders.GetAliases()) {
			t.Fatalf("object %d has a health of %d, expected its %d holders", objectIndex, health, len(holders.GetAliases()))
		}
		if assessor.CountSlots(stored).Health < threshold {
			injuredCount++
		}
	}
	if actual := data.ComputeLoss(threshold).InjuredCount; actual != injuredCount || actual == 0 {
		t.Errorf("InjuredCount is %d, expected the %d of the stored records, and more than 0", actual, injuredCount)
	}
}
