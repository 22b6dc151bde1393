package controlapi_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// configuredShards stores the configuration of one bucket in each shard.
type configuredShards struct {
	mutex              sync.Mutex
	isFirstUnavailable bool
	configurations     [controltest.ShardCount]*metadatapb.BucketConfiguration
}

func (shards *configuredShards) configureShard(_ context.Context, shard ids.ShardID, command *shardpb.ConfigureBucket,
) error {
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	if shard == 0 && shards.isFirstUnavailable {
		return rpcerror.ErrUnavailable
	}
	if command.GetConfiguration().GetRevision() > shards.configurations[shard].GetRevision() {
		shards.configurations[shard] = command.GetConfiguration()
	}
	return nil
}

func (shards *configuredShards) setFirstUnavailable(isUnavailable bool) {
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	shards.isFirstUnavailable = isUnavailable
}

func (shards *configuredShards) expectVersioning(t *testing.T, expected metadatapb.Versioning) {
	t.Helper()
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	for shard, configuration := range shards.configurations {
		if configuration.GetVersioning() != expected {
			t.Fatalf("shard %d has %s, expected %s", shard, configuration.GetVersioning(), expected)
		}
	}
}

func TestVersioningIsReportedOnlyWhileEveryShardHasIt(t *testing.T) {
	const (
		unversioned = metadatapb.Versioning_VERSIONING_UNVERSIONED
		enabled     = metadatapb.Versioning_VERSIONING_ENABLED
		suspended   = metadatapb.Versioning_VERSIONING_SUSPENDED
	)
	shards := &configuredShards{isFirstUnavailable: true}
	f := newFixture(t, controltest.Options{ConfigureShard: shards.configureShard})
	key := f.createCustomer("acme")
	id := f.createBucket(key, "photos", nil)
	newRequest := func(number byte, versioning metadatapb.Versioning) *controlpb.ConfigureBucketRequest {
		return &controlpb.ConfigureBucketRequest{
			BucketId: id, RequestId: []byte{15: number},
			Change: &metadatapb.BucketChange{Part: &metadatapb.BucketChange_Versioning{Versioning: versioning}},
		}
	}
	sendRequest := func(request *controlpb.ConfigureBucketRequest, expected error) {
		t.Helper()
		_, err := f.buckets.ConfigureBucket(f.newContext(key), request)
		expectError(t, "ConfigureBucket", err, expected)
	}
	getVersioning := func() metadatapb.Versioning {
		request := &controlpb.ResolveBucketRequest{Name: "photos"}
		return controltest.Must(f.buckets.ResolveBucket(f.newContext(key), request)).GetVersioning()
	}

	sendRequest(newRequest(1, enabled), rpcerror.ErrUnavailable)
	if actual := getVersioning(); actual != unversioned {
		t.Fatalf("a partly enabled bucket is reported as %s, expected %s", actual, unversioned)
	}
	shards.setFirstUnavailable(false)
	testcheck.WaitUntil(t, "the resumed publication", func() bool { return getVersioning() == enabled })
	shards.expectVersioning(t, enabled)

	shards.setFirstUnavailable(true)
	sendRequest(newRequest(2, suspended), rpcerror.ErrUnavailable)
	if actual := getVersioning(); actual != suspended {
		t.Fatalf("a partly suspended bucket is reported as %s, expected %s", actual, suspended)
	}
	shards.setFirstUnavailable(false)
	sendRequest(newRequest(3, enabled), nil)

	// A repeated, a late, an invalid and an unauthorized request have no effect.
	sendRequest(newRequest(2, suspended), nil)
	late := newRequest(4, suspended)
	late.ApplyDeadline = 1
	sendRequest(late, objecterror.ErrApplyDeadlineExceeded)
	sendRequest(newRequest(5, unversioned), rpcerror.ErrInvalidArgument)
	key = f.createCustomer("other")
	sendRequest(newRequest(6, suspended), rpcerror.ErrPermissionDenied)
	shards.expectVersioning(t, enabled)
}

