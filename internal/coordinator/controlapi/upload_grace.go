package controlapi

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// uploadGraceRetryDelay postpones an expiry while the state of its account is unknown.
const uploadGraceRetryDelay = 10 * time.Second

// GetUploadGraces returns control.State.GetUploadGrace in nanoseconds, for each of bucketIDs. It does not fail, so that
// the other timers of a shard run during an outage of the control group.
func (server *Server) GetUploadGraces(ctx context.Context, bucketIDs []uint64, timeout time.Duration) map[uint64]int64 {
	isCurrent := server.replica.checkFollowsLeader() == nil && server.replica.synchronize(ctx) == nil
	graceNanos := make(map[uint64]int64, len(bucketIDs))
	for _, id := range bucketIDs {
		grace := uploadGraceRetryDelay
		if isCurrent {
			grace = server.replica.state.GetUploadGrace(ids.BucketID(id), timeout, server.replica.group.GetTime())
		}
		graceNanos[id] = int64(grace)
	}
	return graceNanos
}
