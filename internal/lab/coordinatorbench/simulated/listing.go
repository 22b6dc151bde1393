package simulated

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	grpcmetadata "google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// ListRandomPrefix asks all leaders at once for a prefix with up to 10 loaded objects, as a client
// does, and verifies their number.
func (customers *Customers) ListRandomPrefix(ctx context.Context) error {
	bucket, prefix, expectedCount := customers.data.GetSiblingPrefix(rand.IntN(customers.data.SegmentCount))
	coordinators := customers.routers[rand.IntN(len(customers.routers))]
	calls, ctx := errgroup.WithContext(grpcmetadata.NewOutgoingContext(ctx, customers.credentials[bucket-1]))
	var objectCount atomic.Int64
	admissionRank := rand.Uint32()
	var listShards func(shards []ids.ShardID)
	listShards = func(shards []ids.ShardID) {
		for _, partition := range coordinators.PartitionShards(shards) {
			calls.Go(func() error {
				response, err := callLeader(ctx, coordinators, bucket, prefix, partition, admissionRank)
				if errors.Is(err, router.ErrSeveralLeaders) {
					listShards(partition)
					return nil
				}
				objectCount.Add(int64(len(response.GetObjects())))
				return err
			})
		}
	}
	listShards(ids.ListShards(customers.data.ShardCount))
	if err := calls.Wait(); err != nil {
		return fmt.Errorf("list objects: %w", err)
	}
	if count := int(objectCount.Load()); count != expectedCount {
		return fmt.Errorf("prefix %q of bucket %d lists %d objects, expected %d: %w",
			prefix, bucket, count, expectedCount, ErrWrongAnswer)
	}
	return nil
}

func callLeader(
	ctx context.Context, coordinators *router.Router, bucket ids.BucketID, prefix string, shards []ids.ShardID,
	admissionRank uint32,
) (*metadatapb.ListObjectsResponse, error) {
	request := &metadatapb.ListObjectsRequest{
		BucketId: uint64(bucket), Shard: uint32(shards[0]), Prefix: prefix,
		Scope: &metadatapb.ListScope{AdmissionRank: admissionRank},
	}
	for _, shard := range shards {
		request.Scope.Shards = append(request.Scope.Shards, uint32(shard))
	}
	return router.CallShards(ctx, coordinators, shards,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*metadatapb.ListObjectsResponse, error) {
			return metadatapb.NewMetadataClient(connection).ListObjects(ctx, request)
		})
}
