package controlapi_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

type fixture struct {
	*controltest.Cluster
	t        testing.TB
	operator *admin.Client
	buckets  controlpb.BucketsClient
}

func newFixture(t *testing.T, options controltest.Options) *fixture {
	t.Parallel()
	return startFixture(t, options)
}

func startFixture(t testing.TB, options controltest.Options) *fixture {
	cluster := controltest.NewCluster(t, options)
	return &fixture{
		Cluster: cluster, t: t, operator: admin.New(cluster.NewRouter(pki.RoleAdmin)),
		buckets: controlpb.NewBucketsClient(cluster.Connect(cluster.Leader, nil)),
	}
}

func expectError(t testing.TB, operation string, err, expected error) {
	t.Helper()
	if !errors.Is(rpcerror.FromStatus(err), expected) {
		t.Fatalf("%s returned %v, expected %v", operation, err, expected)
	}
}

func (f *fixture) createCustomer(name string) admin.Key {
	controltest.Must(f.operator.CreateAccount(f.t.Context(), name, admin.AccountLimits{}))
	return controltest.Must(f.operator.CreateKey(f.t.Context(), name, admin.KeyScope{}))
}

// newContext carries key both for gRPC calls and for direct calls of the Authorizer.
func (f *fixture) newContext(key admin.Key) context.Context {
	headers := metadata.Pairs(controlapi.AccessKeyHeader, key.AccessKey, controlapi.SecretKeyHeader, key.SecretKey)
	return metadata.NewIncomingContext(metadata.NewOutgoingContext(f.t.Context(), headers), headers)
}

func (f *fixture) createBucket(key admin.Key, name string, expected error) uint64 {
	f.t.Helper()
	bucket, err := f.buckets.CreateBucket(
		f.newContext(key), &controlpb.CreateBucketRequest{Name: name, RequestId: []byte(rand.Text()[:16])},
	)
	expectError(f.t, "CreateBucket", err, expected)
	return bucket.GetId()
}

func (f *fixture) expectAccess(key admin.Key, bucket uint64, access controlapi.Access, expected error) {
	f.t.Helper()
	_, err := f.Follower.Server.GetAuthorizer().AuthorizeBucket(f.newContext(key), ids.BucketID(bucket), access)
	expectError(f.t, "AuthorizeBucket", err, expected)
}

func TestKeysAreConfinedToTheirScope(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	owner, other := f.createCustomer("owner"), f.createCustomer("other")
	photos, logs := f.createBucket(owner, "photos", nil), f.createBucket(owner, "logs", nil)
	f.createBucket(owner, "photos", controlerror.ErrBucketAlreadyOwned)
	f.createBucket(other, "photos", controlerror.ErrBucketExists)
	reader := controltest.Must(
		f.operator.CreateKey(t.Context(), "owner", admin.KeyScope{ReadOnly: true, Buckets: []string{"photos"}}),
	)

	f.expectAccess(owner, photos, controlapi.AccessUpload, nil)
	f.expectAccess(owner, logs+1, controlapi.AccessRead, controlerror.ErrBucketNotFound)
	f.expectAccess(other, photos, controlapi.AccessRead, rpcerror.ErrPermissionDenied)
	f.expectAccess(reader, photos, controlapi.AccessRead, nil)
	f.expectAccess(reader, photos, controlapi.AccessWrite, rpcerror.ErrPermissionDenied)
	f.expectAccess(reader, logs, controlapi.AccessRead, rpcerror.ErrPermissionDenied)
	f.expectAccess(
		admin.Key{AccessKey: owner.AccessKey, SecretKey: other.SecretKey},
		photos,
		controlapi.AccessRead,
		rpcerror.ErrUnauthenticated,
	)
	f.expectAccess(admin.Key{}, photos, controlapi.AccessRead, rpcerror.ErrUnauthenticated)
	for _, key := range []admin.Key{other, reader} {
		_, err := f.buckets.DeleteBucket(f.newContext(key), &controlpb.DeleteBucketRequest{BucketId: photos})
		expectError(t, "DeleteBucket", err, rpcerror.ErrPermissionDenied)
	}
	for expectedCount, key := range []admin.Key{other, reader, owner} {
		list := controltest.Must(f.buckets.ListBuckets(f.newContext(key), &controlpb.ListBucketsRequest{}))
		if len(list.Buckets) != expectedCount {
			t.Fatalf("ListBuckets returned %v, expected %d buckets", list, expectedCount)
		}
	}
	err := kv.ScanPrefix(f.Group.CloneStore(), nil, func(_, value []byte) error {
		if bytes.Contains(value, []byte(owner.SecretKey)) {
			return errors.New("the store contains a secret key")
		}
		return nil
	})
	expectError(t, "scan of the store", err, nil)
}

