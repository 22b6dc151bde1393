package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	// maxCachedBuckets is about 12 MB, and two buckets for each of 60,000 customers.
	maxCachedBuckets = 1 << 17
	// sealedRetryDelay is the interval at which a call polls a bucket whose
	// deletion is undecided.
	sealedRetryDelay = 50 * time.Millisecond
)

// Bucket describes a bucket.
type Bucket struct {
	Name       string
	CreatedAt  time.Time
	Versioning Versioning
	// ObjectLock is nil unless object lock is enabled. During a change, it is what every new version gets at
	// least. GetObjectLock is exact.
	ObjectLock *ObjectLock
}

// CreateBucket creates a bucket. Names follow the S3 rules and are unique in the cluster.
func (client *Client) CreateBucket(ctx context.Context, name string) (Bucket, error) {
	return client.CreateBucketWithOptions(ctx, name, BucketOptions{})
}

// CreateBucketWithOptions is CreateBucket for a bucket that has options from its first write.
func (client *Client) CreateBucketWithOptions(ctx context.Context, name string, options BucketOptions) (Bucket, error) {
	ctx = admission.WithOperation(ctx)
	if !utf8.ValidString(name) {
		return Bucket{}, wrapError("create bucket", name, "", ErrInvalidBucketName)
	}
	changes, err := client.listCreationChanges(ctx, options)
	if err != nil {
		return Bucket{}, wrapError("create bucket", name, "", err)
	}
	requestID := newIdentifier()
	info, err := commitBucketChange(ctx, client, controlpb.BucketsClient.CreateBucket,
		func(applyDeadline int64) *controlpb.CreateBucketRequest {
			return &controlpb.CreateBucketRequest{
				Name: name, RequestId: requestID, ApplyDeadline: applyDeadline, Changes: changes,
			}
		})
	if err != nil {
		return Bucket{}, wrapError("create bucket", name, "", err)
	}
	client.shared.buckets.remove(name)
	return convertBucket(info), nil
}

// GetBucket describes a bucket of the account, bypassing the cache.
func (client *Client) GetBucket(ctx context.Context, name string) (Bucket, error) {
	info, err := client.fetchBucket(ctx, name)
	if err != nil {
		return Bucket{}, wrapError("get bucket", name, "", err)
	}
	return convertBucket(info), nil
}

// ListBuckets returns the account's buckets, ordered by name.
func (client *Client) ListBuckets(ctx context.Context) ([]Bucket, error) {
	response, err := callControl(ctx, client, controlpb.BucketsClient.ListBuckets, &controlpb.ListBucketsRequest{})
	return convertAll(response.GetBuckets(), convertBucket), wrapError("list buckets", "", "", err)
}

// DeleteBucket deletes a bucket that has no object, version or delete marker.
func (client *Client) DeleteBucket(ctx context.Context, name string) error {
	ctx = admission.WithOperation(ctx)
	info, err := client.fetchBucket(ctx, name)
	if err == nil {
		_, err = commitBucketChange(ctx, client, controlpb.BucketsClient.DeleteBucket,
			func(applyDeadline int64) *controlpb.DeleteBucketRequest {
				return &controlpb.DeleteBucketRequest{BucketId: info.GetId(), ApplyDeadline: applyDeadline}
			})
		client.shared.buckets.remove(name)
	}
	return wrapError("delete bucket", name, "", err)
}

func convertBucket(info *controlpb.BucketInfo) Bucket {
	return Bucket{
		Name: info.GetName(), CreatedAt: convertTime(info.GetCreatedAt()),
		Versioning: convertVersioning(info.GetVersioning()), ObjectLock: convertObjectLock(info.GetObjectLock()),
	}
}

func convertAll[Message, Result any](messages []Message, convert func(Message) Result) []Result {
	results := make([]Result, len(messages))
	for index, message := range messages {
		results[index] = convert(message)
	}
	return results
}

func (client *Client) fetchBucket(ctx context.Context, name string) (*controlpb.BucketInfo, error) {
	return client.sendResolution(ctx, &controlpb.ResolveBucketRequest{Name: name})
}

