package objectapi

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// fixture is a server with one shard, and the fleet and authorizer that it uses.
// Account N owns bucket N. Run is not called, so the shard learns of nodes only on demand.
type fixture struct {
	// accessKey is nil for a key without restrictions.
	accessKey *controlpb.AccessKey
	*Server
	t        testing.TB
	groups   *replicationtest.Groups
	nodes    *fleet.Table
	account  ids.AccountID
	suspects []ids.NodeAlias
}

func newFixture(t testing.TB, nodeCount int) *fixture {
	nodes := make([]fleet.Node, nodeCount)
	for index := range nodes {
		nodes[index] = fleet.Node{
			Alias:     ids.NodeAlias(index + 1),
			ID:        ids.NodeID{byte(index), byte(index >> 8)},
			Region:    fleet.RegionID(index % 7),
			Subnet:    fleet.SubnetID(index),
			ChangedAt: 1,
		}
	}
	f := &fixture{t: t, nodes: new(fleet.Table).WithChanges(1, nodes), account: 1}
	f.groups = replicationtest.NewGroups(1, func(ids.GroupID) replication.StateMachine {
		return metadata.NewStateMachine(metadata.StateMachineConfig{})
	})
	f.Server = NewServer(
		Config{
			Groups:     f.groups,
			Fleet:      f,
			Authorizer: f,
			Catalog:    ownerCatalog{},
			Logger:     slog.Default(),
			MasterKeys: masterkey.NewFixedRing([32]byte{}),
			ReportSuspect: func(alias ids.NodeAlias, _ ids.PieceID, _ merkle.StripeRange) {
				f.suspects = append(f.suspects, alias)
			},
			Keys: order.NewKeyring(order.RootKey{1}),
		},
	)
	return f
}

func (f *fixture) GetView() (fleet.View, <-chan struct{}) { return fleet.View{Nodes: f.nodes}, nil }

func (f *fixture) Authenticate(context.Context) (controlapi.Identity, error) {
	return controlapi.Identity{}, rpcerror.ErrUnauthenticated
}

func (f *fixture) AuthorizeBucket(_ context.Context, bucket ids.BucketID, _ controlapi.Access,
) (controlapi.Identity, error) {
	if uint64(bucket) != uint64(f.account) {
		return controlapi.Identity{}, rpcerror.ErrPermissionDenied
	}
	return controlapi.Identity{Account: &controlpb.Account{Id: uint64(f.account)}, Key: f.accessKey}, nil
}

