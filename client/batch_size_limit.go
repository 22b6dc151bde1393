package client

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/rpc/overload"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// maxActiveBatchBytes take 1 s on the slowest supported uplink, which is well within a commit's apply deadline.
	maxActiveBatchBytes = 256 << 10
	// minBatchCharge limits a deletion to maxConcurrentShardCalls batches in progress.
	minBatchCharge = maxActiveBatchBytes / maxConcurrentShardCalls
)

// batchSizeLimit bounds the bytes of the batches in progress of one deletion. They share the client's
// uplink, and would otherwise time out together.
type batchSizeLimit struct {
	activeBytes *semaphore.Weighted
	// countsSizes is false in a gateway, whose requests have a bounded size.
	countsSizes bool
	// gate is that of the client, or nil for the deletion of one key.
	gate *overload.Gate
	// ctx ends with the limit.
	ctx         context.Context
	removeLimit context.CancelFunc
}

func (shared *sharedState) newBatchSizeLimit(ctx context.Context, keyCount int) *batchSizeLimit {
	limit := &batchSizeLimit{
		activeBytes: semaphore.NewWeighted(maxActiveBatchBytes), countsSizes: shared.options.Certificate == nil,
	}
	if keyCount > 1 {
		limit.gate = shared.deletionBatches
	}
	limit.ctx, limit.removeLimit = context.WithCancel(ctx)
	return limit
}

// shardBatchLimit is the part of a batchSizeLimit for one shard. A batch that waits for its shard counts only
// here, so that it delays no other shard.
type shardBatchLimit struct {
	total       *batchSizeLimit
	activeBytes *semaphore.Weighted
	// outageError is that of a batch that has failed as unavailable.
	outageError atomic.Pointer[error]
}

func (limit *batchSizeLimit) newShardLimit() *shardBatchLimit {
	return &shardBatchLimit{total: limit, activeBytes: semaphore.NewWeighted(maxActiveBatchBytes)}
}

// batchPermit is the admission of one batch by its shard. It is not safe for concurrent use.
type batchPermit struct {
	shard             *shardBatchLimit
	size              int64
	releaseShardBytes func()
	// releaseShared is nil unless the batch holds its part of the limits that all shards share.
	releaseShared func()
}

// admitBatch delays the batch of objects. The caller passes its result to finishBatch.
func (limit *shardBatchLimit) admitBatch(ctx context.Context, objects []*metadatapb.ObjectToDelete) *batchPermit {
	size := int64(minBatchCharge)
	if limit.total.countsSizes {
		size = min(max(size, int64(proto.Size(&metadatapb.DeleteObjectsRequest{Objects: objects}))), maxActiveBatchBytes)
	}
	return &batchPermit{shard: limit, size: size, releaseShardBytes: acquireBytes(ctx, limit.activeBytes, size)}
}

// acquireShared waits for the limits that all shards share. Once a batch has failed as unavailable, it fails the
// shard's remaining ones, because their sequential timeouts would take too long.
func (permit *batchPermit) acquireShared(ctx context.Context) error {
	if outageError := permit.shard.outageError.Load(); outageError != nil {
		return *outageError
	}
	total := permit.shard.total
	releaseBytes := acquireBytes(total.ctx, total.activeBytes, permit.size)
	permit.releaseShared = releaseBytes
	if total.gate == nil {
		return nil
	}
	if releaseGate, err := total.gate.AcquirePermit(ctx, false); err == nil { // After an error, the call fails too.
		permit.releaseShared = func() {
			releaseGate()
			releaseBytes()
		}
	}
	return nil
}

// returnShared is idempotent.
func (permit *batchPermit) returnShared() {
	if permit.releaseShared != nil {
		permit.releaseShared()
		permit.releaseShared = nil
	}
}

func (permit *batchPermit) finishBatch(err error) {
	if errors.Is(err, ErrUnavailable) {
		permit.shard.outageError.Store(&err)
		// If the coordinators answer polls but no calls, the shards must time out concurrently.
		if permit.releaseShared != nil {
			permit.shard.total.removeLimit()
		}
	}
	permit.returnShared()
	permit.releaseShardBytes()
}

// acquireBytes acquires nothing if ctx ends first.
func acquireBytes(ctx context.Context, activeBytes *semaphore.Weighted, size int64) (release func()) {
	if activeBytes.Acquire(ctx, size) != nil {
		return func() {}
	}
	return func() { activeBytes.Release(size) }
}
