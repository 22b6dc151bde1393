package metadata

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestReplayAtTheDeadlineDoesNotReviveAnObject(t *testing.T) {
	shard := newTestShard(t)
	put := shard.newPut("key", nil)
	shard.expectMutation(put, nil)
	shard.expectMutation(shard.newDelete("key"), nil)
	shard.AdvanceTime(ticketTTL)
	shard.expectError(proposeSweeps(t.Context(), shard, settings.Values{}, shard.getUploadGraces), nil)
	shard.expectMutation(put, nil)
	shard.sweepAfter(0)
	shard.expectMutation(put, objecterror.ErrTicketExpired)
	shard.expectNoDataRows()
}

func TestLargeObjectIsDeletedInBoundedEntries(t *testing.T) {
	const segmentCount = 3 * sweepRowLimit
	shard := newTestShard(t)
	content, _ := shard.createStream(segmentCount, 10)
	shard.expectMutation(shard.newPut("key", content), nil)
	shard.expectMutation(shard.newDelete("key"), nil)
	if count := shard.countRows(tableSegment); count != segmentCount-inlineDeleteRows {
		t.Fatalf("%d segments remain after the delete, expected %d", count, segmentCount-inlineDeleteRows)
	}
	shard.expectMutation(shard.newPut("key", content), objecterror.ErrInvalidStream)
	shard.sweepAfter(idleTimeout)
	shard.expectNoDataRows()
}

func TestStreamMustCoverItsContentExactlyOnce(t *testing.T) {
	shard := newTestShard(t)
	content := &shardpb.NewContent{StreamId: shard.newID(), StreamSize: 30}
	shard.expectMutation(shard.newSegment(content.GetStreamId(), 20, 10), nil)
	shard.expectMutation(shard.newSegment(content.GetStreamId(), 0, 10), nil)
	shard.expectMutation(shard.newPut("key", content), objecterror.ErrInvalidStream)
	shard.expectMutation(shard.newSegment(content.GetStreamId(), 9, 10), objecterror.ErrInvalidStream)
	shard.expectMutation(shard.newSegment(content.GetStreamId(), 11, 10), objecterror.ErrInvalidStream)
	shard.expectMutation(shard.newSegment(content.GetStreamId(), 1<<64-5, 10), objecterror.ErrObjectTooLarge)
	shard.expectMutation(shard.newSegment(content.GetStreamId(), 10, 10), nil)
	shard.expectMutation(shard.newPut("key", content), nil)
	shard.expectMutation(shard.newPut("key", content), objecterror.ErrInvalidStream)
	_, err := Propose(
		t.Context(),
		shard,
		&shardpb.Command{
			Command: &shardpb.Command_AbortStream{AbortStream: &shardpb.AbortStream{StreamId: content.GetStreamId()}},
		},
	)
	shard.expectError(err, nil)
	shard.sweepAfter(2 * idleTimeout)
	if count := shard.countRows(tableSegment); count != 3 {
		t.Fatalf("the committed object has %d segments after an abort and an expiry, expected 3", count)
	}
}

func TestCompletionValidatesPartsAndHealth(t *testing.T) {
	shard := newTestShard(t)
	uploadID := shard.createUpload("key")
	for index, size := range []uint32{objectlimit.MinPartSize, 1, 1} {
		// Each part postpones the upload's expiry.
		shard.sweepAfter(idleTimeout * 2 / 3)
		shard.expectMutation(
			shard.newPart("key", uploadID, uint32(index+1), &shardpb.NewContent{Record: shard.encodeRecord(size, 35)}),
			nil,
		)
	}
	shard.expectMutation(shard.newCompletion("other", uploadID, 1), objecterror.ErrUploadNotFound)
	shard.expectMutation(shard.newCompletion("key", uploadID, 1, 4), objecterror.ErrInvalidPart)
	shard.expectMutation(shard.newCompletion("key", uploadID, 2, 3), objecterror.ErrPartTooSmall)
	wrongETag := shard.newCompletion("key", uploadID, 1)
	wrongETag.GetCompleteUpload().Parts[0].Etag = "other"
	shard.expectMutation(wrongETag, objecterror.ErrInvalidPart)
	shard.setFacts(1, fleet.Offline)
	shard.expectMutation(shard.newCompletion("key", uploadID, 1, 3), objecterror.ErrTooFewPieces)
	shard.setFacts(1, 0)
	for range 2 {
		object := shard.expectMutation(shard.newCompletion("key", uploadID, 1, 3), nil).GetObject()
		if object.GetSize() != objectlimit.MinPartSize+1 {
			t.Fatalf("object is %v, expected %d bytes", object, objectlimit.MinPartSize+1)
		}
	}
	shard.expectMutation(shard.newPart("key", uploadID, 2, nil), objecterror.ErrUploadNotFound)
}

func TestConditionalAbortKeepsAnUploadWithALaterPart(t *testing.T) {
	shard := newTestShard(t)
	uploadID := shard.createUpload("key")
	newAbort := func() *shardpb.Mutation {
		abort := &shardpb.AbortUpload{UploadId: uploadID}
		shard.expectError(ScanUnfinishedUploads(shard.CloneStore(), func(upload UnfinishedUpload) error {
			abort.ExpectedExpiresAt = int64(upload.ExpiresAt)
			return nil
		}), nil)
		return shard.newMutation("key", &shardpb.Mutation{Operation: &shardpb.Mutation_AbortUpload{AbortUpload: abort}})
	}
	staleAbort := newAbort()
	shard.AdvanceTime(time.Millisecond)
	shard.expectMutation(shard.newPart("key", uploadID, 1, &shardpb.NewContent{Record: shard.encodeRecord(1, 35)}), nil)
	shard.expectMutation(staleAbort, objecterror.ErrPreconditionFailed)
	shard.expectMutation(newAbort(), nil)
	shard.expectMutation(shard.newCompletion("key", uploadID, 1), objecterror.ErrUploadNotFound)
}

