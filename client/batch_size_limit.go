package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// maxActiveBatchBytes take 1 s on the slowest supported uplink, which is well within a commit's apply deadline.
const maxActiveBatchBytes = 256 << 10

// batchSizeLimit bounds the bytes of the batches in progress of one bulk deletion. They share the client's
// uplink, and would otherwise time out together. A nil limit admits every batch.
type batchSizeLimit struct {
	activeBytes *semaphore.Weighted
	// ctx ends with the limit.
	ctx    context.Context
	cancel context.CancelFunc
}

// newBatchSizeLimit returns nil for one key, and in a gateway, whose requests have a bounded size.
func (shared *sharedState) newBatchSizeLimit(ctx context.Context, keyCount int) *batchSizeLimit {
	if keyCount <= 1 || shared.options.Certificate != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	return &batchSizeLimit{activeBytes: semaphore.NewWeighted(maxActiveBatchBytes), ctx: ctx, cancel: cancel}
}

func (limit *batchSizeLimit) removeLimit() {
	if limit != nil {
		limit.cancel()
	}
}

// shardBatchLimit is the part of a batchSizeLimit for one shard. A batch that waits for a leader counts only
// here, so that it delays no other shard. A nil limit admits every batch.
type shardBatchLimit struct {
	total       *batchSizeLimit
	activeBytes *semaphore.Weighted
	// outageError is that of a batch that has failed as unavailable.
	outageError atomic.Pointer[error]
}

func (limit *batchSizeLimit) newShardLimit() *shardBatchLimit {
	if limit == nil {
		return nil
	}
	return &shardBatchLimit{total: limit, activeBytes: semaphore.NewWeighted(maxActiveBatchBytes)}
}

// admitBatch delays the batch of objects. The caller sends it with batchContext and passes its result to
// finishBatch. Once a batch has failed as unavailable, the shard's remaining ones fail without being sent:
// sequential timeouts would take too long, and concurrent retries would congest the link.
func (limit *shardBatchLimit) admitBatch(
	ctx context.Context, objects []*metadatapb.ObjectToDelete,
) (batchContext context.Context, finishBatch func(error), err error) {
	if limit == nil {
		return ctx, func(error) {}, nil
	}
	size := int64(min(proto.Size(&metadatapb.DeleteObjectsRequest{Objects: objects}), maxActiveBatchBytes))
	releaseShardBytes := acquireBytes(ctx, limit.activeBytes, size)
	if outageError := limit.outageError.Load(); outageError != nil {
		releaseShardBytes()
		return nil, nil, *outageError
	}
	releaseTotalBytes := acquireBytes(limit.total.ctx, limit.total.activeBytes, size)
	isOutageReported := false
	batchContext = router.WithOutageObserver(ctx, func() {
		isOutageReported = true
		releaseTotalBytes()
	})
	return batchContext, func(err error) {
		if errors.Is(err, ErrUnavailable) {
			limit.outageError.Store(&err)
			if !isOutageReported { // If the coordinators are unresponsive, the shards must time out concurrently.
				limit.total.removeLimit()
			}
		}
		releaseTotalBytes()
		releaseShardBytes()
	}, nil
}

// acquireBytes acquires nothing if ctx ends first. release is idempotent.
func acquireBytes(ctx context.Context, activeBytes *semaphore.Weighted, size int64) (release func()) {
	if activeBytes.Acquire(ctx, size) != nil {
		return func() {}
	}
	return sync.OnceFunc(func() { activeBytes.Release(size) })
}
