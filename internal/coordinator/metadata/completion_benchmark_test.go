package metadata

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/replicationpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// BenchmarkHealthCheckOfLargestObject measures the work that PrecheckHealth moves out of
// the log for an object of objectlimit.MaxObjectSize bytes.
func BenchmarkHealthCheckOfLargestObject(b *testing.B) {
	const nodeCount = 20_000
	requireSuccess := func(err error) {
		b.Helper()
		if err != nil {
			b.Fatal(err)
		}
	}
	state, err := storage.OpenState(vfs.Default, b.TempDir(), 1, replication.DefaultCacheSize, slog.Default())
	requireSuccess(err)
	defer state.Close()
	requireSuccess(state.Install(storage.Replacement{State: &replicationpb.AppliedState{}}))
	nodes := make([]fleet.Node, nodeCount)
	for index := range nodes {
		nodes[index].Alias = ids.NodeAlias(index + 1)
	}
	streamID, transaction := make([]byte, idSize), state.GetGroup(0).Begin()
	apply := &applier{StateMachine: NewStateMachine(StateMachineConfig{}), store: transaction}
	apply.nodes = new(fleet.Table).WithChanges(1, nodes)
	for offset := uint64(0); offset < objectlimit.MaxObjectSize; offset += ids.MaxSegmentSize {
		segment := &record.Segment{
			ID:            ids.NewSegmentID(0, clustertime.Time(offset)),
			ShareSize:     4096,
			PlaintextSize: ids.MaxSegmentSize,
			PieceSize:     4096,
		}
		for number := range segment.Slots {
			segment.Slots[number].Alias = ids.NodeAlias(
				1 + number*(nodeCount/ids.TotalPieces) + rand.IntN(nodeCount/ids.TotalPieces),
			)
		}
		added := extent{segmentID: segment.ID, offset: offset, size: ids.MaxSegmentSize}
		transaction.Set(makeExtentKey(streamID, added.getEndOffset()), added.encode())
		requireSuccess(apply.writeSegment(segment, false))
	}
	requireSuccess(transaction.Commit(&replicationpb.AppliedState{}))
	transaction.Close()
	_, err = state.Flush()
	requireSuccess(err)

	transaction = state.GetGroup(0).Begin()
	defer transaction.Close()
	apply.store = transaction
	for b.Loop() {
		requireSuccess(apply.checkHealth(&shardpb.ContentRef{StreamId: streamID}))
	}
}
