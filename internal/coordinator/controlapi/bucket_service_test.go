package controlapi_test

import (
	"testing"

	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/controlerror"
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

// S3 clients take the refusal to create their own bucket for a success.
func TestAbandonedBucketDeletionDoesNotFollowALaterCreation(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	key := f.createCustomer("acme")
	id := f.createBucket(key, "photos", nil)
	begun := controltest.Must(f.buckets.BeginBucketCreation(f.newContext(key), &controlpb.BeginBucketCreationRequest{}))
	f.createBucket(key, "photos", controlerror.ErrBucketAlreadyOwned)
	_, err := f.buckets.DeleteBucket(f.newContext(key), &controlpb.DeleteBucketRequest{BucketId: id, ApplyDeadline: begun.ApplyDeadline})
	expectError(t, "DeleteBucket", err, objecterror.ErrApplyDeadlineExceeded)
}
