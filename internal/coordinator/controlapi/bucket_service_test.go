package controlapi_test

import (
	"testing"

	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func TestBucketIsNotCreatedAfterItsApplyDeadline(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	key := f.createCustomer("acme")
	begun := controltest.Must(f.buckets.BeginBucketCreation(f.newContext(key), &controlpb.BeginBucketCreationRequest{}))
	f.Group.AdvanceTime(objectlimit.ApplyTimeout + 1)
	_, err := f.buckets.CreateBucket(f.newContext(key),
		&controlpb.CreateBucketRequest{Name: "photos", RequestId: make([]byte, 16), ApplyDeadline: begun.ApplyDeadline})
	expectError(t, "CreateBucket", err, objecterror.ErrApplyDeadlineExceeded)
	f.createBucket(key, "photos", nil)
}

func TestAbandonedBucketCreationDoesNotFollowALaterOne(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	key := f.createCustomer("acme")
	begun := controltest.Must(f.buckets.BeginBucketCreation(f.newContext(key), &controlpb.BeginBucketCreationRequest{}))
	f.createBucket(key, "photos", nil)
	_, err := f.buckets.CreateBucket(f.newContext(key),
		&controlpb.CreateBucketRequest{Name: "photos", RequestId: make([]byte, 16), ApplyDeadline: begun.ApplyDeadline})
	expectError(t, "CreateBucket", err, objecterror.ErrApplyDeadlineExceeded)
}