func (client *Client) sendResolution(ctx context.Context, request *controlpb.ResolveBucketRequest,
) (*controlpb.BucketInfo, error) {
	if !utf8.ValidString(request.GetName()) {
		return nil, ErrBucketNotFound
	}
	return callControl(ctx, client, controlpb.BucketsClient.ResolveBucket, request)
}

// resolvedBucket is what locates the keys of one incarnation of a bucket.
type resolvedBucket struct {
	name       string
	id         uint64
	shardCount int
}

func (bucket resolvedBucket) locate(key string) location {
	return location{
		bucketID: bucket.id,
		key:      key,
		shard:    ids.LocateShard(ids.BucketID(bucket.id), key, bucket.shardCount),
	}
}

func (client *Client) resolveBucket(ctx context.Context, name string) (resolvedBucket, error) {
	info, err := client.fetchBucket(ctx, name)
	if err != nil {
		return resolvedBucket{}, err
	}
	ctx, cancel := client.newCallContext(ctx)
	defer cancel()
	shardCount, err := client.shared.router.GetShardCount(ctx)
	if err != nil {
		return resolvedBucket{}, err
	}
	// An HTTP server may pass a string that aliases a reused buffer.
	bucket := resolvedBucket{name: strings.Clone(name), id: info.GetId(), shardCount: shardCount}
	client.shared.buckets.put(bucket)
	return bucket, nil
}

// withBucket runs operation with the ID of the named bucket, and again whenever
// the coordinator refuses an ID that may be outdated.
func withBucket[Result any](
	ctx context.Context, client *Client, name string, operation func(resolvedBucket) (Result, error),
) (Result, error) {
	var zero Result
	if bucket, isCached := client.shared.buckets.get(name); isCached {
		// The name may now belong to this account and the cached ID to another.
		result, err := operation(bucket)
		if !mayBeOutdatedID(err) {
			return result, err
		}
	}
	for deadline := time.Now().Add(client.shared.options.MetadataTimeout); ; {
		bucket, err := client.resolveBucket(ctx, name)
		if err != nil {
			if errors.Is(err, ErrBucketNotFound) {
				client.shared.buckets.remove(name)
			}
			return zero, err
		}
		result, err := operation(bucket)
		if !isBucketIDRefused(err) {
			return result, err
		}
		if time.Now().After(deadline) {
			return zero, fmt.Errorf("%w: deletion of the bucket is undecided: %s", ErrUnavailable, err.Error())
		}
		select {
		case <-time.After(sealedRetryDelay):
		case <-ctx.Done():
			return zero, ctx.Err()
		}
	}
}

// isBucketIDRefused reports whether the call had no effect because its bucket is
// deleted or being deleted.
func isBucketIDRefused(err error) bool {
	return !isCallerError(err) && (errors.Is(err, objecterror.ErrBucketSealed) || errors.Is(err, ErrBucketNotFound))
}

// mayBeOutdatedID reports whether the call may be repeated with a newly resolved ID.
func mayBeOutdatedID(err error) bool {
	return isBucketIDRefused(err) || !isCallerError(err) && errors.Is(err, ErrPermissionDenied)
}

// callerError is the error of a body, a Finalize function or a commit check. Whatever it
// matches, it says nothing about the bucket of the write.
type callerError struct{ error }

func (err callerError) Unwrap() error { return err.error }

func isCallerError(err error) bool { return errors.As(err, new(callerError)) }

// bucketCache is shared by all credentials, because coordinators authorize every
// use of an ID. When it is full, an arbitrary entry is evicted.
type bucketCache struct {
	mutex   sync.RWMutex
	entries map[string]resolvedBucket
}

func (cache *bucketCache) get(name string) (resolvedBucket, bool) {
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	bucket, isCached := cache.entries[name]
	return bucket, isCached
}

func (cache *bucketCache) put(bucket resolvedBucket) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.entries == nil {
		cache.entries = make(map[string]resolvedBucket)
	}
	for victim := range cache.entries {
		if len(cache.entries) < maxCachedBuckets {
			break
		}
		delete(cache.entries, victim)
	}
	cache.entries[bucket.name] = bucket
}

func (cache *bucketCache) remove(name string) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	delete(cache.entries, name)
}
