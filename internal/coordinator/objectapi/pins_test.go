package objectapi

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// pinAndOverwrite returns the request for a segment whose record has been deleted.
func (f *fixture) pinAndOverwrite() *metadatapb.GetSegmentRequest {
	f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80)))
	request := &metadatapb.PinSegmentsRequest{BucketId: 1, Key: "key", EndOffset: 1<<64 - 1}
	_, err := f.PinSegments(f.t.Context(), request)
	f.expectError(err, rpcerror.ErrPermissionDenied)
	response, err := f.PinSegments(peerauth.WithPeer(f.t.Context(), peerauth.Peer{Role: pki.RoleGateway}), request)
	f.expectError(err, nil)
	f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80)))
	pinned := response.GetSegments()[0]
	return &metadatapb.GetSegmentRequest{BucketId: 1, SegmentId: pinned.GetSegmentId(), Pin: pinned.GetPin()}
}

func TestPinRenewsTheOrdersOfADeletedSegment(t *testing.T) {
	f := newFixture(t, 140)
	request := f.pinAndOverwrite()
	t.Logf("a pin has %d bytes", len(request.GetPin()))
	f.groups.AdvanceTime(objectlimit.PinLifetime - time.Hour)
	response, err := f.GetSegment(t.Context(), request)
	f.expectError(err, nil)
	if expiry := response.GetSegment().GetOrders().GetExpiry(); expiry <= int64(f.getControlTime()) {
		t.Fatalf("the orders expire at %d, expected a time after %d", expiry, f.getControlTime())
	}

	f.groups.AdvanceTime(2 * time.Hour)
	bug := testcheck.KnownBug{Name: "witness-2", Symptom: objecterror.ErrSegmentNotFound}
	testcheck.ExpectFailure(t, bug, func() error {
		_, err := f.GetSegment(t.Context(), request)
		return err
	})
}

func TestPinIsValidOnlyInItsScope(t *testing.T) {
	type lookup = metadatapb.GetSegmentRequest
	for name, change := range map[string]func(*fixture, *lookup){
		"absent":         func(_ *fixture, request *lookup) { request.Pin = nil },
		"truncated":      func(_ *fixture, request *lookup) { request.Pin = request.Pin[:1] },
		"altered expiry": func(_ *fixture, request *lookup) { request.Pin[pinOffsetExpiry]++ },
		"altered record": func(_ *fixture, request *lookup) { request.Pin[pinOffsetRecord+100]++ },
		"other segment":  func(_ *fixture, request *lookup) { request.SegmentId[len(request.SegmentId)-1]++ },
		"other account": func(f *fixture, request *lookup) {
			f.account = 2
			request.BucketId = 2
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 140)
			request := f.pinAndOverwrite()
			change(f, request)
			_, err := f.GetSegment(t.Context(), request)
			f.expectError(err, objecterror.ErrSegmentNotFound)
		})
	}
}

func TestPinIsValidAfterARestore(t *testing.T) {
	f := newFixture(t, 140)
	request := f.pinAndOverwrite()
	f.tickets.getIncarnation = func() ids.Incarnation { return 1 }
	_, err := f.GetSegment(t.Context(), request)
	f.expectError(err, nil)
}

func TestPinDoesNotReplaceAuthorization(t *testing.T) {
	f := newFixture(t, 140)
	request := f.pinAndOverwrite()
	f.account = 2
	_, err := f.GetSegment(t.Context(), request)
	f.expectError(err, rpcerror.ErrPermissionDenied)
}
