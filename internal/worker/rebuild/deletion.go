package rebuild

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// deletionCheckInterval bounds the time for which a large job transfers the pieces of a deleted segment.
const deletionCheckInterval = time.Second

// watchDeletion calls notifyDeleted if the segment id no longer exists. It runs until ctx is canceled.
func (worker *Worker) watchDeletion(ctx context.Context, id ids.SegmentID, notifyDeleted func()) {
	request := &repairpb.RenewLeasesRequest{Shard: uint32(id.Shard()), SegmentId: id[:]}
	poll.RunAtEachTick(ctx, deletionCheckInterval, func() {
		// After an error the job continues, which at most wastes bandwidth.
		response, err := worker.Coordinator.RenewLeases(ctx, request)
		if err == nil && response.IsSegmentDeleted {
			notifyDeleted()
		}
	})
}
