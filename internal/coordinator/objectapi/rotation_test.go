package objectapi

import (
	"bytes"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestUploadInFlightIsStoredUnderTheNewMasterKey(t *testing.T) {
	uploads := newFixture(t, 140)
	var usage masterkey.Usage
	config := uploads.config
	config.MasterKeys = masterkey.NewRing(masterkey.Keys{{0}, {1}}, func() masterkey.Usage { return usage })
	uploads.Server = NewServer(config)
	newCommit := func(begun *metadatapb.BeginSegmentResponse) *metadatapb.CommitObjectRequest {
		content := &metadatapb.Content{Segment: uploads.storePieces(begun, 0, ids.TotalPieces)}
		return &metadatapb.CommitObjectRequest{BucketId: 1, Key: "key", Content: content}
	}
	begun := uploads.beginSegment()
	lateCommit := newCommit(uploads.beginSegment())

	usage.Active = 1
	uploads.commitObject(newCommit(begun))
	stored, err := metadata.GetSegments(
		t.Context(), uploads.groups.GetGroup(ids.ShardID(0).Group()), []ids.SegmentID{ids.SegmentID(begun.SegmentId)},
	)
	uploads.expectError(err, nil)
	if generation := segment.StoredKey(stored[0].WrappedKey).GetGeneration(); generation != 1 {
		t.Errorf("the stored key has generation %d, expected 1", generation)
	}
	read, err := uploads.GetObject(t.Context(), &metadatapb.GetObjectRequest{BucketId: 1, Key: "key"})
	uploads.expectError(err, nil)
	if !bytes.Equal(read.GetSegment().GetSegmentKey(), begun.SegmentKey) {
		t.Error("the segment is read with another key than it was written with")
	}

	usage.Oldest = 1
	_, err = uploads.CommitObject(t.Context(), lateCommit)
	uploads.expectError(err, objecterror.ErrInvalidTicket)
	uploads.commitObject(newCommit(uploads.beginSegment()))
}
