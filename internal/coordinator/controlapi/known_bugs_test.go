package controlapi_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// The replicated clock of the fixture stands still, as it does without a control leader.
func TestKeyExpiresByTheWallClockToo(t *testing.T) {
	const grace = 10 * time.Millisecond
	f := newFixture(t, controltest.Options{})
	oldKey := f.createCustomer("acme")
	controltest.Must(f.operator.RotateKey(t.Context(), oldKey.AccessKey, grace))
	expiresAt := time.Now().Add(grace)
	testcheck.WaitUntil(t, "the grace has ended by the wall clock", func() bool { return time.Now().After(expiresAt) })
	bug := testcheck.KnownBug{Name: "rotation-6", ExpectedError: errors.New("the key is accepted after its expiry date")}
	testcheck.ExpectFailure(t, bug, func() error {
		switch _, err := f.Leader.Server.GetAuthorizer().Authenticate(f.newContext(oldKey)); {
		case err == nil:
			return bug.ExpectedError
		case errors.Is(err, rpcerror.ErrUnauthenticated):
			return nil
		default:
			return err
		}
	})
}

func TestReportedDefaultRetentionHoldsIfAShardFailsDuringItsChange(t *testing.T) {
	shards := &configuredShards{}
	configureShard := func(ctx context.Context, shard ids.ShardID, command *shardpb.ConfigureBucket) error {
		if command.GetConfiguration().GetObjectLock().GetDefaultYears() > 0 {
			shards.setFirstUnavailable(true)
		}
		return shards.configureShard(ctx, shard, command)
	}
	f := newFixture(t, controltest.Options{ConfigureShard: configureShard})
	key := f.createCustomer("acme")
	bucketID := f.createBucket(key, "vault", nil)
	sendChange := func(requestNumber byte, change *metadatapb.BucketChange, expected error) {
		request := &controlpb.ConfigureBucketRequest{BucketId: bucketID, RequestId: []byte{15: requestNumber}, Change: change}
		_, err := f.buckets.ConfigureBucket(f.newContext(key), request)
		expectError(t, "ConfigureBucket", err, expected)
	}
	enabling := &metadatapb.BucketChange_Versioning{Versioning: metadatapb.Versioning_VERSIONING_ENABLED}
	sendChange(1, &metadatapb.BucketChange{Part: enabling}, nil)
	lock := &metadatapb.ObjectLock{DefaultMode: metadatapb.RetentionMode_RETENTION_MODE_COMPLIANCE, DefaultYears: 10}
	sendChange(2, &metadatapb.BucketChange{Part: &metadatapb.BucketChange_ObjectLock{ObjectLock: lock}}, rpcerror.ErrUnavailable)

	bucket := controltest.Must(f.buckets.ResolveBucket(f.newContext(key), &controlpb.ResolveBucketRequest{Name: "vault"}))
	bug := testcheck.KnownBug{Name: "retention-8", ExpectedError: errors.New("a shard applies an unreported default")}
	testcheck.ExpectFailure(t, bug, func() error {
		shards.mutex.Lock()
		defer shards.mutex.Unlock()
		reportedYears := bucket.GetObjectLock().GetDefaultYears()
		if appliedYears := shards.configurations[1].GetObjectLock().GetDefaultYears(); appliedYears != reportedYears {
			return fmt.Errorf("the default is %d years, and reported as %d: %w", appliedYears, reportedYears, bug.ExpectedError)
		}
		return nil
	})
}
