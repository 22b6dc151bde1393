package controlapi

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/proto/securitypb"
)

const accessFlushInterval = 250 * time.Millisecond

// accessFlusher makes each change of the access lock or of the revoked certificates durable. After a
// crash they decide who may replicate or override, before the replica can apply its log.
type accessFlusher struct {
	state *control.State
	// flushState is Config.FlushState.
	flushState func() error

	mutex sync.Mutex
	// flushedLock and flushedRevocations identify the state that preceded the last flush.
	flushedLock        *securitypb.AccessLock
	flushedRevocations <-chan struct{}
}

func (flusher *accessFlusher) flushChanges() error {
	flusher.mutex.Lock()
	defer flusher.mutex.Unlock()
	lock := flusher.state.GetAccessLock()
	revocations := flusher.state.WatchRevocations()
	if flusher.flushState == nil || lock == flusher.flushedLock && revocations == flusher.flushedRevocations {
		return nil
	}
	if err := flusher.flushState(); err != nil {
		return err
	}
	flusher.flushedLock = lock
	flusher.flushedRevocations = revocations
	return nil
}

// runFlushes covers the changes for which no WaitForIndex reaches this coordinator.
func (flusher *accessFlusher) runFlushes(ctx context.Context) {
	poll.RunAtEachTick(ctx, accessFlushInterval, func() {
		_ = flusher.flushChanges() // A storage failure stops the process.
	})
}
