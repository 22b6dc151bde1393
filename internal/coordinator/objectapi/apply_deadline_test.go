package objectapi

import (
	"context"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

// delayingGroups lets every apply deadline pass between the leader's check and the log entry.
type delayingGroups struct{ *replicationtest.Groups }

type delayingGroup struct {
	replication.Group
	groups *replicationtest.Groups
}

func (groups delayingGroups) GetGroup(id ids.GroupID) replication.Group {
	return delayingGroup{Group: groups.Groups.GetGroup(id), groups: groups.Groups}
}

func (group delayingGroup) Propose(ctx context.Context, command []byte) (any, error) {
	group.groups.AdvanceTime(objectlimit.ApplyTimeout + 1)
	return group.Group.Propose(ctx, command)
}

func TestNoWriteIsAppliedAfterItsApplyDeadline(t *testing.T) {
	f := newFixture(t, 140)
	f.config.Groups = delayingGroups{f.groups}
	ctx := t.Context()
	ticket := f.beginMutation()
	uploadID := make([]byte, idSize)
	getDeadline := func() int64 {
		begun, err := f.BeginMutation(ctx, &pb.BeginMutationRequest{BucketId: 1, Keys: []string{"key"}})
		f.expectError(err, nil)
		return begun.GetApplyDeadline()
	}
	expectRefusal := func(_ any, err error) {
		t.Helper()
		f.expectError(err, objecterror.ErrApplyDeadlineExceeded)
	}
	expectRefusal(f.CommitObject(ctx, &pb.CommitObjectRequest{
		BucketId: 1, Key: "key", Content: &pb.Content{Ticket: ticket}, ApplyDeadline: getDeadline(),
	}))
	expectRefusal(f.DeleteObjects(ctx, &pb.DeleteObjectsRequest{
		BucketId: 1, Objects: []*pb.ObjectToDelete{{Key: "key"}}, Ticket: ticket, ApplyDeadline: getDeadline(),
	}))
	expectRefusal(f.UpdateObject(ctx, &pb.UpdateObjectRequest{
		BucketId: 1, Key: "key", Ticket: ticket, ApplyDeadline: getDeadline(),
	}))
	expectRefusal(f.CreateUpload(ctx, &pb.CreateUploadRequest{
		BucketId: 1, Key: "key", Ticket: ticket, ApplyDeadline: getDeadline(),
	}))
	expectRefusal(f.CommitPart(ctx, &pb.CommitPartRequest{
		BucketId: 1, Key: "key", Content: &pb.Content{Ticket: ticket}, ApplyDeadline: getDeadline(),
		UploadId: uploadID, PartNumber: 1,
	}))
	expectRefusal(f.CompleteUpload(ctx, &pb.CompleteUploadRequest{
		BucketId: 1, Key: "key", Ticket: ticket, ApplyDeadline: getDeadline(),
		UploadId: uploadID, Parts: []*pb.CompletedPart{{Number: 1}},
	}))
	expectRefusal(f.AbortUpload(ctx, &pb.AbortUploadRequest{
		BucketId: 1, Key: "key", Ticket: ticket, ApplyDeadline: getDeadline(), UploadId: uploadID,
	}))

	// No refusal has consumed the ticket.
	f.config.Groups = f.groups
	f.commitObject(&pb.CommitObjectRequest{
		BucketId: 1, Key: "key", Content: &pb.Content{Ticket: ticket}, ApplyDeadline: getDeadline(),
	})
}

func TestRenewedWriteIsNotAppliedTwice(t *testing.T) {
	f := newFixture(t, 140)
	begun := f.beginSegment()
	commit := newCommit(f.storePieces(begun, 0, 80))
	commit.ApplyDeadline = begun.GetApplyDeadline()
	f.commitObject(commit)
	_, err := f.DeleteObjects(t.Context(),
		&pb.DeleteObjectsRequest{BucketId: 1, Objects: []*pb.ObjectToDelete{{Key: "key"}}, Ticket: f.beginMutation()})
	f.expectError(err, nil)

	f.groups.AdvanceTime(objectlimit.ApplyTimeout + 1)
	_, err = f.CommitObject(t.Context(), commit)
	f.expectError(err, objecterror.ErrApplyDeadlineExceeded)
	commit.ApplyDeadline = f.beginSegment().GetApplyDeadline()
	f.commitObject(commit)
	_, err = f.HeadObject(t.Context(), &pb.HeadObjectRequest{BucketId: 1, Key: "key"})
	f.expectError(err, objecterror.ErrObjectNotFound)
}

func (f *fixture) beginWrite() *pb.BeginMutationResponse {
	begun, err := f.BeginMutation(f.t.Context(), &pb.BeginMutationRequest{BucketId: 1, Keys: []string{"key"}})
	f.expectError(err, nil)
	return begun
}

func (f *fixture) putEmptyObject(begun *pb.BeginMutationResponse) error {
	_, err := f.CommitObject(f.t.Context(), &pb.CommitObjectRequest{
		BucketId: 1, Key: "key", Content: &pb.Content{Ticket: begun.GetTicket()}, ApplyDeadline: begun.GetApplyDeadline(),
	})
	return err
}

func (f *fixture) deleteKey(begun *pb.BeginMutationResponse) error {
	_, err := f.DeleteObjects(f.t.Context(), &pb.DeleteObjectsRequest{
		BucketId: 1, Objects: []*pb.ObjectToDelete{{Key: "key"}}, Ticket: begun.GetTicket(), ApplyDeadline: begun.GetApplyDeadline(),
	})
	return err
}

func TestAbandonedWriteDoesNotUndoALaterOne(t *testing.T) {
	writes := map[string]func(*fixture, *pb.BeginMutationResponse) error{
		"put": (*fixture).putEmptyObject, "delete": (*fixture).deleteKey,
	}
	for abandonedName, commitAbandoned := range writes {
		for laterName, commitLater := range writes {
			t.Run(abandonedName+" after "+laterName, func(t *testing.T) {
				f := newFixture(t, 140)
				abandoned := f.beginWrite()
				f.expectError(commitLater(f, f.beginWrite()), nil)
				f.expectError(commitAbandoned(f, abandoned), objecterror.ErrApplyDeadlineExceeded)
				_, err := f.HeadObject(t.Context(), &pb.HeadObjectRequest{BucketId: 1, Key: "key"})
				if exists := err == nil; exists != (laterName == "put") {
					t.Errorf("HeadObject returned %v, expected the result of the %s", err, laterName)
				}

				abandoned.ApplyDeadline = f.beginWrite().GetApplyDeadline()
				f.expectError(commitAbandoned(f, abandoned), nil)
			})
		}
	}
}

func TestPartConflictsOnlyWithItsOwnNumber(t *testing.T) {
	f := newFixture(t, 140)
	upload, err := f.CreateUpload(t.Context(), &pb.CreateUploadRequest{BucketId: 1, Key: "key", Ticket: f.beginMutation()})
	f.expectError(err, nil)
	commitPart := func(number uint32, begun *pb.BeginMutationResponse) error {
		_, err := f.CommitPart(t.Context(), &pb.CommitPartRequest{
			BucketId: 1, Key: "key", Content: &pb.Content{Ticket: begun.GetTicket()}, ApplyDeadline: begun.GetApplyDeadline(),
			UploadId: upload.GetUploadId(), PartNumber: number,
		})
		return err
	}
	put, firstPart, secondPart := f.beginWrite(), f.beginWrite(), f.beginWrite()
	f.expectError(commitPart(2, f.beginWrite()), nil)
	f.expectError(commitPart(2, secondPart), objecterror.ErrApplyDeadlineExceeded)
	f.expectError(commitPart(1, firstPart), nil)
	f.expectError(f.putEmptyObject(put), nil)
}
