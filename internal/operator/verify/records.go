package verify

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// pageTimeout bounds one call to a coordinator, with its retries across a failover.
const pageTimeout = time.Minute

// Scope restricts a verification. The zero value selects every segment.
type Scope struct {
	// Bucket is 0 for all buckets.
	Bucket ids.BucketID
	// SampleFraction is the probability that a segment is selected; 0 means 1.
	SampleFraction float64
	// After omits the segments up to this one. IDs ascend with the shard.
	After ids.SegmentID
}

// CallInspection calls a method of the Inspection service at the leader of group.
// The router needs role admin.
func CallInspection[Request, Response any](
	ctx context.Context,
	coordinators *router.Router,
	group ids.GroupID,
	method func(shardpb.InspectionClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	return router.CallMethod(ctx, coordinators, group, shardpb.NewInspectionClient, method, request)
}

// ResolveBucket returns the ID of the bucket name. The router needs role admin.
func ResolveBucket(ctx context.Context, coordinators *router.Router, name string) (ids.BucketID, error) {
	request := &shardpb.ResolveBucketRequest{Name: name}
	response, err := CallInspection(
		ctx, coordinators, ids.ControlGroup, shardpb.InspectionClient.ResolveBucket, request,
	)
	return ids.BucketID(response.GetBucketId()), err
}

// ParseRecords converts the records of an Inspection response.
func ParseRecords(records []*shardpb.SegmentRecord) ([]record.View, error) {
	views := make([]record.View, len(records))
	for index, received := range records {
		id, err := ids.SegmentIDFromBytes(received.GetSegmentId())
		if err != nil {
			return nil, err
		}
		if views[index], err = record.NewView(id, received.GetRecord()); err != nil {
			return nil, err
		}
	}
	return views, nil
}

// NewClusterSource returns the records in scope, pending segments included, from the
// leaders of all shards. The router needs role admin.
func NewClusterSource(coordinators *router.Router, scope Scope) PageSource {
	return func(ctx context.Context, visit func([]record.View) error) error {
		countContext, cancel := context.WithTimeout(ctx, pageTimeout)
		defer cancel()
		shardCount, err := coordinators.GetShardCount(countContext)
		if err != nil {
			return err
		}
		for shard := scope.After.Shard(); int(shard) < shardCount; shard++ {
			if err := ScanShard(ctx, coordinators, shard, scope, visit); err != nil {
				return fmt.Errorf("scan shard %d: %w", shard, err)
			}
		}
		return nil
	}
}

// MergePages concatenates the pages of source until they have segmentCount segments, or byteCount bytes in
// ids.TotalPieces pieces of each. No page of the result is empty.
func MergePages(source PageSource, segmentCount int, byteCount int64) PageSource {
	return func(ctx context.Context, visit func([]record.View) error) error {
		var merged []record.View
		var mergedBytes int64
		err := source(ctx, func(page []record.View) error {
			merged = append(merged, page...)
			for _, segment := range page {
				mergedBytes += int64(segment.GetPieceSize()) * ids.TotalPieces
			}
			if len(merged) < segmentCount && mergedBytes < byteCount {
				return nil
			}
			complete := merged
			merged = nil
			mergedBytes = 0
			return visit(complete)
		})
		if err != nil || len(merged) == 0 {
			return err
		}
		return visit(merged)
	}
}

// ScanShard calls visit with each page of the records of shard that are in scope. shard must not precede that of scope.After.
func ScanShard(
	ctx context.Context, coordinators *router.Router, shard ids.ShardID, scope Scope, visit func([]record.View) error,
) error {
	var cursor []byte
	if shard == scope.After.Shard() {
		cursor = append(scope.After[:], 0) // The lowest key above it.
	}
	for {
		response, err := CallInspection(
			ctx,
			coordinators,
			shard.Group(),
			shardpb.InspectionClient.ScanSegments,
			&shardpb.ScanSegmentsRequest{
				Shard:          uint32(shard),
				Cursor:         cursor,
				BucketId:       uint64(scope.Bucket),
				SampleFraction: cmp.Or(scope.SampleFraction, 1),
			},
		)
		if err != nil {
			return err
		}
		page, err := ParseRecords(response.GetSegments())
		if err != nil {
			return err
		}
		cursor = response.GetNextCursor()
		if err := visit(page); err != nil || len(cursor) == 0 {
			return err
		}
	}
}
