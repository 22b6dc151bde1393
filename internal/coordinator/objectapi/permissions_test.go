package objectapi

import (
	"crypto/sha256"
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestPrefixKeyReadsOnlySegmentsWhoseKeyItHas(t *testing.T) {
	f := newFixture(t, 140)
	begun := f.beginSegment()
	f.commitObject(newCommit(f.storePieces(begun, 0, 80)))
	f.accessKey = &controlpb.AccessKey{Prefix: "team/"}
	request := &metadatapb.GetSegmentRequest{BucketId: 1, SegmentId: begun.GetSegmentId()}
	_, err := f.GetSegment(t.Context(), request)
	f.expectError(err, rpcerror.ErrPermissionDenied)

	digest := sha256.Sum256(begun.GetSegmentKey())
	request.SegmentKeyDigest = digest[:]
	_, err = f.GetSegment(t.Context(), request)
	f.expectError(err, nil)
}

// A ticket is valid for the whole account, so the commit must apply the scope of its own key.
func TestTicketOfAnotherKeyGrantsNothing(t *testing.T) {
	f := newFixture(t, 140)
	commit := newCommit(f.storePieces(f.beginSegment(), 0, 80))
	for _, key := range []*controlpb.AccessKey{
		{Prefix: "team/"}, {Permissions: []controlpb.Permission{permissionDelete, permissionConfigure}},
	} {
		f.accessKey = key
		_, err := f.CommitObject(t.Context(), commit)
		f.expectError(err, rpcerror.ErrPermissionDenied)
	}
	f.accessKey = nil
	f.commitObject(commit)
}

func TestKeyThatCannotReadLearnsNothingFromItsWrites(t *testing.T) {
	f := newFixture(t, 140)
	etag := f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80))).GetObject().GetEtag()
	f.accessKey = &controlpb.AccessKey{Permissions: []controlpb.Permission{permissionWrite}}
	update := &metadatapb.UpdateObjectRequest{BucketId: 1, Key: "key", Ticket: f.beginMutation(), ReplaceTags: true}
	conditional := &metadatapb.UpdateObjectRequest{
		BucketId: 1, Key: "key", Ticket: f.beginMutation(), Conditions: &metadatapb.Conditions{IfMatch: "other"},
	}
	for _, authorizer := range []Authorizer{f, denyingAuthorizer{controlerror.ErrRateLimited}} {
		f.config.Authorizer = authorizer
		response, err := f.UpdateObject(t.Context(), update)
		if expected := (&metadatapb.Object{Key: "key"}); err != nil || !proto.Equal(response.GetObject(), expected) {
			t.Errorf("with a %T, UpdateObject returned %v and %v, expected %v", authorizer, response, err, expected)
		}
		_, err = f.UpdateObject(t.Context(), conditional)
		if !errors.Is(err, objecterror.ErrPreconditionFailed) || strings.Contains(err.Error(), etag) {
			t.Errorf("with a %T, the error is %q, expected only %q", authorizer, err, objecterror.ErrPreconditionFailed)
		}
	}
}

// PutObjectAcl checks its permission with such an update.
func TestUpdateWithoutAChangeFailsNoCondition(t *testing.T) {
	f := newFixture(t, 140)
	f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80)))
	for _, replacesTags := range []bool{false, true} {
		_, err := f.UpdateObject(t.Context(), &metadatapb.UpdateObjectRequest{
			BucketId: 1, Key: "key", Ticket: f.beginMutation(), ReplaceTags: replacesTags,
			Conditions: &metadatapb.Conditions{IfUpdateCount: new(uint64(0))},
		})
		f.expectError(err, nil)
	}
}
