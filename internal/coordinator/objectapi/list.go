package objectapi

import (
	"cmp"
	"context"
	"runtime"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

type listRequest interface {
	GetBucketId() uint64
	GetShard() uint32
	GetScope() *metadatapb.ListScope
	GetPrefix() string
	GetDelimiter() string
	GetStartAfter() string
	GetLimit() uint32
}

// newScanPermits bounds the listings that read the store at one time. One account's get three eighths of the
// processors. A listing keeps its permits of the gate while it waits here, so it counts by its actual cost.
func newScanPermits() *fairshare.Semaphore {
	return fairshare.NewSemaphore(int64(max(2, runtime.GOMAXPROCS(0)/2)))
}

// ListObjects implements metadatapb.MetadataServer.
func (server *Server) ListObjects(
	ctx context.Context, request *metadatapb.ListObjectsRequest,
) (response *metadatapb.ListObjectsResponse, err error) {
	err = server.readListing(ctx, request, func(store kv.Reader, query metadata.ListQuery) (err error) {
		if request.GetIncludesVersions() {
			response, err = metadata.ListVersions(store, query, request.GetStartAfterVersionId())
		} else {
			response, err = metadata.ListObjects(store, query)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	response.CoversScope = true
	return response, nil
}

// ListUploads implements metadatapb.MetadataServer.
func (server *Server) ListUploads(
	ctx context.Context, request *metadatapb.ListUploadsRequest,
) (response *metadatapb.ListUploadsResponse, err error) {
	if size := len(request.GetStartAfterUploadId()); size != 0 && size != idSize {
		return nil, newArgumentError("start_after_upload_id has %d bytes, expected %d", size, idSize)
	}
	err = server.readListing(ctx, request, func(store kv.Reader, query metadata.ListQuery) (err error) {
		response, err = metadata.ListUploads(store, query, request.GetStartAfterUploadId())
		return err
	})
	if err != nil {
		return nil, err
	}
	response.CoversScope = true
	return response, nil
}

// readListing authorizes request, and calls read with a linearizable view of its shards.
func (server *Server) readListing(
	ctx context.Context, request listRequest, read func(kv.Reader, metadata.ListQuery) error,
) error {
	shards, err := server.getListedShards(ctx, request)
	if err != nil {
		return err
	}
	access := controlapi.AccessScopedList
	if request.GetScope() == nil {
		access = controlapi.AccessList
	}
	identity, err := server.config.Authorizer.AuthorizeBucket(ctx, ids.BucketID(request.GetBucketId()), access)
	if err != nil {
		return err
	}
	query, err := newListQuery(request)
	if err := cmp.Or(err, identity.CheckKey(query.Prefix)); err != nil {
		return err
	}
	groups := server.config.Groups
	return groups.ReadShards(ctx, shards, func(view kv.ShardsReader) error {
		permit, err := server.scanPermits.Acquire(fairshare.WithAdmittedAccount(ctx, uint64(identity.GetAccountID())), 1)
		if err != nil {
			return err
		}
		defer permit.Release()
		return read(metadata.MergeShards(view, groups.GetShardCount()), query)
	})
}

// getListedShards precedes the authorization, so that a misrouted attempt does not count toward the rate limit.
func (server *Server) getListedShards(ctx context.Context, request listRequest) ([]ids.ShardID, error) {
	numbers := request.GetScope().GetShards()
	if len(numbers) == 0 {
		numbers = []uint32{request.GetShard()}
	}
	shards := make([]ids.ShardID, 0, min(len(numbers), server.config.Groups.GetShardCount()))
	for index, number := range numbers {
		if index > 0 && number <= numbers[index-1] {
			return nil, newArgumentError("shard %d follows shard %d, expected ascending order", number, numbers[index-1])
		}
		if _, err := server.getRequestGroup(ctx, number); err != nil {
			return nil, err
		}
		shards = append(shards, ids.ShardID(number))
	}
	return shards, nil
}

func newListQuery(request listRequest) (metadata.ListQuery, error) {
	query := metadata.ListQuery{
		Bucket:     ids.BucketID(request.GetBucketId()),
		Prefix:     request.GetPrefix(),
		Delimiter:  request.GetDelimiter(),
		StartAfter: request.GetStartAfter(),
		Limit:      clampListLimit(request.GetLimit()),
	}
	return query, cmp.Or(
		validateName("prefix", query.Prefix),
		validateName("delimiter", query.Delimiter),
		validateName("start_after", query.StartAfter),
	)
}
