package controlapi_test

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func (f *fixture) getBucketPhase(name string) controlpb.BucketPhase {
	return f.Leader.State.FindBucket(name).GetPhase()
}

func TestLateBucketDeletionHasNoEffect(t *testing.T) {
	shards := &fakeShards{}
	var f *fixture
	var areSealsSlow atomic.Bool
	setSeal := func(ctx context.Context, shard ids.ShardID, seal *shardpb.SetSeal) error {
		if areSealsSlow.Load() && shard == 0 {
			f.Group.AdvanceTime(2 * objectlimit.ApplyTimeout)
		}
		return shards.setSeal(ctx, shard, seal)
	}
	f = newFixture(t, controltest.Options{SetSeal: setSeal})
	key := f.createCustomer("acme")
	id := f.createBucket(key, "photos", nil)
	deleteBucket := func(applyDeadline int64, expected error) {
		t.Helper()
		request := &controlpb.DeleteBucketRequest{BucketId: id, ApplyDeadline: applyDeadline}
		_, err := f.buckets.DeleteBucket(f.newContext(key), request)
		expectError(t, "DeleteBucket", err, expected)
	}

	begun := controltest.Must(f.buckets.BeginBucketCreation(f.newContext(key), &controlpb.BeginBucketCreationRequest{}))
	f.Group.AdvanceTime(2 * objectlimit.ApplyTimeout)
	deleteBucket(begun.ApplyDeadline, objecterror.ErrApplyDeadlineExceeded)

	areSealsSlow.Store(true)
	deleteBucket(0, objecterror.ErrApplyDeadlineExceeded)
	areSealsSlow.Store(false)

	shards.setConditions(true, false)
	deleteBucket(0, controlerror.ErrBucketNotEmpty)

	shards.setConditions(false, true)
	deleteBucket(0, rpcerror.ErrUnavailable)
	f.Group.AdvanceTime(2 * objectlimit.ApplyTimeout)
	testcheck.WaitUntil(t, "the abort of the deletion", func() bool {
		return f.getBucketPhase("photos") == controlpb.BucketPhase_BUCKET_PHASE_UNSEALING
	})
	shards.setConditions(false, false)
	testcheck.WaitUntil(t, "the end of the attempt", func() bool {
		return f.getBucketPhase("photos") == controlpb.BucketPhase_BUCKET_PHASE_ACTIVE
	})
	shards.expectAction(t, shardpb.SetSeal_ACTION_UNSEAL)
}

func TestSlowDeletionDelaysNoOtherAccount(t *testing.T) {
	const slowBucketID = 1
	var isInterrupted, isResuming atomic.Bool
	isInterrupted.Store(true)
	setSeal := func(_ context.Context, _ ids.ShardID, seal *shardpb.SetSeal) error {
		if isInterrupted.Load() {
			return rpcerror.ErrUnavailable
		}
		if seal.BucketId == slowBucketID {
			isResuming.Store(true)
			<-t.Context().Done()
		}
		return nil
	}
	f := newFixture(t, controltest.Options{SetSeal: setSeal})
	interruptDeletion := func(name string) {
		key := f.createCustomer(name)
		request := &controlpb.DeleteBucketRequest{BucketId: f.createBucket(key, name, nil)}
		isInterrupted.Store(true)
		_, err := f.buckets.DeleteBucket(f.newContext(key), request)
		expectError(t, "DeleteBucket", err, rpcerror.ErrUnavailable)
		isInterrupted.Store(false)
	}
	interruptDeletion("large")
	testcheck.WaitUntil(t, "the resumption of the slow deletion", isResuming.Load)
	interruptDeletion("small")
	testcheck.WaitUntil(t, "the end of the other deletion", func() bool {
		return f.getBucketPhase("small") == controlpb.BucketPhase_BUCKET_PHASE_ACTIVE
	})
}

func TestNewBucketNameMustBeAHostName(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	key := f.createCustomer("acme")
	for _, name := range []string{"logs.-2027", "logs-.2027", "xn--logs", "logs-s3alias"} {
		f.createBucket(key, name, controlerror.ErrInvalidBucketName)
	}
}

func TestCreationOfAnExistingBucketIgnoresTheRulesForNewNames(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	key := f.createCustomer("acme")
	account := controltest.Must(f.operator.GetAccount(t.Context(), "acme"))
	creation := &controlpb.CreateBucket{AccountId: account.ID, Name: "xn--logs"}
	controltest.Must(control.ProposeCore(t.Context(), f.Group,
		&controlpb.Command{Operation: &controlpb.Command_CreateBucket{CreateBucket: creation}}))
	f.createBucket(key, creation.Name, controlerror.ErrBucketAlreadyOwned)
}

func TestDeletionThatAnotherDriverHasFinishedSucceeds(t *testing.T) {
	var f *fixture
	var hasDelayedPurge atomic.Bool
	setSeal := func(ctx context.Context, _ ids.ShardID, seal *shardpb.SetSeal) error {
		if seal.Action != shardpb.SetSeal_ACTION_PURGE || hasDelayedPurge.Swap(true) {
			return nil
		}
		// The resume loop is the other driver.
		err := poll.WaitUntil(ctx, time.Millisecond, func() error {
			if f.Leader.State.GetBucket(ids.BucketID(seal.BucketId)) != nil {
				return errors.New("the bucket still exists")
			}
			return nil
		})
		return cmp.Or(err, objecterror.ErrStaleSealAttempt)
	}
	f = newFixture(t, controltest.Options{SetSeal: setSeal})
	key := f.createCustomer("acme")
	request := &controlpb.DeleteBucketRequest{BucketId: f.createBucket(key, "photos", nil)}
	_, err := f.buckets.DeleteBucket(f.newContext(key), request)
	expectError(t, "DeleteBucket", err, nil)
}
