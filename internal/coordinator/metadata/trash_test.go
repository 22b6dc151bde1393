package metadata

import (
	"testing"
	"time"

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
		var totalBytes uint64
		for _, byteCount := range bytesByAccount {
			totalBytes += byteCount
		}
		if totalBytes != step.expectedBytes {
			t.Fatalf("the trash is %v after step %+v", bytesByAccount, step)
		}
	}
	if count := shard.countRows(tableTrash, tableTimer); count != 0 {
		t.Fatalf("%d trash rows and timers remain, expected 0", count)
	}
}