func TestKeyAndAccountLifeCycle(t *testing.T) {
	f, ctx := newFixture(t, controltest.Options{}), t.Context()
	oldKey := f.createCustomer("acme")
	bucket := f.createBucket(oldKey, "photos", nil)
	newKey := controltest.Must(f.operator.RotateKey(ctx, oldKey.AccessKey, time.Minute))
	f.expectAccess(oldKey, bucket, controlapi.AccessWrite, nil)
	f.Group.AdvanceTime(time.Minute)
	f.expectAccess(oldKey, bucket, controlapi.AccessRead, rpcerror.ErrUnauthenticated)
	f.expectAccess(newKey, bucket, controlapi.AccessWrite, nil)

	controltest.Must(f.operator.UpdateAccount(ctx, "acme", admin.AccountChanges{Suspended: new(true)}))
	f.expectAccess(newKey, bucket, controlapi.AccessRead, controlerror.ErrAccountSuspended)
	controltest.Must(
		f.operator.UpdateAccount(
			ctx, "acme", admin.AccountChanges{Suspended: new(false), RequestsPerSecond: new(uint32(1))},
		),
	)
	f.expectAccess(newKey, bucket, controlapi.AccessRead, nil)
	testcheck.WaitUntil(t, "requests are rate limited", func() bool {
		_, err := f.Follower.Server.GetAuthorizer().Authenticate(f.newContext(newKey))
		return errors.Is(err, controlerror.ErrRateLimited)
	})

	gateway := controlpb.NewCredentialsClient(f.Connect(f.Follower, nil))
	request := &controlpb.GetCredentialRequest{AccessKey: newKey.AccessKey}
	if credential := controltest.Must(gateway.GetCredential(ctx, request)); credential.SecretKey != newKey.SecretKey {
		t.Fatal("the follower derives another secret than the leader")
	}
	expectError(t, "RevokeKey", f.operator.RevokeKey(ctx, newKey.AccessKey), nil)
	_, err := gateway.GetCredential(ctx, request)
	expectError(t, "GetCredential", err, rpcerror.ErrUnauthenticated)
}

func TestLeakedKeyCannotBlockTheListingOfKeys(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.createCustomer("acme")
	createManager := func() admin.Key {
		return controltest.Must(f.operator.CreateKey(t.Context(), "acme", admin.KeyScope{Permissions: []string{"manage-keys"}}))
	}
	accounts := controlpb.NewAccountsClient(f.Connect(f.Leader, nil))
	listKeys := func(key admin.Key) error {
		_, err := accounts.ListKeys(f.newContext(key), &controlpb.ListKeysRequest{})
		return rpcerror.FromStatus(err)
	}
	leakedKey := createManager()
	for range 5 {
		ownerKey := createManager()
		testcheck.WaitUntil(t, "the leaked key is rate limited", func() bool {
			// The calls are concurrent, because sequential ones stay below the rate limit on a loaded machine.
			failures := make([]error, 32)
			var calls sync.WaitGroup
			for index := range failures {
				calls.Go(func() { failures[index] = listKeys(leakedKey) })
			}
			calls.Wait()
			return errors.Is(errors.Join(failures...), controlerror.ErrRateLimited)
		})
		testcheck.RequireNoError(t, listKeys(ownerKey))
	}
}

func TestListingOfAllShardsFitsALowerRateLimit(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	bucket := f.createBucket(f.createCustomer("acme"), "photos", nil)
	reader := controltest.Must(f.operator.CreateKey(t.Context(), "acme", admin.KeyScope{ReadOnly: true}))
	changes := admin.AccountChanges{RequestsPerSecond: new(uint32(1))}
	controltest.Must(f.operator.UpdateAccount(t.Context(), "acme", changes))
	for range controltest.ShardCount {
		f.expectAccess(reader, bucket, controlapi.AccessList, nil)
	}
	testcheck.WaitUntil(t, "listings are rate limited", func() bool {
		authorizer := f.Follower.Server.GetAuthorizer()
		_, err := authorizer.AuthorizeBucket(f.newContext(reader), ids.BucketID(bucket), controlapi.AccessList)
		return errors.Is(err, controlerror.ErrRateLimited)
	})
}

func TestLaggingReplicaNeverDeniesNewKey(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.SetFollowerPaused(true)
	key := f.createCustomer("acme")
	bucket := f.createBucket(key, "photos", nil)
	ctx, cancel := context.WithTimeout(f.newContext(key), 100*time.Millisecond)
	defer cancel()
	_, err := f.Follower.Server.GetAuthorizer().Authenticate(ctx)
	expectError(t, "Authenticate on a paused replica", err, context.DeadlineExceeded)
	time.AfterFunc(20*time.Millisecond, func() { f.SetFollowerPaused(false) })
	f.expectAccess(key, bucket, controlapi.AccessUpload, nil)
}

