package controlapi

import (
	"context"
	"crypto/subtle"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/base/macpool"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// The gRPC metadata keys of a customer's credential.
const (
	AccessKeyHeader = "nimbara-access-key"
	SecretKeyHeader = "nimbara-secret-key"
)

// secretSize bytes encode to the 40 characters of an S3 secret key.
const secretSize = 30

// Access is the kind of a customer request.
type Access uint8

const (
	// AccessRead returns an object or its attributes.
	AccessRead Access = iota + 1
	// AccessWrite changes or deletes data without adding any. It is refused to a
	// read-only key. The commit checks the permission of its operation.
	AccessWrite
	// AccessUpload is AccessWrite that is also refused to an account over its quota.
	AccessUpload
	// AccessList is one shard's part of a listing, which asks all shards at once.
	AccessList
	// AccessAddition is AccessUpload for a commit that adds a row or attributes, but no segment.
	AccessAddition
	// AccessDeleteMarker is AccessWrite that is also refused to an account whose object metadata is at its quota.
	AccessDeleteMarker
	// AccessDescription describes a bucket. It needs no permission.
	AccessDescription
	// AccessScopedList is one coordinator's part of a listing, which counts as a whole request.
	AccessScopedList
	// AccessAccount concerns the account's keys or usage. These calls have their own rate limits instead of the
	// account's, which a leaked key could use up.
	AccessAccount
	// AccessUploadParts describes one unfinished upload. It needs the permission to list or, to complete it, to write.
	AccessUploadParts
)

// Identity is an authenticated customer. Its records must not be modified.
type Identity struct {
	Account *controlpb.Account
	Key     *controlpb.AccessKey
}

// Authorizer checks customer requests against the local control replica, on any
// coordinator. It denies a request only after catching up with the control leader,
// and returns rpcerror.ErrUnavailable if it cannot.
type Authorizer struct {
	replica    *replica
	lease      *fleetLease
	shardCount int
	// secretMACs has the key masterkey.AccessKeySecrets.
	secretMACs   masterkey.Derived[*macpool.Pool]
	requestRates keyedLimiter[uint64]
	// yieldCycles has a yieldCycle bucket for each account.
	yieldCycles keyedLimiter[uint64]
}

// DeriveSecretKey returns the secret of accessKey in the cluster with masterKey.
func DeriveSecretKey(masterKey [32]byte, accessKey string) string {
	return deriveSecret(newSecretMACs(masterKey), accessKey)
}

func newSecretMACs(masterKey [32]byte) *macpool.Pool {
	return macpool.New(masterkey.DeriveSubkey(masterKey, masterkey.AccessKeySecrets))
}

func deriveSecret(secretMACs *macpool.Pool, accessKey string) string {
	mac := secretMACs.ComputeMAC(func(message []byte) []byte { return append(message, accessKey...) })
	return base64.RawURLEncoding.EncodeToString(mac[:secretSize])
}

func newAuthorizer(replica *replica, lease *fleetLease, masterKeys *masterkey.Ring, shardCount int) *Authorizer {
	return &Authorizer{
		replica: replica, lease: lease, shardCount: shardCount, secretMACs: masterkey.Derive(masterKeys, newSecretMACs),
	}
}

// getSecret returns the secret of key. Secrets are derived, so neither the log, the
// store nor a backup contains one.
func (authorizer *Authorizer) getSecret(key *controlpb.AccessKey) string {
	return deriveSecret(authorizer.secretMACs.GetValue(ids.SecretsGeneration(key.SecretsGeneration)), key.Id)
}

var errInvalidCredential = fmt.Errorf(
	"the access key is unknown, revoked or expired, or the secret key is incorrect: %w", rpcerror.ErrUnauthenticated,
)

// findIdentity fails for a key that is unknown, revoked, expired or locked.
func (authorizer *Authorizer) findIdentity(accessKey string) (Identity, error) {
	state := authorizer.replica.state
	if err := state.CheckUnlocked(); err != nil {
		return Identity{}, err
	}
	key := state.GetKey(accessKey)
	group := authorizer.replica.group
	if key == nil || !control.IsKeyValid(key, group.GetTime()) {
		return Identity{}, errInvalidCredential
	}
	if key.ExpiryDate != 0 && control.HasPassedExpiryDate(key, authorizer.replica.getExpiryTime()) {
		return Identity{}, errInvalidCredential
	}
	account := state.GetAccount(ids.AccountID(key.AccountId))
	if !control.IsAccountActive(account) {
		return Identity{}, errInvalidCredential
	}
	return Identity{Account: account, Key: key}, nil
}

// Authenticate verifies the credential in the gRPC metadata of ctx, refuses a
// suspended account, and counts one request toward the account's rate limit.
func (authorizer *Authorizer) Authenticate(ctx context.Context) (Identity, error) {
	return authorizer.authorize(ctx, AccessDescription, func(Identity) error { return nil })
}

// AuthorizeBucket is Authenticate for a request on the objects of bucket. It returns
// controlerror.ErrBucketNotFound for a deleted bucket ID, and
// rpcerror.ErrPermissionDenied for another account's bucket or an insufficient key.
// The caller checks the object keys with Identity.CheckKey.
func (authorizer *Authorizer) AuthorizeBucket(
	ctx context.Context, bucket ids.BucketID, access Access,
) (Identity, error) {
	return authorizer.authorize(ctx, access, func(identity Identity) error {
		record := authorizer.replica.state.GetBucket(bucket)
		if record == nil {
			return fmt.Errorf("bucket ID %d: %w", bucket, controlerror.ErrBucketNotFound)
		}
		return identity.checkBucket(record, access)
	})
}

func (authorizer *Authorizer) authorize(ctx context.Context, access Access, checkPermission func(Identity) error,
) (Identity, error) {
	accessKeys := metadata.ValueFromIncomingContext(ctx, AccessKeyHeader)
	secrets := metadata.ValueFromIncomingContext(ctx, SecretKeyHeader)
	if len(accessKeys) != 1 || len(secrets) != 1 {
		return Identity{}, fmt.Errorf("request has %d access keys and %d secret keys, expected one of each: %w",
			len(accessKeys), len(secrets), rpcerror.ErrUnauthenticated)
	}
	var identity Identity
	err := authorizer.confirmCredential(ctx, func() (err error) {
		if identity, err = authorizer.findIdentity(accessKeys[0]); err != nil {
			return err
		}
		if subtle.ConstantTimeCompare([]byte(secrets[0]), []byte(authorizer.getSecret(identity.Key))) != 1 {
			return errInvalidCredential
		}
		if identity.Account.Suspended {
			return fmt.Errorf("account %q: %w", identity.Account.Name, controlerror.ErrAccountSuspended)
		}
		return checkPermission(identity)
	})
	// A trial restore answers only reads. Every commit has one of these kinds, also that of an upload.
	if err == nil && (access == AccessWrite || access == AccessAddition || access == AccessDeleteMarker) {
		err = authorizer.lease.checkValid()
	}
	if err == nil {
		err = authorizer.countRequest(ctx, identity.Account, access)
	}
	if err != nil {
		return Identity{}, err
	}
	return identity, nil
}

// countRequest applies the rate limit of account. The calls of a listing or a bulk deletion to all
// of its shards count as at most the requests of one second, because it could otherwise never succeed.
func (authorizer *Authorizer) countRequest(ctx context.Context, account *controlpb.Account, access Access) error {
	limit := int(account.RequestsPerSecond)
	if limit == 0 || access == AccessAccount {
		return nil
	}
	tokensPerRequest := authorizer.shardCount
	tokensPerSecond := limit * tokensPerRequest
	calledShardCount := authorizer.getCalledShardCount(ctx, access)
	tokenCount := min(tokensPerRequest, tokensPerSecond/calledShardCount)
	bucket := rateLimit{rate.Limit(tokensPerSecond), tokensPerSecond}
	// A first call needs only the balance of a listing's call, or listings would keep out all other operations.
	minBalance := min(tokensPerRequest, limit) - tokenCount
	phases := metadata.ValueFromIncomingContext(ctx, admission.ContinuationHeader)
	if len(phases) > 0 {
		mustYield := calledShardCount > 1 && !authorizer.yieldCycles.hasToken(account.Id)
		// The call's own tokens do not count, or cheaper calls would always take the balance first.
		minBalance = -getOverdraftSeconds(admission.Phase(phases[0]), mustYield)*tokensPerSecond - tokenCount
	}
	if !authorizer.requestRates.takeTokens(account.Id, bucket, tokenCount, minBalance) {
		if len(phases) > 0 && calledShardCount == 1 {
			authorizer.yieldCycles.takeTokens(account.Id, yieldCycle, yieldCycle.burst, 0)
		}
		return fmt.Errorf("account %q is limited to %d requests a second: %w",
			account.Name, limit, controlerror.ErrRateLimited)
	}
	return nil
}

// yieldCycle alternates priority, because the calls of listings and bulk deletions outnumber all others. A refused
// call of a transfer empties the bucket if it is full, which takes 4 s. Bulk calls yield for the 2 s without a token.
var yieldCycle = rateLimit{perSecond: 0.5, burst: 2}

// getOverdraftSeconds returns the overdraft, in seconds of an account's rate, up to which a later call of an
// operation passes. So admitted operations precede new ones, and no write begins while commits wait.
// A client that marks every call gains one burst, but no higher rate.
func getOverdraftSeconds(phase admission.Phase, mustYield bool) int {
	switch {
	case phase == admission.PhaseCommit:
		return 2
	case mustYield:
		return 0
	default:
		return 1
	}
}

// getCalledShardCount returns the number of shards to which the operation of ctx sends its call.
func (authorizer *Authorizer) getCalledShardCount(ctx context.Context, access Access) int {
	if access == AccessList {
		return authorizer.shardCount
	}
	values := metadata.ValueFromIncomingContext(ctx, admission.ShardCountHeader)
	if access != AccessWrite || len(values) == 0 {
		return 1
	}
	shardCount, _ := strconv.Atoi(values[0]) // An invalid value counts as 1.
	return min(max(shardCount, 1), authorizer.shardCount)
}

func (identity Identity) checkBucket(bucket *controlpb.Bucket, access Access) error {
	if bucket.AccountId != identity.Account.Id {
		return fmt.Errorf("the bucket belongs to another account: %w", rpcerror.ErrPermissionDenied)
	}
	return identity.checkAccess(bucket.Name, access)
}

// checkAccess applies the limits of the key and the account, but not ownership.
func (identity Identity) checkAccess(bucketName string, access Access) error {
	if err := identity.checkAccessPermission(access); err != nil {
		return err
	}
	needsQuota := access == AccessUpload || access == AccessAddition
	addsMetadata := needsQuota || access == AccessDeleteMarker
	switch key, account := identity.Key, identity.Account; {
	case len(key.BucketNames) > 0 && !slices.Contains(key.BucketNames, bucketName):
		return fmt.Errorf("access key %s does not cover bucket %q: %w",
			key.Id, bucketName, rpcerror.ErrPermissionDenied)
	case needsQuota && account.QuotaBytes != 0 && account.UsedBytes >= account.QuotaBytes:
		return fmt.Errorf("account %q stores %d bytes, and its quota is %d: %w",
			account.Name, account.UsedBytes, account.QuotaBytes, controlerror.ErrQuotaExceeded)
	// Metadata has a limit of its own, so that an account can store content of the full size of its quota.
	case addsMetadata && account.QuotaBytes != 0 && account.MetadataBytes >= account.QuotaBytes:
		return fmt.Errorf("account %q stores %d bytes of object metadata, and its quota is %d: %w",
			account.Name, account.MetadataBytes, account.QuotaBytes, controlerror.ErrQuotaExceeded)
	// Trash up to the size of the quota is free, so that a full account can replace all of its data.
	case needsQuota && account.QuotaBytes != 0 &&
		account.TrashBytes-account.QuotaBytes >= account.QuotaBytes-account.UsedBytes:
		return fmt.Errorf("account %q stores %d bytes and has recently deleted %d, which is twice its quota of %d: %w",
			account.Name, account.UsedBytes, account.TrashBytes, account.QuotaBytes, controlerror.ErrQuotaExceeded)
	default:
		return nil
	}
}
