package controlapi_test

import (
	"errors"
	"testing"

	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/rpc/admission"
)

// newLimitedDeletion returns a function that authorizes one call of a bulk deletion at the lowest rate limit.
func newLimitedDeletion(t *testing.T) func(admission.Phase) error {
	authorizeCall := newLimitedAccount(t)
	return func(phase admission.Phase) error { return authorizeCall(phase, "1000000") }
}

// newLimitedAccount returns a function that authorizes a later call of an operation on shardCount shards.
func newLimitedAccount(t *testing.T) func(phase admission.Phase, shardCount string) error {
	f := newFixture(t, controltest.Options{})
	key := f.createCustomer("acme")
	bucket := ids.BucketID(f.createBucket(key, "photos", nil))
	changes := admin.AccountChanges{RequestsPerSecond: new(uint32(1))}
	controltest.Must(f.operator.UpdateAccount(t.Context(), "acme", changes))
	return func(phase admission.Phase, shardCount string) error {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(
			controlapi.AccessKeyHeader, key.AccessKey, controlapi.SecretKeyHeader, key.SecretKey,
			admission.ContinuationHeader, string(phase), admission.ShardCountHeader, shardCount,
		))
		_, err := f.Leader.Server.GetAuthorizer().AuthorizeBucket(ctx, bucket, controlapi.AccessWrite)
		return err
	}
}

func TestBothRoundsOfABulkDeletionFitTheLowestRateLimit(t *testing.T) {
	authorizeCall := newLimitedDeletion(t)
	for range 2 * controltest.ShardCount {
		testcheck.RequireNoError(t, authorizeCall(admission.PhaseDefault))
	}
	testcheck.WaitUntil(t, "continuations are rate limited", func() bool {
		return errors.Is(authorizeCall(admission.PhaseDefault), controlerror.ErrRateLimited)
	})
}

func TestCommitsPrecedeOtherCallsAtTheRateLimit(t *testing.T) {
	authorizeCall := newLimitedDeletion(t)
	for _, phase := range []admission.Phase{admission.PhaseDefault, admission.PhaseCommit} {
		for range controltest.ShardCount {
			testcheck.RequireNoError(t, authorizeCall(phase))
		}
		testcheck.WaitUntil(t, "the rate limit in phase "+string(phase), func() bool {
			return errors.Is(authorizeCall(phase), controlerror.ErrRateLimited)
		})
	}
}

func TestBulkDeletionsDoNotStarveAnAdmittedTransfer(t *testing.T) {
	authorizeCall := newLimitedAccount(t)
	testcheck.WaitUntil(t, "an accepted call of the transfer", func() bool {
		for authorizeCall(admission.PhaseDefault, "1000000") == nil {
			testcheck.RequireNoError(t, authorizeCall(admission.PhaseCommit, "1000000"))
		}
		return authorizeCall(admission.PhaseDefault, "1") == nil
	})
}

func TestNewTransferNeedsOnlyTheBalanceOfAListingCall(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	key := f.createCustomer("acme")
	bucket := f.createBucket(key, "photos", nil)
	changes := admin.AccountChanges{RequestsPerSecond: new(uint32(1))}
	controltest.Must(f.operator.UpdateAccount(t.Context(), "acme", changes))
	// The follower must catch up to know this key, and then knows the limit too.
	key = controltest.Must(f.operator.CreateKey(t.Context(), "acme", admin.KeyScope{}))
	for range controltest.ShardCount - 1 {
		f.expectAccess(key, bucket, controlapi.AccessList, nil)
	}
	f.expectAccess(key, bucket, controlapi.AccessRead, nil)
}