func TestReportedDefaultRetentionHoldsDuringTheOutageOfAShard(t *testing.T) {
	shards := &configuredShards{}
	f := newFixture(t, controltest.Options{ConfigureShard: shards.configureShard})
	key := f.createCustomer("acme")
	id := f.createBucket(key, "vault", nil)
	var requestNumber byte
	sendChange := func(change *metadatapb.BucketChange, expected error) {
		t.Helper()
		requestNumber++
		request := &controlpb.ConfigureBucketRequest{BucketId: id, RequestId: []byte{15: requestNumber}, Change: change}
		_, err := f.buckets.ConfigureBucket(f.newContext(key), request)
		expectError(t, "ConfigureBucket", err, expected)
	}
	setDefault := func(lock *metadatapb.ObjectLock, expected error) {
		t.Helper()
		sendChange(&metadatapb.BucketChange{Part: &metadatapb.BucketChange_ObjectLock{ObjectLock: lock}}, expected)
		request := &controlpb.ResolveBucketRequest{Name: "vault"}
		reported := controltest.Must(f.buckets.ResolveBucket(f.newContext(key), request)).GetObjectLock()
		shards.mutex.Lock()
		defer shards.mutex.Unlock()
		if applied := shards.configurations[1].GetObjectLock(); !proto.Equal(reported, applied) {
			t.Fatalf("the default is reported as %v, expected %v, which a working shard applies", reported, applied)
		}
	}
	compliance := &metadatapb.ObjectLock{DefaultMode: metadatapb.RetentionMode_RETENTION_MODE_COMPLIANCE, DefaultYears: 10}
	enabling := &metadatapb.BucketChange_Versioning{Versioning: metadatapb.Versioning_VERSIONING_ENABLED}
	sendChange(&metadatapb.BucketChange{Part: enabling}, nil)
	setDefault(compliance, nil)
	shards.setFirstUnavailable(true)
	setDefault(&metadatapb.ObjectLock{}, rpcerror.ErrUnavailable)
	setDefault(compliance, rpcerror.ErrUnavailable)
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
	f.SetFollowerPaused(true)
	sendChange(2, &metadatapb.BucketChange{Part: &metadatapb.BucketChange_ObjectLock{ObjectLock: lock}}, rpcerror.ErrUnavailable)

	resolveBucket := func() *controlpb.BucketInfo {
		return controltest.Must(f.buckets.ResolveBucket(f.newContext(key), &controlpb.ResolveBucketRequest{Name: "vault"}))
	}
	if bucket := resolveBucket(); !bucket.GetIsObjectLockPending() {
		t.Errorf("the lock %v is reported as exact while a coordinator lacks the change", bucket.GetObjectLock())
	}
	// A change of another part must not prevent the confirmation.
	sendChange(3, &metadatapb.BucketChange{Part: enabling}, rpcerror.ErrUnavailable)
	f.SetFollowerPaused(false)
	testcheck.WaitUntil(t, "the end of the change", func() bool { return !resolveBucket().GetIsObjectLockPending() })
	if reported := resolveBucket().GetObjectLock(); !proto.Equal(reported, lock) {
		t.Errorf("the default is reported as %v, expected %v, which a working shard applies", reported, lock)
	}
	if pending := f.Leader.State.ListBucketsWithPendingConfiguration(); len(pending) != 1 {
		t.Errorf("%d configurations await their publication, expected 1", len(pending))
	}
}

// The delay only lets the rounds overlap. Each second of a stall of the test admits 12 more.
func TestBurstOfBucketChangesStartsFewRounds(t *testing.T) {
	const bucketCount = 200
	var roundCount atomic.Int64
	var hasManyRounds atomic.Bool
	configureShard := func(_ context.Context, shard ids.ShardID, _ *shardpb.ConfigureBucket) error {
		if shard == 0 {
			defer roundCount.Add(-1)
			if roundCount.Add(1) > bucketCount/2 {
				hasManyRounds.Store(true)
			}
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	}
	f := newFixture(t, controltest.Options{ConfigureShard: configureShard})
	key := f.createCustomer("acme")
	var requests []*controlpb.ConfigureBucketRequest
	enabling := &metadatapb.BucketChange_Versioning{Versioning: metadatapb.Versioning_VERSIONING_ENABLED}
	for index := range bucketCount {
		requests = append(requests, &controlpb.ConfigureBucketRequest{
			BucketId:  f.createBucket(key, fmt.Sprint("bucket-", index), nil),
			RequestId: []byte{0: 1, 15: byte(index)}, Change: &metadatapb.BucketChange{Part: enabling},
		})
	}
	var changes sync.WaitGroup
	for _, request := range requests {
		changes.Go(func() {
			if _, err := f.buckets.ConfigureBucket(f.newContext(key), request); err != nil {
				t.Errorf("ConfigureBucket of bucket %d returned %v, expected nil", request.BucketId, err)
			}
		})
	}
	changes.Wait()
	if hasManyRounds.Load() {
		t.Errorf("over %d rounds ran at once, expected about 12", bucketCount/2)
	}
}
