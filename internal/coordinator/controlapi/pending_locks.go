package controlapi

import (
	"context"
	"sync"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// confirmPendingLocks reports a changed object lock although a shard has not applied it. Each write carries the
// configuration of its coordinator, so the lock is in force once every coordinator has it or refuses all requests.
// One wait starts in each resumeInterval at most, and lasts up to maxRevocationDelay.
func (server *Server) confirmPendingLocks(ctx context.Context) {
	var waits sync.WaitGroup
	defer waits.Wait()
	var lastRevision uint64
	poll.RunNowAndAtEachTick(ctx, resumeInterval, func() {
		buckets := server.replica.state.ListBucketsWithPendingLock(lastRevision)
		if len(buckets) == 0 {
			return
		}
		for _, bucket := range buckets {
			lastRevision = max(lastRevision, bucket.PendingLockRevision)
		}
		waits.Go(func() {
			// It fails only at the end of the term. The next leader starts again.
			_ = poll.WaitUntil(ctx, resumeInterval, func() error { return server.confirmLocks(ctx, buckets) })
		})
	})
}

func (server *Server) confirmLocks(ctx context.Context, buckets []*controlpb.Bucket) error {
	// The state shows a record before the index of its entry.
	if err := server.replica.synchronize(ctx); err != nil {
		return err
	}
	if _, err := server.WaitForAllCoordinators(ctx); err != nil {
		return err
	}
	for _, bucket := range buckets {
		err := server.publisher.proposeConfirmation(ctx, &controlpb.ConfirmBucketConfiguration{
			BucketId: bucket.Id, Revision: bucket.PendingLockRevision, IsPartial: true,
		})
		if err != nil {
			return err
		}
	}
	return nil
}
