package metadata

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/proto/shardpb"
)

var maxRetentionPeriod = objectlimit.GetRetentionPeriod(objectlimit.MaxObjectSize)

// createLargeObject stores a part for each of segmentCounts, with segments of objectlimit.MinPartSize.
// A count of 0 stands for one segment without a stream.
func (shard *testShard) createLargeObject(key string, segmentCounts ...int) (version []byte, segments []ids.SegmentID) {
	uploadID := shard.createUpload(key)
	var numbers []uint32
	for index, segmentCount := range segmentCounts {
		numbers = append(numbers, uint32(index+1))
		content, partSegments := shard.createStream(segmentCount, objectlimit.MinPartSize)
		part := shard.newPart(key, uploadID, numbers[index], content)
		if segmentCount == 0 {
			part.GetCommitPart().Content = &shardpb.NewContent{Record: shard.encodeRecord(objectlimit.MinPartSize, 40)}
			partSegments = []ids.SegmentID{ids.SegmentID(part.GetId())}
		}
		shard.expectMutation(part, nil)
		segments = append(segments, partSegments...)
	}
	return shard.expectMutation(shard.newCompletion(key, uploadID, numbers...), nil).GetObject().GetVersion(), segments
}

func (shard *testShard) expectRetainedSegments(version []byte, expected []ids.SegmentID) {
	shard.t.Helper()
	object, err := ReadRetainedObject(shard.CloneStore(), testBucket, version)
	shard.expectError(err, nil)
	for index, id := range expected {
		if view, _, err := object.FindSegment(uint64(index) * objectlimit.MinPartSize); err != nil || view.GetID() != id {
			shard.t.Fatalf("segment %d is %s with error %v, expected %s", index, view.GetID(), err, id)
		}
	}
}

func TestLargeVersionIsReadableWhileItsRecordsMove(t *testing.T) {
	shard := newTestShard(t)
	version, segments := shard.createLargeObject("key", inlineDeleteRows-2, 3, 0, 2*sweepRowLimit, 0)
	shard.expectMutation(shard.newDelete("key"), nil)
	if count := shard.countRows(tableRetainedSegment); count > inlineDeleteRows {
		t.Fatalf("the delete moved %d records, expected at most %d", count, inlineDeleteRows)
	}
	shard.expectRetainedSegments(version, segments)

	shard.sweepAfter(maxRetentionPeriod - time.Second)
	if count := shard.countRows(tableSegment); count != 0 {
		t.Fatalf("scans find %d segments of the deleted object, expected 0", count)
	}
	shard.expectRetainedSegments(version, segments)

	shard.sweepAfter(time.Second)
	_, err := ReadRetainedObject(shard.CloneStore(), testBucket, version)
	shard.expectError(err, objecterror.ErrObjectChanged)
	shard.expectNoDataRows()
}

// A gateway loads only the first segment before it starts a response.
func TestSmallVersionOfSeveralSegmentsIsRetained(t *testing.T) {
	shard := newTestShard(t)
	uploadID := shard.createUpload("key")
	content, _ := shard.createStream(2, objectlimit.MaxUnretainedSize/2)
	shard.expectMutation(shard.newPart("key", uploadID, 1, content), nil)
	shard.expectMutation(shard.newCompletion("key", uploadID, 1), nil)
	shard.expectMutation(shard.newDelete("key"), nil)
	if count := shard.countRows(tableRetainedSegment); count != 2 {
		t.Fatalf("%d segments are retained, expected 2", count)
	}
	shard.sweepAfter(maxRetentionPeriod)
	shard.expectNoDataRows()
}

func TestBucketDeletionPurgesRetainedContent(t *testing.T) {
	for name, actions := range map[string][]shardpb.SetSeal_Action{
		"by the customer":  {shardpb.SetSeal_ACTION_SEAL, shardpb.SetSeal_ACTION_PURGE},
		"with the account": {shardpb.SetSeal_ACTION_REMOVE},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newTestShard(t)
			shard.createLargeObject("key", 2*inlineDeleteRows, 0)
			shard.expectMutation(shard.newDelete("key"), nil)
			for _, action := range actions {
				shard.expectError(shard.setSeal(action, 1), nil)
			}
			shard.sweepAfter(0)
			if count := shard.countRows(tableRetained, tableRetainedSegment, tableSegment); count != 0 {
				t.Fatalf("%d rows of the retained content remain, expected 0", count)
			}
			shard.sweepAfter(maxRetentionPeriod)
			shard.expectNoDataRows()
		})
	}
}

func (shard *testShard) setSeal(action shardpb.SetSeal_Action, attempt uint64) error {
	seal := &shardpb.SetSeal{BucketId: uint64(testBucket), Attempt: attempt, Action: action}
	_, err := Propose(shard.t.Context(), shard, &shardpb.Command{Command: &shardpb.Command_SetSeal{SetSeal: seal}})
	return err
}
