package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// listCall has the parameters that differ between the calls of listings with equal options.
type listCall struct {
	bucketID uint64
	scope    *metadatapb.ListScope
	after    listPosition
	limit    int
}

// listMethod is one kind of listing.
type listMethod[Item any] struct {
	order    listOrder[Item]
	sendCall func(context.Context, metadatapb.MetadataClient, listCall) (page listPage[Item], coversScope bool, err error)
}

// listBucket returns the first limit entries after start.
func listBucket[Item any](
	ctx context.Context, client *Client, bucket string, start listPosition, limit int, method listMethod[Item],
) (listPage[Item], error) {
	admissionRank := rand.Uint32()
	acquirePermit := func(resolvedBucket) (func(), error) { return client.acquireKeyPermit(ctx, listingClass) }
	return withCallPermits(ctx, client, bucket, acquirePermit, func(resolved resolvedBucket) (listPage[Item], error) {
		listShards := func(ctx context.Context, shards []ids.ShardID, after listPosition, limit int) ([]listPage[Item], error) {
			numbers := convertAll(shards, func(shard ids.ShardID) uint32 { return uint32(shard) })
			scope := &metadatapb.ListScope{Shards: numbers, AdmissionRank: admissionRank}
			return method.callLeader(ctx, client, shards, listCall{resolved.id, scope, after, limit})
		}
		merge := shardMerge[Item]{
			shardCount: resolved.shardCount, order: method.order,
			partitionShards: client.shared.router.PartitionShards, listShards: listShards,
		}
		return merge.mergePages(ctx, start, limit)
	})
}

// callLeader is shardMerge.listShards.
func (method listMethod[Item]) callLeader(
	ctx context.Context, client *Client, shards []ids.ShardID, call listCall,
) ([]listPage[Item], error) {
	sendCall := func(ctx context.Context, connection grpc.ClientConnInterface) (listPage[Item], error) {
		page, coversScope, err := method.sendCall(ctx, metadatapb.NewMetadataClient(connection), call)
		page.shards = shards
		if !coversScope { // A coordinator of feature version 3 lists only the first shard.
			page.shards = shards[:1]
		}
		return page, err
	}
	page, err := callWithinRateLimit(ctx, client, func(ctx context.Context) (listPage[Item], error) {
		return router.CallShards(ctx, client.shared.router, shards, sendCall)
	})
	switch {
	case errors.Is(err, router.ErrSeveralLeaders):
		return convertAll(client.shared.router.PartitionShards(shards), newUnreadPage[Item]), nil
	case err != nil:
		return nil, err
	case page.needsRefill():
		return nil, fmt.Errorf("the leader of shard %d returned a truncated page without entries", shards[0])
	}
	pages := []listPage[Item]{page}
	for index := len(page.shards); index < len(shards); index++ {
		pages = append(pages, newUnreadPage[Item](shards[index:index+1]))
	}
	return pages, nil
}