func (f *fixture) expectError(actual, expected error) {
	f.t.Helper()
	if !errors.Is(actual, expected) {
		f.t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func (f *fixture) beginSegment() *metadatapb.BeginSegmentResponse {
	begun, err := f.BeginSegment(f.t.Context(), &metadatapb.BeginSegmentRequest{BucketId: 1, Key: "key", MaxSize: 2000})
	f.expectError(err, nil)
	return begun
}

// storePieces returns a segment of 1,000 bytes with the receipts of orders [first, end).
func (f *fixture) storePieces(begun *metadatapb.BeginSegmentResponse, first, end int) *metadatapb.UploadedSegment {
	return f.storeSizedPieces(begun, 1000, first, end)
}

func (f *fixture) storeSizedPieces(
	begun *metadatapb.BeginSegmentResponse, size uint32, first, end int,
) *metadatapb.UploadedSegment {
	layout, err := segment.NewLayout(int(size))
	f.expectError(err, nil)
	root, orders := ids.Hash{9}, begun.GetOrders()
	receipts := &metadatapb.Receipts{
		PieceNumbers: orders.GetPieceNumbers()[first:end],
		Aliases:      orders.GetAliases()[first:end],
		KeyVersions:  orders.GetKeyVersions()[first:end],
	}
	for index, alias := range receipts.GetAliases() {
		receipt := order.Receipt{
			Node:      f.nodes.GetNode(ids.NodeAlias(alias)).ID,
			Root:      root,
			Length:    uint32(layout.PieceLength),
			ShareSize: segment.ShareSize,
			Piece: ids.PieceID{
				Segment: ids.SegmentID(begun.GetSegmentId()),
				Number:  ids.PieceNumber(receipts.GetPieceNumbers()[index]),
			},
			CommitDeadline: clustertime.Time(orders.GetCommitDeadline()),
		}
		key := f.config.Keys.GetKey(receipt.Node, 0)
		key.SignReceipt(&receipt)
		receipts.Macs = append(receipts.Macs, receipt.MAC[:]...)
	}
	return &metadatapb.UploadedSegment{Ticket: begun.GetTicket(), Size: size, Root: root[:], Receipts: receipts}
}

func newCommit(uploaded *metadatapb.UploadedSegment) *metadatapb.CommitObjectRequest {
	return &metadatapb.CommitObjectRequest{BucketId: 1, Key: "key", Content: &metadatapb.Content{Segment: uploaded}}
}

func (f *fixture) commitObject(request *metadatapb.CommitObjectRequest) *metadatapb.CommitObjectResponse {
	f.t.Helper()
	response, err := f.CommitObject(f.t.Context(), request)
	f.expectError(err, nil)
	return response
}

func (f *fixture) beginMutation() []byte {
	begun, err := f.BeginMutation(f.t.Context(), &metadatapb.BeginMutationRequest{BucketId: 1, Keys: []string{"key"}})
	f.expectError(err, nil)
	return begun.GetTicket()
}

func TestUploadIsReadBackWithLateReceipts(t *testing.T) {
	f := newFixture(t, 140)
	begun := f.beginSegment()
	uploaded := f.storePieces(begun, 0, 60)
	uploaded.Receipts.Macs[0] ^= 1
	if count := f.commitObject(newCommit(uploaded)).GetPieceCount(); count != 59 {
		t.Fatalf("commit kept %d pieces, expected 59 without the invalid receipt", count)
	}
	late, err := f.AddReceipts(
		t.Context(), &metadatapb.AddReceiptsRequest{BucketId: 1, Key: "key", Segment: f.storePieces(begun, 55, 80)},
	)
	if err != nil || late.GetAddedCount() != 20 {
		t.Fatalf("AddReceipts returned %v and %v, expected 20 added", late, err)
	}
	response, err := f.GetObject(t.Context(), &metadatapb.GetObjectRequest{BucketId: 1, Key: "key", Offset: -1})
	f.expectError(err, nil)
	orders := response.GetSegment().GetOrders()
	if !bytes.Equal(response.GetSegment().GetSegmentKey(), begun.GetSegmentKey()) ||
		!slices.Equal(orders.GetAliases(), begun.GetOrders().GetAliases()[1:]) {
		t.Fatalf("segment is %v, expected the key and the last 79 nodes of %v", response.GetSegment(), begun)
	}
	key := f.config.Keys.GetKey(f.nodes.GetNode(ids.NodeAlias(orders.GetAliases()[0])).ID, 0)
	f.expectError(key.CheckOrder(&order.Order{
		Action:         order.ActionGet,
		Piece:          ids.PieceID{Segment: ids.SegmentID(begun.GetSegmentId()), Number: 1},
		SizeLimit:      orders.GetSizeLimit(),
		Expiry:         clustertime.Time(orders.GetExpiry()),
		MAC:            order.MAC(orders.GetMacs()),
		CommitDeadline: order.UnreportedRead,
	}, order.ActionGet, f.getControlTime()), nil)
	gatewayContext := peerauth.WithPeer(t.Context(), peerauth.Peer{Role: pki.RoleGateway})
	reported, err := f.GetObject(gatewayContext, &metadatapb.GetObjectRequest{BucketId: 1, Key: "key"})
	if mark := reported.GetSegment().GetOrders().GetCommitDeadline(); err != nil || mark != 0 {
		t.Fatalf("a gateway's orders have commit deadline %d and error %v, expected 0", mark, err)
	}

	f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 43)))
	_, err = f.GetObject(
		t.Context(), &metadatapb.GetObjectRequest{BucketId: 1, Key: "key", Version: response.GetObject().GetVersion()},
	)
	f.expectError(err, objecterror.ErrObjectChanged)
}

