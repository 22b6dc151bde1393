package objectapi

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const retainedSize = 8 << 20

// retainedFixture has a version of one segment, which gained 30 holders directly before it was overwritten.
type retainedFixture struct {
	*fixture
	gatewayContext context.Context
	byVersion      *metadatapb.GetObjectRequest
	byID           *metadatapb.GetSegmentRequest
}

func newRetainedFixture(t *testing.T) *retainedFixture {
	f := newFixture(t, 140)
	begun, err := f.BeginSegment(t.Context(), &metadatapb.BeginSegmentRequest{BucketId: 1, Key: "key"})
	f.expectError(err, nil)
	version := f.commitObject(newCommit(f.storeSizedPieces(begun, retainedSize, 0, 50))).GetObject().GetVersion()
	_, err = f.AddReceipts(t.Context(), &metadatapb.AddReceiptsRequest{
		BucketId: 1, Key: "key", Segment: f.storeSizedPieces(begun, retainedSize, 50, 80),
	})
	f.expectError(err, nil)
	f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80)))
	return &retainedFixture{
		fixture:        f,
		gatewayContext: peerauth.WithPeer(t.Context(), peerauth.Peer{Role: pki.RoleGateway}),
		byVersion:      &metadatapb.GetObjectRequest{BucketId: 1, Key: "key", Version: version},
		byID:           &metadatapb.GetSegmentRequest{BucketId: 1, SegmentId: begun.GetSegmentId()},
	}
}

// expectSegment requires both lookups to return unexpired orders for all holders.
func (retained *retainedFixture) expectSegment() {
	retained.t.Helper()
	object, err := retained.GetObject(retained.gatewayContext, retained.byVersion)
	retained.expectError(err, nil)
	described, err := retained.GetSegment(retained.gatewayContext, retained.byID)
	retained.expectError(err, nil)
	for _, segment := range []*metadatapb.Segment{object.GetSegment(), described.GetSegment()} {
		orders := segment.GetOrders()
		isExpired := orders.GetExpiry() <= int64(retained.getControlTime())
		if !segment.GetIsRetained() || len(orders.GetAliases()) != ids.TotalPieces || isExpired {
			retained.t.Fatalf("segment is %v, expected a retained one with 80 unexpired orders", segment)
		}
	}
}

func (retained *retainedFixture) expectErrors(ctx context.Context, objectError, segmentError error) {
	retained.t.Helper()
	_, err := retained.GetObject(ctx, retained.byVersion)
	retained.expectError(err, objectError)
	_, err = retained.GetSegment(ctx, retained.byID)
	retained.expectError(err, segmentError)
}

func (retained *retainedFixture) sweepAfter(duration time.Duration) {
	retained.groups.AdvanceTime(duration)
	sweep := &shardpb.Command{Command: &shardpb.Command_Sweep{Sweep: &shardpb.Sweep{RowLimit: 100}}}
	_, err := metadata.Propose(retained.t.Context(), retained.groups.GetGroup(ids.ShardID(0).Group()), sweep)
	retained.expectError(err, nil)
}

func TestRetainedSegmentHasItsLastHoldersUntilItExpires(t *testing.T) {
	retained := newRetainedFixture(t)
	retained.sweepAfter(objectlimit.GetRetentionPeriod(retainedSize))
	retained.expectSegment()
	retained.sweepAfter(time.Second)
	retained.expectErrors(retained.gatewayContext, objecterror.ErrObjectChanged, objecterror.ErrSegmentNotFound)
}

func TestRetainedSegmentIsReadableAfterARestore(t *testing.T) {
	retained := newRetainedFixture(t)
	retained.tickets.getIncarnation = func() ids.Incarnation { return 1 }
	retained.expectSegment()
}

// A deletion of the bucket seals this shard even if another one then refuses it.
func TestRetainedSegmentIsReadableUntilItsBucketIsPurged(t *testing.T) {
	retained := newRetainedFixture(t)
	begun, err := retained.BeginMutation(t.Context(), &metadatapb.BeginMutationRequest{BucketId: 1, Keys: []string{"key"}})
	retained.expectError(err, nil)
	_, err = retained.DeleteObjects(t.Context(), &metadatapb.DeleteObjectsRequest{
		BucketId: 1, Ticket: begun.GetTicket(), Objects: []*metadatapb.ObjectToDelete{{Key: "key"}},
	})
	retained.expectError(err, nil)
	proposeSeal := func(action shardpb.SetSeal_Action) {
		seal := &shardpb.Command_SetSeal{SetSeal: &shardpb.SetSeal{BucketId: 1, Attempt: 1, Action: action}}
		group := retained.groups.GetGroup(ids.ShardID(0).Group())
		_, err := metadata.Propose(t.Context(), group, &shardpb.Command{Command: seal})
		retained.expectError(err, nil)
	}
	proposeSeal(shardpb.SetSeal_ACTION_SEAL)
	retained.expectSegment()
	retained.expectErrors(t.Context(), objecterror.ErrBucketSealed, objecterror.ErrSegmentNotFound)
	proposeSeal(shardpb.SetSeal_ACTION_PURGE)
	retained.expectErrors(retained.gatewayContext, objecterror.ErrBucketSealed, objecterror.ErrSegmentNotFound)
}

func TestRetainedSegmentNeedsAGatewayAndItsBucket(t *testing.T) {
	retained := newRetainedFixture(t)
	retained.expectErrors(t.Context(), objecterror.ErrObjectChanged, objecterror.ErrSegmentNotFound)
	retained.account = 2
	retained.expectErrors(retained.gatewayContext, rpcerror.ErrPermissionDenied, rpcerror.ErrPermissionDenied)
	retained.byVersion.BucketId = 2
	retained.byID.BucketId = 2
	retained.expectErrors(retained.gatewayContext, objecterror.ErrObjectChanged, objecterror.ErrSegmentNotFound)
}

func (retained *retainedFixture) renewRetention() {
	request := proto.CloneOf(retained.byVersion)
	request.RenewsRetention = true
	_, err := retained.GetObject(retained.gatewayContext, request)
	retained.expectError(err, nil)
}

func TestRenewalsProlongARetentionUntilThePiecesArePurged(t *testing.T) {
	retained := newRetainedFixture(t)
	values := retained.getView().Settings
	trashLifetime := settings.GCInterval.Get(values) + settings.GCTrashRetention.Get(values)
	renewalPeriod := objectlimit.GetRetentionPeriod(0)
	for age := time.Duration(0); age <= trashLifetime; age += renewalPeriod {
		retained.renewRetention()
		retained.sweepAfter(renewalPeriod)
	}
	retained.expectSegment()
	retained.renewRetention()
	retained.sweepAfter(time.Second)
	retained.expectErrors(retained.gatewayContext, objecterror.ErrObjectChanged, objecterror.ErrSegmentNotFound)
}

func TestRetentionEndsAfterItsLastRenewal(t *testing.T) {
	retained := newRetainedFixture(t)
	retained.sweepAfter(objectlimit.GetRetentionPeriod(retainedSize))
	retained.renewRetention()
	retained.sweepAfter(objectlimit.GetRetentionPeriod(0))
	retained.expectSegment()
	retained.sweepAfter(time.Second)
	retained.expectErrors(retained.gatewayContext, objecterror.ErrObjectChanged, objecterror.ErrSegmentNotFound)
}
