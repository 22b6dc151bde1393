package objectapi

import (
	"testing"

	"google.golang.org/grpc"
	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// headerRecorder keeps the header that a handler sends.
type headerRecorder struct {
	grpc.ServerTransportStream
	header grpcmetadata.MD
}

func (recorder *headerRecorder) SendHeader(header grpcmetadata.MD) error {
	recorder.header = header
	return nil
}

func (f *fixture) getObjectWithPreviews(acceptsPreview bool) (*metadatapb.GetObjectResponse, []string, error) {
	var recorder headerRecorder
	response, err := f.GetObject(grpc.NewContextWithServerTransportStream(f.t.Context(), &recorder),
		&metadatapb.GetObjectRequest{BucketId: 1, Key: "key", AcceptsPreview: acceptsPreview})
	return response, recorder.header[objectlimit.PreviewHeader], err
}

func TestPreviewNeedsAnAuthorizedRequestAndAnIdleServer(t *testing.T) {
	f := newFixture(t, 140)
	f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80)))
	response, previews, err := f.getObjectWithPreviews(true)
	var preview metadatapb.GetObjectResponse
	if err != nil || len(previews) != 1 || proto.Unmarshal([]byte(previews[0]), &preview) != nil ||
		!proto.Equal(preview.GetSegment(), response.GetSegment()) || preview.GetObject().GetSize() != 1000 {
		t.Fatalf("GetObject returned %v and the preview %v, expected the size and the segment of %v", err, &preview, response)
	}
	requireNoPreview := func(acceptsPreview bool, expectedError error) {
		t.Helper()
		_, previews, err := f.getObjectWithPreviews(acceptsPreview)
		if f.expectError(err, expectedError); len(previews) > 0 {
			t.Fatalf("GetObject sent %d previews, expected none", len(previews))
		}
	}
	requireNoPreview(false, nil)
	f.objectReadCount.Store(1)
	requireNoPreview(true, nil)
	f.objectReadCount.Store(0)
	f.account = 2
	requireNoPreview(true, rpcerror.ErrPermissionDenied)
}
