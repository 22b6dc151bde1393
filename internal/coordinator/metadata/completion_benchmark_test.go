package metadata

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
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
	apply := &applier{StateMachine: NewStateMachine(StateMachineConfig{}), store: transaction, memory: &applyMemory{}}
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
	for b.Loop() {
		requireSuccess(checkContentHealth(transaction, apply.nodes, &shardpb.ContentRef{StreamId: streamID}, feature.Latest))
	}
}

// BenchmarkCompletionOfMostParts measures the entry that completes an upload after a precheck, with flushed rows.
func BenchmarkCompletionOfMostParts(b *testing.B) {
	shard := newTestShard(b)
	uploadID := shard.createUpload("key")
	var numbers []uint32
	for index := range uint32(objectlimit.MaxPartCount) {
		content, _ := shard.createStream(2, objectlimit.MinPartSize)
		shard.expectMutation(shard.newPart("key", uploadID, index+1, content), nil)
		numbers = append(numbers, index+1)
	}
	mutation := shard.newCompletion("key", uploadID, numbers...)
	mutation.HealthCheckedAt = int64(shard.GetTime())
	benchmarkMutation(b, shard, mutation)
}

// benchmarkMutation applies mutation to a flushed copy of the rows of shard, and commits nothing.
func benchmarkMutation(b *testing.B, shard *testShard, mutation *shardpb.Mutation) {
	command, err := proto.Marshal(&shardpb.Command{Command: &shardpb.Command_Mutation{Mutation: mutation}})
	shard.expectError(err, nil)

	state, err := storage.OpenState(vfs.Default, b.TempDir(), 1, replication.DefaultCacheSize, slog.Default())
	shard.expectError(err, nil)
	defer state.Close()
	shard.expectError(state.Install(storage.Replacement{State: &replicationpb.AppliedState{}}), nil)
	transaction := state.GetGroup(0).Begin()
	shard.expectError(kv.ScanPrefix(shard.CloneStore(), nil, func(key, value []byte) error {
		transaction.Set(key, value)
		return nil
	}), nil)
	machine := NewStateMachine(StateMachineConfig{})
	shard.expectError(errors.Join(machine.Load(transaction), transaction.Commit(&replicationpb.AppliedState{})), nil)
	transaction.Close()
	_, err = state.Flush()
	shard.expectError(err, nil)

	for b.Loop() {
		transaction := state.GetGroup(0).Begin()
		result, err := machine.Apply(transaction, replication.Entry{Time: shard.GetTime(), FeatureVersion: feature.Latest, Command: command})
		shard.expectError(err, nil)
		_, err = unpackResult(result.(*shardpb.Result))
		shard.expectError(err, nil)
		transaction.Close()
	}
}
