package metadata

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	testBucket  ids.BucketID = 7
	nodeCount                = 140
	regionCount              = 7
	ticketTTL                = time.Minute
	idleTimeout              = time.Hour
)

// testShard is a shard whose node with alias A is in subnet A and region A mod regionCount.
type testShard struct {
	*replicationtest.Group
	t      testing.TB
	nodes  *fleet.Table
	lastID uint64
	// uploadGraces is the result of getUploadGraces, by bucket.
	uploadGraces map[ids.BucketID]time.Duration
}

func newTestShard(t testing.TB) *testShard {
	shard := &testShard{
		Group: replicationtest.NewGroup(1, NewStateMachine(StateMachineConfig{})),
		t:     t,
		nodes: &fleet.Table{},
	}
	var nodes []fleet.Node
	for alias := ids.NodeAlias(1); alias <= nodeCount; alias++ {
		nodes = append(
			nodes, fleet.Node{Alias: alias, Region: fleet.RegionID(alias % regionCount), Subnet: fleet.SubnetID(alias)},
		)
	}
	shard.changeNodes(nodes...)
	return shard
}

func (shard *testShard) expectError(actual, expected error) {
	shard.t.Helper()
	if !errors.Is(actual, expected) {
		shard.t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func (shard *testShard) changeNodes(nodes ...fleet.Node) {
	since := shard.nodes.GetEpoch()
	for index := range nodes {
		nodes[index].ChangedAt = since + 1
	}
	shard.nodes = shard.nodes.WithChanges(since+1, nodes)
	delta := newSelectorDelta(placement.NewSelector(fleet.View{Nodes: shard.nodes}), since)
	_, err := Propose(context.Background(), shard, delta)
	shard.expectError(err, nil)
}

func (shard *testShard) setFacts(alias ids.NodeAlias, facts fleet.Facts) {
	node := *shard.nodes.GetNode(alias)
	node.Facts = facts
	shard.changeNodes(node)
}

func (shard *testShard) newID() []byte {
	shard.lastID++
	id := binary.BigEndian.AppendUint64(nil, uint64(shard.GetTime().Milliseconds()))
	return binary.BigEndian.AppendUint64(id, shard.lastID)
}

// newMutation adds a new ticket to mutation.
func (shard *testShard) newMutation(key string, mutation *shardpb.Mutation) *shardpb.Mutation {
	mutation.Id, mutation.Deadline = shard.newID(), int64(shard.GetTime().Add(ticketTTL))
	mutation.BucketId, mutation.Key = uint64(testBucket), key
	return mutation
}

func (shard *testShard) propose(mutation *shardpb.Mutation) (*shardpb.Result, error) {
	return Propose(
		context.Background(), shard, &shardpb.Command{Command: &shardpb.Command_Mutation{Mutation: mutation}},
	)
}

func (shard *testShard) expectMutation(mutation *shardpb.Mutation, expected error) *shardpb.Result {
	shard.t.Helper()
	result, err := shard.propose(mutation)
	shard.expectError(err, expected)
	return result
}

// encodeRecord returns a record whose slot N, for N below pieceCount, has alias N+1.
func (shard *testShard) encodeRecord(size uint32, pieceCount int) []byte {
	segment := record.Segment{
		ShareSize:     4096,
		PlaintextSize: size,
		PieceSize:     64,
		Bucket:        testBucket,
		WrappedKey:    make([]byte, 48),
	}
	for number := range pieceCount {
		segment.Slots[number].Alias = ids.NodeAlias(number + 1)
	}
	encoded, err := segment.Encode()
	shard.expectError(err, nil)
	return encoded
}

func (shard *testShard) newPut(key string, content *shardpb.NewContent) *shardpb.Mutation {
	return shard.newMutation(
		key,
		&shardpb.Mutation{
			Operation: &shardpb.Mutation_CommitObject{
				CommitObject: &shardpb.CommitObject{Content: content, Etag: "etag"},
			},
		},
	)
}

func (shard *testShard) newDelete(key string) *shardpb.Mutation {
	targets := []*shardpb.DeleteObjects_Target{{Key: key}}
	return shard.newMutation(
		key,
		&shardpb.Mutation{
			Operation: &shardpb.Mutation_DeleteObjects{DeleteObjects: &shardpb.DeleteObjects{Targets: targets}},
		},
	)
}

func (shard *testShard) newSegment(streamID []byte, offset uint64, size uint32) *shardpb.Mutation {
	return shard.newMutation(
		"",
		&shardpb.Mutation{Operation: &shardpb.Mutation_CommitSegment{CommitSegment: &shardpb.CommitSegment{
			Record:           shard.encodeRecord(size, 40),
			StreamId:         streamID,
			Offset:           offset,
			IdleTimeoutNanos: int64(idleTimeout),
		}}},
	)
}

// createStream commits segmentCount segments of size bytes, the last one first.
func (shard *testShard) createStream(segmentCount int, size uint32) (*shardpb.NewContent, []ids.SegmentID) {
	content := &shardpb.NewContent{StreamId: shard.newID(), StreamSize: uint64(segmentCount) * uint64(size)}
	segmentIDs := make([]ids.SegmentID, segmentCount)
	for index := segmentCount - 1; index >= 0; index-- {
		mutation := shard.newSegment(content.GetStreamId(), uint64(index)*uint64(size), size)
		shard.expectMutation(mutation, nil)
		segmentIDs[index] = ids.SegmentID(mutation.GetId())
	}
	return content, segmentIDs
}

func (shard *testShard) createUpload(key string) []byte {
	mutation := shard.newMutation(
		key,
		&shardpb.Mutation{
			Operation: &shardpb.Mutation_CreateUpload{
				CreateUpload: &shardpb.CreateUpload{IdleTimeoutNanos: int64(idleTimeout)},
			},
		},
	)
	shard.expectMutation(mutation, nil)
	return mutation.GetId()
}

func (shard *testShard) newPart(
	key string, uploadID []byte, number uint32, content *shardpb.NewContent,
) *shardpb.Mutation {
	return shard.newMutation(
		key,
		&shardpb.Mutation{Operation: &shardpb.Mutation_CommitPart{CommitPart: &shardpb.CommitPart{
			UploadId:         uploadID,
			PartNumber:       number,
			Content:          content,
			Etag:             "part",
			IdleTimeoutNanos: int64(idleTimeout),
		}}},
	)
}

func (shard *testShard) newCompletion(key string, uploadID []byte, numbers ...uint32) *shardpb.Mutation {
	complete := &shardpb.CompleteUpload{UploadId: uploadID, Etag: "multipart"}
	for _, number := range numbers {
		complete.Parts = append(complete.Parts, &metadatapb.CompletedPart{Number: number, Etag: "part"})
	}
	return shard.newMutation(
		key, &shardpb.Mutation{Operation: &shardpb.Mutation_CompleteUpload{CompleteUpload: complete}},
	)
}

// sweepAfter runs the timers that are due after duration, and those that they create.
func (shard *testShard) sweepAfter(duration time.Duration) {
	shard.sweepWithTimeoutAfter(idleTimeout, duration)
}

// sweepWithTimeoutAfter is sweepAfter with timeout as the setting for idle streams and uploads.
func (shard *testShard) sweepWithTimeoutAfter(timeout, duration time.Duration) {
	values, err := settings.Values{}.WithOverrides(map[string]string{
		"upload.multipart_timeout": timeout.String(), "upload.stream_timeout": timeout.String(),
	})
	shard.expectError(err, nil)
	shard.AdvanceTime(duration)
	for range 4 {
		shard.AdvanceTime(time.Nanosecond)
		shard.expectError(proposeSweeps(context.Background(), shard, values, shard.getUploadGraces), nil)
	}
}

func (shard *testShard) getUploadGraces(_ context.Context, bucketIDs []uint64, _ time.Duration) map[uint64]int64 {
	graceNanos := map[uint64]int64{}
	for _, id := range bucketIDs {
		graceNanos[id] = int64(shard.uploadGraces[ids.BucketID(id)])
	}
	return graceNanos
}

func (shard *testShard) countRows(tables ...table) (count int) {
	store := shard.CloneStore()
	for _, table := range tables {
		shard.expectError(kv.ScanPrefix(store, []byte{table}, func(_, _ []byte) error { count++; return nil }), nil)
	}
	return count
}

func (shard *testShard) expectNoDataRows() {
	shard.t.Helper()
	for _, table := range []table{
		tableObject, tableSegment, tableStream, tableExtent, tableUpload, tablePendingPart, tableCompletedPart,
		tableRetained, tableRetainedSegment, tableArchive, tableArchiveIndex, tableConfiguration, tableLockSummary,
	} {
		if count := shard.countRows(table); count != 0 {
			shard.t.Fatalf("table %c has %d rows, expected 0", table, count)
		}
	}
	expectedCount := shard.countRows(tableTrash, tableTombstone)
	if timerCount := shard.countRows(tableTimer); timerCount != expectedCount {
		shard.t.Fatalf("the shard has %d timers, expected %d for its trash and tombstones", timerCount, expectedCount)
	}
}
