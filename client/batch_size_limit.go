package client

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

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

// admitBatch delays the batch of objects, but never fails it. The caller passes its result to finishBatch.
func (limit *batchSizeLimit) admitBatch(objects []*metadatapb.ObjectToDelete) (finishBatch func(error)) {
	if limit == nil {
		return func(error) {}
	}
	size := int64(min(proto.Size(&metadatapb.DeleteObjectsRequest{Objects: objects}), maxActiveBatchBytes))
	if limit.activeBytes.Acquire(limit.ctx, size) != nil {
		return func(error) {}
	}
	return func(err error) {
		// In an outage, the remaining batches must time out concurrently.
		if errors.Is(err, ErrUnavailable) {
			limit.removeLimit()
		}
		limit.activeBytes.Release(size)
	}
}

func (limit *batchSizeLimit) removeLimit() {
	if limit != nil {
		limit.cancel()
	}
}