func TestCommitRejectsAlteredRequests(t *testing.T) {
	f := newFixture(t, 140)
	type commit = metadatapb.CommitObjectRequest
	withUnknownField := &metadatapb.Attributes{}
	withUnknownField.ProtoReflect().SetUnknown(
		protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), []byte("x")),
	)
	for name, test := range map[string]struct {
		alter    func(*commit)
		expected error
	}{
		"forged receipt": {func(r *commit) { r.Content.Segment.Receipts.Macs[0] ^= 1 }, objecterror.ErrTooFewPieces},
		"other node": {func(r *commit) {
			aliases := r.Content.Segment.Receipts.Aliases
			aliases[0] = aliases[1]
		}, objecterror.ErrTooFewPieces},
		"other root":   {func(r *commit) { r.Content.Segment.Root[0]++ }, objecterror.ErrTooFewPieces},
		"other length": {func(r *commit) { r.Content.Segment.Size = 2000 }, objecterror.ErrTooFewPieces},
		"replayed receipts": {func(r *commit) {
			r.Content.Segment.Ticket = f.beginSegment().GetTicket()
		}, objecterror.ErrTooFewPieces},
		"repeated number": {func(r *commit) {
			r.Content.Segment.Receipts.PieceNumbers[0] = 1
		}, rpcerror.ErrInvalidArgument},
		"short MACs":     {func(r *commit) { r.Content.Segment.Receipts.Macs = nil }, rpcerror.ErrInvalidArgument},
		"above max size": {func(r *commit) { r.Content.Segment.Size = 2001 }, rpcerror.ErrInvalidArgument},
		"later deadline": {func(r *commit) {
			r.Content.Segment.Ticket[ticketOffsetDeadline]++
		}, objecterror.ErrInvalidTicket},
		"other ticket kind": {func(r *commit) {
			r.Content.Segment.Ticket = f.beginMutation()
		}, objecterror.ErrInvalidTicket},
		"other key":      {func(r *commit) { r.Key = "other" }, objecterror.ErrInvalidTicket},
		"foreign bucket": {func(r *commit) { r.BucketId = 2 }, rpcerror.ErrPermissionDenied},
		"other account":  {func(r *commit) { r.BucketId, f.account = 2, 2 }, objecterror.ErrInvalidTicket},
		"expired":        {func(*commit) { f.groups.AdvanceTime(time.Hour) }, objecterror.ErrTicketExpired},
		"long key":       {func(r *commit) { r.Key = strings.Repeat("k", 1025) }, objecterror.ErrKeyTooLong},
		"unknown field":  {func(r *commit) { r.Attributes = withUnknownField }, rpcerror.ErrInvalidArgument},
		"large metadata": {func(r *commit) {
			r.Attributes = &metadatapb.Attributes{UserMetadata: map[string]string{"k": strings.Repeat("v", 2048)}}
		}, objecterror.ErrMetadataTooLarge},
	} {
		request := newCommit(f.storePieces(f.beginSegment(), 0, ids.MinimumCommitPieces))
		test.alter(request)
		if _, err := f.CommitObject(t.Context(), request); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
		f.account = 1
	}
	_, err := f.HeadObject(t.Context(), &metadatapb.HeadObjectRequest{BucketId: 1, Key: "key"})
	f.expectError(err, objecterror.ErrObjectNotFound)
}

