package client

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// renewalRetryDelay gives an account with the lowest useful rate limit the two calls of a renewal.
const renewalRetryDelay = time.Second

type commitCheckKey struct{}

// WithCommitCheck returns a context whose writes call check before each attempt to commit,
// and fail with its error. A write takes effect within 5 s of a successful check or not at
// all, however long the process or the network delays it. A server uses it to drop the
// writes of a caller that has disconnected. check must be safe for concurrent use.
func WithCommitCheck(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, commitCheckKey{}, check)
}

// addCommitCheck returns a method that runs the commit check of its context before call.
func addCommitCheck[Service, Request, Response any](call method[Service, Request, Response],
) method[Service, Request, Response] {
	return func(service Service, ctx context.Context, request Request, options ...grpc.CallOption) (Response, error) {
		if check, hasCheck := ctx.Value(commitCheckKey{}).(func() error); hasCheck {
			if err := check(); err != nil {
				var zero Response
				return zero, err
			}
		}
		return call(service, ctx, request, options...)
	}
}

// pendingWrite is a write that has begun in the shard of its location.
type pendingWrite struct {
	location
	// ticket is empty if the write's segment carries it.
	ticket        []byte
	applyDeadline int64
}

// beginWrite begins a write of keys, which are all in the shard of target.
func (client *Client) beginWrite(ctx context.Context, target location, keys ...string) (pendingWrite, error) {
	response, err := callShard(ctx, client, target.shard, metadatapb.MetadataClient.BeginMutation,
		&metadatapb.BeginMutationRequest{BucketId: target.bucketID, Keys: keys})
	return pendingWrite{location: target, ticket: response.GetTicket(), applyDeadline: response.GetApplyDeadline()}, err
}

// commitWrite sends the request of write, and repeats it with a new apply deadline whenever
// that has passed. Each attempt runs the commit check after its deadline was issued, so a
// pause at any point fails either the check or the deadline (journal/abandoned-writes.md).
// The ticket stays the same, so the write is applied at most once.
func commitWrite[Request, Response any](ctx context.Context, client *Client, write pendingWrite,
	call method[metadatapb.MetadataClient, Request, Response], newRequest func(applyDeadline int64) Request,
) (Response, error) {
	call = addCommitCheck(call)
	response, err := callShard(ctx, client, write.shard, call, newRequest(write.applyDeadline))
	if !errors.Is(err, objecterror.ErrApplyDeadlineExceeded) {
		return response, err
	}
	ctx, cancel := context.WithTimeout(router.MarkContinuation(ctx), client.shared.options.MetadataTimeout)
	defer cancel()
	for {
		renewed, err := client.beginWrite(ctx, write.location, write.key)
		if err == nil {
			response, err = callShard(ctx, client, write.shard, call, newRequest(renewed.applyDeadline))
		}
		switch {
		case errors.Is(err, ErrRateLimited):
			if err := poll.SleepFor(ctx, renewalRetryDelay); err != nil {
				return response, errors.Join(ErrUnavailable, err)
			}
		case !errors.Is(err, objecterror.ErrApplyDeadlineExceeded):
			return response, err
		}
	}
}

// CheckUpload returns the error that the access key, the quota or the bucket would now
// give to an upload of key. It transfers no data.
func (client *Client) CheckUpload(ctx context.Context, bucket, key string) error {
	_, err := withKey(ctx, client, bucket, key, func(target location) (*metadatapb.BeginMutationResponse, error) {
		return callShard(ctx, client, target.shard, metadatapb.MetadataClient.BeginMutation,
			&metadatapb.BeginMutationRequest{BucketId: target.bucketID, Keys: []string{key}, ChecksQuota: true})
	})
	return wrapError("put", bucket, key, err)
}
