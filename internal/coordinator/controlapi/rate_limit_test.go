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
	f := newFixture(t, controltest.Options{})
	key := f.createCustomer("acme")
	bucket := ids.BucketID(f.createBucket(key, "photos", nil))
	changes := admin.AccountChanges{RequestsPerSecond: new(uint32(1))}
	controltest.Must(f.operator.UpdateAccount(t.Context(), "acme", changes))
	return func(phase admission.Phase) error {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(
			controlapi.AccessKeyHeader, key.AccessKey, controlapi.SecretKeyHeader, key.SecretKey,
			admission.ContinuationHeader, string(phase), admission.ShardCountHeader, "1000000",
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
