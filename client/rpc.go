package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// method is a method expression of the generated client of a service.
type method[Service, Request, Response any] func(Service, context.Context, Request, ...grpc.CallOption) (Response, error)

// location is a key in one incarnation of a bucket, and the shard that stores it.
type location struct {
	bucketID uint64
	key      string
	shard    ids.ShardID
}

func (client *Client) newCallContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(
		metadata.NewOutgoingContext(ctx, client.credentials), client.shared.options.MetadataTimeout,
	)
}

func callShard[Request, Response any](ctx context.Context, client *Client, shard ids.ShardID,
	call method[metadatapb.MetadataClient, Request, Response], request Request,
) (Response, error) {
	return callWithinRateLimit(ctx, client, func(ctx context.Context) (Response, error) {
		defer traceShard(ctx, shard, time.Now())
		return router.CallMethod(ctx, client.shared.router, shard.Group(), metadatapb.NewMetadataClient, call, request)
	})
}

func callControl[Request, Response any](ctx context.Context, client *Client,
	call method[controlpb.BucketsClient, Request, Response], request Request,
) (Response, error) {
	return callWithinRateLimit(ctx, client, func(ctx context.Context) (Response, error) {
		defer traceControlGroup(ctx, time.Now())
		return router.CallMethod(ctx, client.shared.router, ids.ControlGroup, controlpb.NewBucketsClient, call, request)
	})
}

func (client *Client) resolveNodes(ctx context.Context, aliases []uint32) ([]*metadatapb.NodeAddress, error) {
	resolve := func(ctx context.Context, connection grpc.ClientConnInterface) ([]*metadatapb.NodeAddress, error) {
		request := &metadatapb.ResolveNodesRequest{Aliases: aliases}
		response, err := metadatapb.NewMetadataClient(connection).ResolveNodes(ctx, request)
		return response.GetNodes(), err
	}
	ctx = admission.WithAdmittedOperation(ctx)
	return callWithinRateLimit(ctx, client, func(ctx context.Context) ([]*metadatapb.NodeAddress, error) {
		return router.CallAny(ctx, client.shared.router, resolve)
	})
}

// withKey is withBucket for an operation on one key.
func withKey[Result any](
	ctx context.Context, client *Client, bucket, key string, operation func(location) (Result, error),
) (Result, error) {
	if err := validateKey(key); err != nil {
		var zero Result
		return zero, err
	}
	runOperation := func(resolved resolvedBucket) (Result, error) { return operation(resolved.locate(key)) }
	if admission.IsAdmitted(ctx) { // A refusal would waste the earlier segments of an upload.
		return withBucket(ctx, client, bucket, runOperation)
	}
	return withCallPermits(ctx, client, bucket, func(resolved resolvedBucket) (func(), error) {
		return client.acquireKeyPermit(ctx, resolved.locate(key).shard.Group())
	}, runOperation)
}

// withTicket is withKey for a write that stores no segment.
func withTicket[Result any](ctx context.Context, client *Client, bucket, key string,
	operation func(write pendingWrite) (Result, error),
) (Result, error) {
	return withKey(ctx, client, bucket, key, func(target location) (result Result, err error) {
		write, err := client.beginWrite(ctx, target, key)
		if err != nil {
			return result, err
		}
		return operation(write)
	})
}

func validateKey(key string) error {
	if len(key) > objectlimit.MaxKeySize {
		return fmt.Errorf("key has %d bytes, expected at most %d: %w", len(key), objectlimit.MaxKeySize, ErrKeyTooLong)
	}
	if key == "" {
		return fmt.Errorf("key is empty: %w", ErrInvalidArgument)
	}
	return validateText(key)
}

// validateText rejects strings that a protobuf message cannot carry.
func validateText(values ...string) error {
	for _, value := range values {
		if !utf8.ValidString(value) {
			return fmt.Errorf("%.64q is not valid UTF-8: %w", value, ErrInvalidArgument)
		}
	}
	return nil
}

func (attributes Attributes) validate() error {
	for _, entries := range []map[string]string{attributes.ContentHeaders, attributes.UserMetadata, attributes.Tags} {
		for name, value := range entries {
			if err := validateText(name, value); err != nil {
				return err
			}
		}
	}
	return nil
}

func newIdentifier() []byte {
	identifier := make([]byte, identifierSize)
	_, _ = rand.Read(identifier) // crypto/rand.Read never returns an error.
	return identifier
}
