package simulated

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	grpcmetadata "google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/lab/coordinatorbench/dataset"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// ListRandomBucket asks all shards at once for the loaded objects of one bucket, as a client
// does, and verifies their number.
func (customers *Customers) ListRandomBucket(ctx context.Context) error {
	bucket := ids.BucketID(1 + rand.IntN(customers.data.AccountCount))
	expectedCount := customers.data.CountObjects(bucket)
	if expectedCount > objectlimit.MaxListEntries {
		return fmt.Errorf("bucket %d has %d objects, expected at most one page", bucket, expectedCount)
	}
	coordinators := customers.routers[rand.IntN(len(customers.routers))]
	calls, ctx := errgroup.WithContext(grpcmetadata.NewOutgoingContext(ctx, customers.credentials[bucket-1]))
	var objectCount atomic.Int64
	for shard := range ids.ShardID(customers.data.ShardCount) {
		calls.Go(func() error {
			response, err := router.CallMethod(
				ctx,
				coordinators,
				shard.Group(),
				metadatapb.NewMetadataClient,
				metadatapb.MetadataClient.ListObjects,
				&metadatapb.ListObjectsRequest{
					BucketId: uint64(bucket),
					Shard:    uint32(shard),
					Prefix:   dataset.KeyPrefix,
				},
			)
			objectCount.Add(int64(len(response.GetObjects())))
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return fmt.Errorf("list objects: %w", err)
	}
	if count := int(objectCount.Load()); count != expectedCount {
		return fmt.Errorf("bucket %d lists %d objects, expected %d: %w", bucket, count, expectedCount, ErrWrongAnswer)
	}
	return nil
}
