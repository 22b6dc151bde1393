package objectapi

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	// deletionOutcomeTimeout leaves a commit most of objectlimit.ApplyTimeout.
	deletionOutcomeTimeout  = time.Second
	deletionOutcomeInterval = 2 * time.Millisecond
)

// waitForDeletionOutcome delays a commit while an attempt to delete bucket may have sealed its shard. A seal
// would consume the commit's ticket, and so fail its upload, even if the attempt is then refused.
func (server *Server) waitForDeletionOutcome(ctx context.Context, bucket ids.BucketID) (hasWaited bool) {
	for range deletionOutcomeTimeout / deletionOutcomeInterval {
		phase := server.config.Catalog.GetBucket(bucket).GetPhase()
		isUndecided := phase == controlpb.BucketPhase_BUCKET_PHASE_SEALING ||
			phase == controlpb.BucketPhase_BUCKET_PHASE_UNSEALING
		if !isUndecided || poll.SleepFor(ctx, deletionOutcomeInterval) != nil {
			break
		}
		hasWaited = true
	}
	return hasWaited
}
