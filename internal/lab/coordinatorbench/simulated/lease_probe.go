package simulated

import (
	"context"
	"math"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// probeBatchSize keeps the leases of a probe a negligible part of a queue.
const probeBatchSize = 8

// LeasePlannedSegments leases a small batch as a worker does, and lets the leases expire. It skips the assignments
// outside shards, unless that is empty. coordinators needs the worker role.
func LeasePlannedSegments(
	ctx context.Context, coordinators *router.Router, shards []ids.ShardID,
) (segments []record.View, err error) {
	plan, err := router.CallMethod(ctx, coordinators, ids.ControlGroup,
		repairpb.NewScheduleServiceClient, repairpb.ScheduleServiceClient.PlanBatch,
		&repairpb.PlanBatchRequest{MaxSegments: probeBatchSize, MaxBytes: math.MaxInt64})
	if err != nil {
		return nil, err
	}
	for _, assignment := range plan.Assignments {
		if len(shards) > 0 && !slices.Contains(shards, ids.ShardID(assignment.Shard)) {
			continue
		}
		lease, err := router.CallMethod(ctx, coordinators, ids.ShardID(assignment.Shard).Group(),
			repairpb.NewWorkServiceClient, repairpb.WorkServiceClient.LeaseSegments, assignment)
		if err != nil {
			return nil, err
		}
		for index, encoded := range lease.Records {
			segment, err := record.NewView(ids.SegmentID(lease.SegmentIds[index*len(ids.SegmentID{}):]), encoded)
			if err != nil {
				return nil, err
			}
			segments = append(segments, segment)
		}
	}
	return segments, nil
}
