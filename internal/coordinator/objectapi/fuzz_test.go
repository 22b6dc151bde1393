package objectapi

import (
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// FuzzCustomerRequest sends one request to a server that has an object and a multipart
// upload. It must end in a response or a typed error.
func FuzzCustomerRequest(f *testing.F) {
	server := newFixture(f, 90)
	server.expectError(server.maintainer.SyncFleet(f.Context(), 0, 1), nil)
	begun := server.beginSegment()
	server.commitObject(newCommit(server.storePieces(begun, 0, 60)))
	upload, err := server.CreateUpload(
		f.Context(), &metadatapb.CreateUploadRequest{BucketId: 1, Key: "key", Ticket: server.beginMutation()},
	)
	server.expectError(err, nil)
	methods := metadatapb.Metadata_ServiceDesc.Methods
	for name, request := range map[string]proto.Message{
		"BeginSegment":       &metadatapb.BeginSegmentRequest{BucketId: 1, Key: "key", MaxSize: 1, ConnectionLimit: 1},
		"SelectMoreNodes":    &metadatapb.SelectMoreNodesRequest{BucketId: 1, Key: "key", Ticket: begun.GetTicket(), PieceNumbers: []byte{1}, HolderAliases: []uint32{0, 1 << 31}},
		"BeginMutation":      &metadatapb.BeginMutationRequest{BucketId: 1, Keys: []string{"key"}},
		"CommitSegment":      &metadatapb.CommitSegmentRequest{BucketId: 1, Key: "key", StreamId: upload.GetUploadId(), Offset: 1<<64 - 1, Segment: server.storePieces(server.beginSegment(), 0, 35)},
		"AbortStream":        &metadatapb.AbortStreamRequest{BucketId: 1, Key: "key", StreamId: upload.GetUploadId()},
		"AddReceipts":        &metadatapb.AddReceiptsRequest{BucketId: 1, Key: "key", Segment: server.storePieces(begun, 60, 62)},
		"GetRejectedSegment": &metadatapb.GetRejectedSegmentRequest{BucketId: 1, Key: "key", Segment: server.storePieces(begun, 0, 60)},
		"GetObject":          &metadatapb.GetObjectRequest{BucketId: 1, Key: "key", Offset: -1 << 63, PartNumber: 1},
		"HeadObject":         &metadatapb.HeadObjectRequest{BucketId: 1, Key: "key", PartNumber: 1<<32 - 1},
		"GetSegment":         &metadatapb.GetSegmentRequest{BucketId: 1, SegmentId: begun.GetSegmentId()},
		"ListObjects":        &metadatapb.ListObjectsRequest{BucketId: 1, Prefix: "k", Delimiter: "e", StartAfter: "a"},
		"ListParts":          &metadatapb.ListPartsRequest{BucketId: 1, Key: "key", UploadId: upload.GetUploadId(), StartAfterNumber: 1<<32 - 1},
		"ListUploads":        &metadatapb.ListUploadsRequest{BucketId: 1, Delimiter: "y", StartAfter: "key", StartAfterUploadId: upload.GetUploadId()},
		"ReportPieces":       &metadatapb.ReportPiecesRequest{BucketId: 1, SegmentId: begun.GetSegmentId(), PieceNumbers: []byte{0}, Aliases: []uint32{1}},
		"CompleteUpload":     &metadatapb.CompleteUploadRequest{BucketId: 1, Key: "key", Ticket: server.beginMutation(), UploadId: upload.GetUploadId(), Parts: []*metadatapb.CompletedPart{{Number: 1}}},
	} {
		encoded, err := proto.Marshal(request)
		server.expectError(err, nil)
		f.Add(uint8(slices.IndexFunc(methods, func(method grpc.MethodDesc) bool {
			return method.MethodName == name
		})), encoded)
	}
	f.Fuzz(func(t *testing.T, methodIndex uint8, encoded []byte) {
		method := methods[int(methodIndex)%len(methods)]
		_, err := method.Handler(server.Server, t.Context(), func(request any) error {
			if proto.Unmarshal(encoded, request.(proto.Message)) != nil {
				return rpcerror.ErrInvalidArgument
			}
			return nil
		}, nil)
		if code := status.Code(rpcerror.ToStatus(err)); code == codes.Unknown || code == codes.Internal {
			t.Fatalf("%s returned %v, expected nil or a typed error", method.MethodName, err)
		}
	})
}
