package objectapi

import (
	"crypto/sha256"
	"testing"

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
