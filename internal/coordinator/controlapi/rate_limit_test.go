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

func TestBothRoundsOfABulkDeletionFitTheLowestRateLimit(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	key := f.createCustomer("acme")
	bucket := ids.BucketID(f.createBucket(key, "photos", nil))
	changes := admin.AccountChanges{RequestsPerSecond: new(uint32(1))}
	controltest.Must(f.operator.UpdateAccount(t.Context(), "acme", changes))
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(
		controlapi.AccessKeyHeader, key.AccessKey, controlapi.SecretKeyHeader, key.SecretKey,
		admission.ContinuationHeader, "true", admission.ShardCountHeader, "1000000",
	))
	authorizeCall := func() error {
		_, err := f.Leader.Server.GetAuthorizer().AuthorizeBucket(ctx, bucket, controlapi.AccessWrite)
		return err
	}
	for range 2 * controltest.ShardCount {
		testcheck.RequireNoError(t, authorizeCall())
	}
	testcheck.WaitUntil(t, "continuations are rate limited", func() bool {
		return errors.Is(authorizeCall(), controlerror.ErrRateLimited)
	})
}