func TestReplayedCommitAndDeleteLeaveTheLaterWrite(t *testing.T) {
	f := newFixture(t, 140)
	first := newCommit(f.storePieces(f.beginSegment(), 0, 80))
	deletion := &metadatapb.DeleteObjectsRequest{
		BucketId: 1,
		Ticket:   f.beginMutation(),
		Objects:  []*metadatapb.ObjectToDelete{{Key: "key"}},
	}
	var last *metadatapb.Object
	for range 2 {
		f.commitObject(first)
		_, err := f.DeleteObjects(t.Context(), deletion)
		f.expectError(err, nil)
		if last == nil {
			last = f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80))).GetObject()
		}
	}
	if head, err := f.HeadObject(t.Context(), &metadatapb.HeadObjectRequest{BucketId: 1, Key: "key"}); err != nil ||
		!proto.Equal(head.GetObject(), last) {
		t.Fatalf("object is %v with error %v, expected %v", head, err, last)
	}
	_, err := f.UpdateObject(
		t.Context(), &metadatapb.UpdateObjectRequest{BucketId: 1, Key: "key", Ticket: deletion.GetTicket()},
	)
	f.expectError(err, objecterror.ErrInvalidTicket)
}

func TestSegmentIsHiddenFromOtherAccountsAndReportsAreLimited(t *testing.T) {
	f := newFixture(t, 140)
	begun := f.beginSegment()
	f.commitObject(newCommit(f.storePieces(begun, 0, 40)))
	report := &metadatapb.ReportPiecesRequest{
		BucketId:     1,
		SegmentId:    begun.GetSegmentId(),
		PieceNumbers: begun.GetOrders().GetPieceNumbers(),
		Aliases:      begun.GetOrders().GetAliases(),
	}
	_, err := f.ReportPieces(t.Context(), report)
	if err != nil || len(f.suspects) != 40 {
		t.Fatalf("report gave %d suspects and error %v, expected the 40 holders", len(f.suspects), err)
	}
	for attempt := 0; attempt < 10 && err == nil; attempt++ {
		_, err = f.ReportPieces(t.Context(), report)
	}
	f.expectError(err, rpcerror.ErrResourceExhausted)
	f.account = 2
	_, err = f.GetSegment(t.Context(), &metadatapb.GetSegmentRequest{BucketId: 2, SegmentId: begun.GetSegmentId()})
	f.expectError(err, objecterror.ErrSegmentNotFound)
	_, err = f.ResolveNodes(t.Context(), &metadatapb.ResolveNodesRequest{})
	f.expectError(err, rpcerror.ErrUnauthenticated)
}