func TestSealsAreOrderedByAttempt(t *testing.T) {
	shard := newTestShard(t)
	expectSeal := func(action shardpb.SetSeal_Action, attempt uint64, expected error) {
		t.Helper()
		_, err := Propose(
			t.Context(),
			shard,
			&shardpb.Command{
				Command: &shardpb.Command_SetSeal{
					SetSeal: &shardpb.SetSeal{BucketId: uint64(testBucket), Attempt: attempt, Action: action},
				},
			},
		)
		shard.expectError(err, expected)
	}
	shard.expectMutation(shard.newPut("key", nil), nil)
	expectSeal(shardpb.SetSeal_ACTION_SEAL, 1, objecterror.ErrBucketHasObjects)
	shard.expectMutation(shard.newDelete("key"), nil)
	expectSeal(shardpb.SetSeal_ACTION_SEAL, 1, objecterror.ErrStaleSealAttempt)
	expectSeal(shardpb.SetSeal_ACTION_UNSEAL, 2, nil)
	expectSeal(shardpb.SetSeal_ACTION_SEAL, 2, objecterror.ErrStaleSealAttempt)
	shard.expectMutation(
		shard.newPart("key", shard.createUpload("key"), 1, &shardpb.NewContent{Record: shard.encodeRecord(1, 35)}), nil,
	)
	expectSeal(shardpb.SetSeal_ACTION_SEAL, 3, nil)
	expectSeal(shardpb.SetSeal_ACTION_UNSEAL, 2, nil)
	shard.Reload(NewStateMachine(StateMachineConfig{}))
	shard.expectMutation(shard.newPut("key", nil), objecterror.ErrBucketSealed)
	_, err := ReadVersion(shard.CloneStore(), testBucket, "key", "")
	shard.expectError(err, objecterror.ErrBucketSealed)
	expectSeal(shardpb.SetSeal_ACTION_PURGE, 3, nil)
	if count := shard.countRows(tableUpload, tablePendingPart, tableSegment); count != 0 {
		t.Fatalf("%d rows of the upload remain after the purge, expected 0", count)
	}
}

func encodeMutation(t testing.TB, mutation *shardpb.Mutation) []byte {
	encoded, err := proto.Marshal(&shardpb.Command{Command: &shardpb.Command_Mutation{Mutation: mutation}})
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

// An error from Apply stops every replica, so no command may cause one.
func FuzzApply(f *testing.F) {
	shard := newTestShard(f)
	segment, uploadID := shard.createSegment(40), shard.createUpload("key")
	content, _ := shard.createStream(2, 10)
	shard.expectMutation(shard.newPart("key", uploadID, 1, nil), nil)
	for _, mutation := range []*shardpb.Mutation{
		shard.newPut("key", content), shard.newDelete("key"), shard.newSegment(content.GetStreamId(), 20, 1),
		shard.newPart("key", uploadID, 1, content), shard.newCompletion("key", uploadID, 1),
	} {
		f.Add(encodeMutation(f, mutation))
	}
	change, err := proto.Marshal(
		ChangeBatch{
			Segments: []SegmentChange{{Segment: segment.ID, MarkLost: []SlotRef{NewSlotRef(segment, 1)}}},
		}.toCommand(),
	)
	shard.expectError(err, nil)
	f.Add(change)
	f.Fuzz(func(t *testing.T, command []byte) {
		if feature.DecodeCommand(command, &shardpb.Command{}, feature.Latest) != nil {
			return // No leader proposes it.
		}
		store, machine := shard.CloneStore(), NewStateMachine(StateMachineConfig{})
		if err := machine.Load(store); err != nil {
			t.Fatal(err)
		}
		entry := replication.Entry{Time: shard.GetTime(), FeatureVersion: feature.Latest, Command: command}
		if _, err := machine.Apply(store, entry); err != nil {
			t.Fatal(err)
		}
	})
}

// BenchmarkApply uses the in-memory store, so it excludes Raft and the disk.
func BenchmarkApply(b *testing.B) {
	shard := newTestShard(b)
	b.Run("commit", func(b *testing.B) {
		content := &shardpb.NewContent{Record: shard.encodeRecord(1, ids.TotalPieces)}
		for b.Loop() {
			shard.expectMutation(shard.newPut("key", content), nil)
		}
	})
	b.Run("commit_and_replace_35", func(b *testing.B) {
		for b.Loop() {
			segment := shard.createSegment(45)
			change := SegmentChange{Segment: segment.ID, Deadline: shard.GetTime()}
			for number := ids.PieceNumber(45); number < ids.TotalPieces; number++ {
				change.Replacements = append(
					change.Replacements, Replacement{NewSlotRef(segment, number), ids.NodeAlias(number) + 1},
				)
			}
			_, err := ChangeSegments(b.Context(), shard, ChangeBatch{Segments: []SegmentChange{change}})
			shard.expectError(err, nil)
		}
	})
	b.Run("complete_5_TiB", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			uploadID := shard.createUpload("key")
			var numbers []uint32
			for number := range uint32(objectlimit.MaxPartCount) {
				content, _ := shard.createStream(8, ids.MaxSegmentSize)
				shard.expectMutation(shard.newPart("key", uploadID, number+1, content), nil)
				numbers = append(numbers, number+1)
			}
			b.StartTimer()
			shard.expectMutation(shard.newCompletion("key", uploadID, numbers...), nil)
		}
	})
}