// fakeShards models the seals of one bucket, whose objects are in shard 0.
type fakeShards struct {
	mutex                   sync.Mutex
	hasObjects, isShardDown bool
	actions                 [controltest.ShardCount]shardpb.SetSeal
}

func (shards *fakeShards) setSeal(_ context.Context, shard ids.ShardID, seal *shardpb.SetSeal) error {
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	row := &shards.actions[shard]
	isSeal := seal.Action == shardpb.SetSeal_ACTION_SEAL
	switch {
	case shard == 1 && shards.isShardDown:
		return rpcerror.ErrUnavailable
	case isSeal && shard == 0 && shards.hasObjects:
		return objecterror.ErrBucketHasObjects
	case isSeal && seal.Attempt <= row.Attempt && row.Action == shardpb.SetSeal_ACTION_UNSEAL:
		return objecterror.ErrStaleSealAttempt
	case seal.Attempt >= row.Attempt && row.Action != shardpb.SetSeal_ACTION_PURGE:
		row.Attempt, row.Action = seal.Attempt, seal.Action
	}
	return nil
}

func (shards *fakeShards) setConditions(hasObjects, isShardDown bool) {
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	shards.hasObjects, shards.isShardDown = hasObjects, isShardDown
}

func (shards *fakeShards) expectAction(t *testing.T, expected shardpb.SetSeal_Action) {
	t.Helper()
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	for shard := range shards.actions {
		if actual := shards.actions[shard].Action; actual != expected {
			t.Fatalf("last action of shard %d is %s, expected %s", shard, actual, expected)
		}
	}
}

func TestBucketDeletionIsUndoneOrResumed(t *testing.T) {
	shards := &fakeShards{hasObjects: true}
	f := newFixture(t, controltest.Options{SetSeal: shards.setSeal})
	key := f.createCustomer("acme")
	id := f.createBucket(key, "photos", nil)
	deleteBucket := func(expected error) {
		t.Helper()
		_, err := f.buckets.DeleteBucket(f.newContext(key), &controlpb.DeleteBucketRequest{BucketId: id})
		expectError(t, "DeleteBucket", err, expected)
	}
	deleteBucket(controlerror.ErrBucketNotEmpty)
	shards.expectAction(t, shardpb.SetSeal_ACTION_UNSEAL)

	shards.setConditions(false, true)
	deleteBucket(rpcerror.ErrUnavailable)
	f.Group.SetLeader(false)
	shards.setConditions(false, false)
	f.Group.SetLeader(true)
	testcheck.WaitUntil(t, "the next term completes the deletion", func() bool {
		return f.Leader.State.FindBucket("photos") == nil
	})
	shards.expectAction(t, shardpb.SetSeal_ACTION_PURGE)

	newID := f.createBucket(key, "photos", nil)
	deleteBucket(nil)
	bucket := controltest.Must(
		f.buckets.ResolveBucket(f.newContext(key), &controlpb.ResolveBucketRequest{Name: "photos"}),
	)
	if bucket.Id != newID {
		t.Fatalf("after a repeated deletion the name resolves to %d, expected %d", bucket.Id, newID)
	}
}

func BenchmarkAuthorizeBucket(b *testing.B) {
	f := startFixture(b, controltest.Options{})
	key := f.createCustomer("acme")
	bucket := ids.BucketID(f.createBucket(key, "photos", nil))
	ctx := f.newContext(key)
	authorizer := f.Follower.Server.GetAuthorizer()
	for b.Loop() {
		controltest.Must(authorizer.AuthorizeBucket(ctx, bucket, controlapi.AccessUpload))
	}
}

func TestReusedRequestIDReturnsNoSecretOfAnotherKey(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	existingKey := f.createCustomer("first")
	f.createCustomer("second")
	coordinators := f.NewRouter(pki.RoleAdmin)
	createKey := func(keyID string) error {
		operation := &controlpb.OperatorCommand_CreateKey{
			CreateKey: &controlpb.CreateKey{Id: keyID, AccountName: "second"},
		}
		request := &adminpb.ExecuteCommandRequest{
			RequestId: make([]byte, 16), Command: &controlpb.OperatorCommand{Operation: operation},
		}
		_, err := router.CallMethod(t.Context(), coordinators, ids.ControlGroup,
			adminpb.NewAdminClient, adminpb.AdminClient.ExecuteCommand, request)
		return err
	}
	newKeyID := rand.Text()
	expectError(t, "create_key", createKey(newKeyID), nil)
	expectError(t, "a retry of create_key", createKey(newKeyID), nil)
	expectError(t, "create_key with an existing ID", createKey(existingKey.AccessKey), controlerror.ErrAlreadyExists)
}