func TestMultipartObjectIsReadByPartAndKeepsUpdatedTags(t *testing.T) {
	f, ctx := newFixture(t, 140), t.Context()
	attributes := &metadatapb.Attributes{UserMetadata: map[string]string{"author": "a"}}
	upload, err := f.CreateUpload(
		ctx,
		&metadatapb.CreateUploadRequest{BucketId: 1, Key: "key", Ticket: f.beginMutation(), Attributes: attributes},
	)
	f.expectError(err, nil)
	streamID, begun := make([]byte, idSize), f.beginSegment()
	_, err = f.CommitSegment(
		ctx,
		&metadatapb.CommitSegmentRequest{
			BucketId: 1,
			Key:      "key",
			StreamId: streamID,
			Segment:  f.storePieces(begun, 0, 80),
		},
	)
	f.expectError(err, nil)
	const partETag = "d41d8cd98f00b204e9800998ecf8427e"
	_, err = f.CommitPart(ctx, &metadatapb.CommitPartRequest{
		BucketId: 1, Key: "key", UploadId: upload.GetUploadId(), PartNumber: 7, Etag: partETag,
		Content: &metadatapb.Content{Ticket: f.beginMutation(), StreamId: streamID, Size: 1000},
	})
	f.expectError(err, nil)
	for startAfterID, expectedCount := range map[string]int{string(make([]byte, idSize)): 1, string(upload.GetUploadId()): 0} {
		page, err := f.ListUploads(
			ctx,
			&metadatapb.ListUploadsRequest{BucketId: 1, StartAfter: "key", StartAfterUploadId: []byte(startAfterID)},
		)
		if err != nil || len(page.GetUploads()) != expectedCount {
			t.Fatalf("uploads after %x are %v with error %v, expected %d", startAfterID, page, err, expectedCount)
		}
	}
	for startAfter, expectedCount := range map[uint32]int{6: 1, 7: 0} {
		page, err := f.ListParts(
			ctx,
			&metadatapb.ListPartsRequest{
				BucketId:         1,
				Key:              "key",
				UploadId:         upload.GetUploadId(),
				StartAfterNumber: startAfter,
			},
		)
		if err != nil || len(page.GetParts()) != expectedCount {
			t.Fatalf("parts after %d are %v with error %v, expected %d", startAfter, page, err, expectedCount)
		}
	}
	_, err = f.CompleteUpload(ctx, &metadatapb.CompleteUploadRequest{
		BucketId: 1,
		Key:      "key",
		Ticket:   f.beginMutation(),
		UploadId: upload.GetUploadId(),
		Parts:    []*metadatapb.CompletedPart{{Number: 7, Etag: partETag}},
	})
	f.expectError(err, nil)
	attributes.Tags = map[string]string{"class": "b"}
	_, err = f.UpdateObject(
		ctx,
		&metadatapb.UpdateObjectRequest{
			BucketId:    1,
			Key:         "key",
			Ticket:      f.beginMutation(),
			ReplaceTags: true,
			Attributes:  &metadatapb.Attributes{Tags: attributes.GetTags()},
		},
	)
	f.expectError(err, nil)

	response, err := f.GetObject(ctx, &metadatapb.GetObjectRequest{BucketId: 1, Key: "key", PartNumber: 1})
	f.expectError(err, nil)
	const expectedETag = "59adb24ef3cdbe0297f05b395827453f-1"
	object := response.GetObject()
	if object.GetEtag() != expectedETag || !proto.Equal(object.GetAttributes(), attributes) ||
		!bytes.Equal(response.GetSegment().GetSegmentId(), begun.GetSegmentId()) {
		t.Fatalf("object is %v, expected ETag %s, attributes %v and segment %x",
			object, expectedETag, attributes, begun.GetSegmentId())
	}
	_, err = f.HeadObject(ctx, &metadatapb.HeadObjectRequest{BucketId: 1, Key: "key", PartNumber: 2})
	f.expectError(err, objecterror.ErrPartNumberOutOfRange)
}

func TestBeginRefusesWith34Nodes(t *testing.T) {
	f := newFixture(t, ids.MinimumCommitPieces-1)
	_, err := f.BeginSegment(t.Context(), &metadatapb.BeginSegmentRequest{BucketId: 1, Key: "key"})
	f.expectError(err, objecterror.ErrTooFewNodes)
}

func FuzzVerifyTicket(f *testing.F) {
	server := newFixture(f, 0)
	valid := server.beginMutation()
	f.Add(valid)
	f.Add(valid[1:])
	scope := scope{account: 1, bucket: 1, keys: []string{"key"}, group: server.groups.GetGroup(1)}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		verified, err := server.tickets.verifyTicket(encoded, mutationTicket, scope)
		if err == nil && !bytes.Equal(server.tickets.signTicket(verified, scope), encoded) {
			t.Fatalf("ticket %x verifies but differs from its signed form", encoded)
		}
	})
}

// BenchmarkHandlers excludes gRPC, Raft and the disk. upload includes signing 80 receipts.
func BenchmarkHandlers(b *testing.B) {
	f := newFixture(b, 20_000)
	f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80)))
	b.Run("begin", func(b *testing.B) {
		for b.Loop() {
			f.beginSegment()
		}
	})
	b.Run("upload", func(b *testing.B) {
		for b.Loop() {
			f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80)))
		}
	})
	b.Run("get", func(b *testing.B) {
		for b.Loop() {
			_, err := f.GetObject(b.Context(), &metadatapb.GetObjectRequest{BucketId: 1, Key: "key"})
			f.expectError(err, nil)
		}
	})
}
