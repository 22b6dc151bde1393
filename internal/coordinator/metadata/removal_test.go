package metadata

import (
	"strconv"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func (shard *testShard) expectSeal(attempt uint64, action shardpb.SetSeal_Action, expected error) {
	shard.t.Helper()
	seal := &shardpb.SetSeal{BucketId: uint64(testBucket), Attempt: attempt, Action: action}
	_, err := Propose(shard.t.Context(), shard, &shardpb.Command{Command: &shardpb.Command_SetSeal{SetSeal: seal}})
	shard.expectError(err, expected)
}

func (shard *testShard) expectRowCount(table table, expected int) {
	shard.t.Helper()
	if actual := shard.countRows(table); actual != expected {
		shard.t.Fatalf("table %c has %d rows, expected %d", table, actual, expected)
	}
}

func (shard *testShard) removeBucket(sealRetention time.Duration) {
	removal := &shardpb.RemoveBucket{BucketId: uint64(testBucket), SealRetentionNanos: int64(sealRetention)}
	_, err := Propose(
		shard.t.Context(), shard, &shardpb.Command{Command: &shardpb.Command_RemoveBucket{RemoveBucket: removal}},
	)
	shard.expectError(err, nil)
}

func TestActivityPostponesTheExpiryOfStreamsAndUploads(t *testing.T) {
	shard := newTestShard(t)
	stream, _ := shard.createStream(1, 10)
	uploadID := shard.createUpload("key")
	shard.sweepAfter(idleTimeout / 2)
	shard.expectMutation(shard.newSegment(stream.GetStreamId(), 10, 10), nil)
	shard.expectMutation(shard.newPart("key", uploadID, 1, nil), nil)

	shard.sweepAfter(idleTimeout - time.Second)
	shard.expectRowCount(tableStream, 1)
	shard.expectRowCount(tableUpload, 1)
	shard.sweepAfter(time.Second)
	shard.expectNoDataRows()
}

func TestRaisedTimeoutAppliesToIdleStreamsAndUploads(t *testing.T) {
	shard := newTestShard(t)
	shard.AdvanceTime(10 * idleTimeout)
	shard.createStream(1, 10)
	shard.createUpload("key")
	shard.sweepWithTimeoutAfter(3*idleTimeout, 2*idleTimeout)
	shard.expectRowCount(tableStream, 1)
	shard.expectRowCount(tableUpload, 1)
	shard.sweepWithTimeoutAfter(3*idleTimeout, idleTimeout)
	shard.expectNoDataRows()
}

func TestDelayedPurgeKeepsTheUploadsOfALiveBucket(t *testing.T) {
	shard := newTestShard(t)
	shard.createUpload("key")
	shard.expectSeal(1, shardpb.SetSeal_ACTION_SEAL, nil)
	shard.expectSeal(1, shardpb.SetSeal_ACTION_UNSEAL, nil)
	shard.expectSeal(1, shardpb.SetSeal_ACTION_PURGE, objecterror.ErrStaleSealAttempt)
	shard.expectSeal(2, shardpb.SetSeal_ACTION_SEAL, nil)
	shard.expectSeal(1, shardpb.SetSeal_ACTION_PURGE, objecterror.ErrStaleSealAttempt)
	shard.expectRowCount(tableUpload, 1)
	shard.expectSeal(2, shardpb.SetSeal_ACTION_PURGE, nil)
	shard.expectRowCount(tableUpload, 0)
}

func TestRemovedBucketLeavesNoRow(t *testing.T) {
	shard := newTestShard(t)
	kept := shard.newPut("kept", &shardpb.NewContent{Record: shard.encodeRecord(100, 40)})
	kept.BucketId++
	shard.expectMutation(kept, nil)
	for index := range 2 * inlineDeleteRows {
		shard.expectMutation(
			shard.newPut(strconv.Itoa(index), &shardpb.NewContent{Record: shard.encodeRecord(100, 40)}), nil,
		)
	}
	stream, _ := shard.createStream(3, 100)
	shard.expectMutation(shard.newPart("pending", shard.createUpload("pending"), 1, stream), nil)

	shard.removeBucket(2 * ticketTTL)
	shard.sweepAfter(ticketTTL)
	shard.expectMutation(shard.newPut("late", nil), objecterror.ErrBucketSealed)
	shard.sweepAfter(ticketTTL)
	for table, count := range map[table]int{tableObject: 1, tableSegment: 1, tableStream: 0, tableUpload: 0, tablePendingPart: 0, tableSeal: 0} {
		shard.expectRowCount(table, count)
	}
}

func TestRevivedBucketKeepsNewObjectsAndCanBeSealedAgain(t *testing.T) {
	shard := newTestShard(t)
	for index := range inlineDeleteRows + 1 {
		shard.expectMutation(shard.newPut(strconv.Itoa(index), nil), nil)
	}
	shard.removeBucket(ticketTTL)
	shard.expectSeal(RemovalAttempt, shardpb.SetSeal_ACTION_UNSEAL, nil)
	shard.expectRowCount(tableSeal, 0)
	shard.expectMutation(shard.newPut("new", nil), nil)
	shard.expectSeal(1, shardpb.SetSeal_ACTION_SEAL, objecterror.ErrBucketHasObjects)
	shard.sweepAfter(ticketTTL)
	shard.expectRowCount(tableObject, 2)
	shard.expectRowCount(tableSeal, 1)
}

func TestDeletionIsPendingUntilTheLastSegmentRowIsDeleted(t *testing.T) {
	shard := newTestShard(t)
	expectPending := func(expected bool) {
		t.Helper()
		shard.expectError(shard.Read(t.Context(), func(store kv.Reader, now clustertime.Time) error {
			isPending, err := HasPendingDeletion(store, now)
			if isPending != expected {
				t.Errorf("HasPendingDeletion returned %t, expected %t", isPending, expected)
			}
			return err
		}), nil)
	}
	stream, _ := shard.createStream(2*inlineDeleteRows, 100)
	shard.expectMutation(shard.newPut("key", stream), nil)
	expectPending(false)
	shard.expectSeal(1, shardpb.SetSeal_ACTION_REMOVE, nil)
	shard.expectRowCount(tableObject, 0)
	expectPending(true)
	shard.sweepAfter(time.Second)
	shard.expectRowCount(tableSegment, 0)
	expectPending(false)
}
