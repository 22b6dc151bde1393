package metadata

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestOverwrittenSegmentsAreTrashUntilNodesPurgeThem(t *testing.T) {
	const segmentSize, day = 1000, 24 * time.Hour
	shard := newTestShard(t)
	for _, step := range []struct {
		putCount      int
		delay         time.Duration
		expectedBytes uint64
	}{
		{3, 5 * day, 2 * segmentSize},
		{1, 2 * day, 3 * segmentSize},
		{0, 3 * day, segmentSize},
		{0, 5 * day, 0},
	} {
		for range step.putCount {
			content := &shardpb.NewContent{Record: shard.encodeRecord(segmentSize, 80)}
			shard.expectMutation(shard.newPut("key", content), nil)
		}
		shard.sweepAfter(step.delay)
		bytesByAccount, err := ReadTrash(shard.CloneStore())
		shard.expectError(err, nil)
		if totalBytes := sumTrash(bytesByAccount); totalBytes != step.expectedBytes {
			t.Fatalf("the trash is %v after step %+v", bytesByAccount, step)
		}
	}
	if count := shard.countRows(tableTrash, tableTimer); count != 0 {
		t.Fatalf("%d trash rows and timers remain, expected 0", count)
	}
}

func (shard *testShard) setTrashLifetime(lifetime time.Duration) {
	selector := placement.NewSelector(fleet.View{Nodes: shard.nodes})
	command := newSelectorDelta(selector, shard.nodes.GetEpoch())
	command.GetFleetDelta().Fleet.TrashLifetime = int64(lifetime)
	_, err := Propose(shard.t.Context(), shard, command)
	shard.expectError(err, nil)
}

func TestLowerTrashLifetimeAppliesToExistingTrash(t *testing.T) {
	const segmentSize, day = 1000, 24 * time.Hour
	shard := newTestShard(t)
	// Each put but the first deletes a segment.
	for _, lifetime := range []time.Duration{day, day, 365 * day, 100 * day} {
		shard.setTrashLifetime(lifetime)
		content := &shardpb.NewContent{Record: shard.encodeRecord(segmentSize, 80)}
		shard.expectMutation(shard.newPut("key", content), nil)
	}
	shard.setTrashLifetime(8 * day)
	for _, step := range []struct {
		delay         time.Duration
		expectedBytes uint64
	}{{0, 3 * segmentSize}, {7 * day, 2 * segmentSize}, {3 * day, 0}} {
		shard.sweepAfter(step.delay)
		bytesByAccount, err := ReadTrash(shard.CloneStore())
		shard.expectError(err, nil)
		if totalBytes := sumTrash(bytesByAccount); totalBytes != step.expectedBytes {
			t.Fatalf("the trash is %v after step %+v", bytesByAccount, step)
		}
	}
	if count := shard.countRows(tableTrash, tableTimer); count != 0 {
		t.Fatalf("%d trash rows and timers remain, expected 0", count)
	}
}

func sumTrash(bytesByAccount map[uint64]uint64) (totalBytes uint64) {
	for _, byteCount := range bytesByAccount {
		totalBytes += byteCount
	}
	return totalBytes
}
