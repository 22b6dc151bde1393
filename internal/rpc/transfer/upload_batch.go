package transfer

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
)

// A call costs a node 30 to 50 times as much as a further small piece in it. So the small segments of a busy gateway
// form target groups, to which the coordinators give the same nodes, and those that start together form a batch, whose
// puts share calls (journal/shared-puts.md).
const (
	// maxSharedPieceLength is one share.
	maxSharedPieceLength = merkle.MaxShareSize
	// These three bound the segments that one set of nodes can lose together, and the burst on each node's link.
	maxGroupSegmentCount = 32
	maxGroupSizePerNode  = 64 << 10
	maxGroupAge          = time.Second

	// A batch stays open for batchDelayFactor times the mean queue delay of recent puts, up to maxBatchDelay.
	// That is about what queues add to an upload, so uploads wait only while the nodes or this process are loaded.
	batchDelayFactor = 2
	maxBatchDelay    = 40 * time.Millisecond
	// maxQueueDelaySample keeps a few congested links from delaying all uploads.
	maxQueueDelaySample = 100 * time.Millisecond
	// Segments form batches while at least minCloseFraction of them follow another within that delay, and overlap
	// with one. That never holds for a sequential uploader.
	minCloseFraction = 0.5
	// batchSampleWeight is that of each segment in the moving averages.
	batchSampleWeight = 1.0 / 16
)

// uploadBatch is the session of one or more stores.
type uploadBatch struct {
	session *Session
	// memberCount counts the stores that have not left.
	memberCount atomic.Int32
	// started is closed once writes have been added to session. It is nil for the batch of a lone store.
	started chan struct{}

	// The batcher's mutex guards these fields.
	writes      []*Write
	sizePerNode int
	timer       *time.Timer
}

// leave closes the session after its last store.
func (batch *uploadBatch) leave() {
	if batch.memberCount.Add(-1) == 0 {
		batch.session.Close()
	}
}

type targetGroup struct {
	id           uint64
	createdAt    time.Time
	segmentCount int
	sizePerNode  int
}

// uploadBatcher forms the target groups and the batches of a process. It is safe for concurrent use.
type uploadBatcher struct {
	scheduler *Scheduler

	mutex sync.Mutex
	// queueDelay is the moving average of the samples of recordQueueDelay.
	queueDelay time.Duration
	// segmentCount counts the small segments in progress.
	segmentCount int
	// closeFraction is the moving average of the segments that meet the conditions of minCloseFraction.
	closeFraction float64
	lastArrivalAt time.Time
	group         targetGroup
	// openBatch is nil, or waits for its timer.
	openBatch *uploadBatch
}

// AssignTargetGroup returns the target group of a new segment of plaintextSize bytes, or 0 for none. The caller must
// call endSegment once, when the segment is committed or has failed.
func (engine *Engine) AssignTargetGroup(plaintextSize int) (group uint64, endSegment func()) {
	layout, err := segment.NewLayout(plaintextSize)
	if err != nil || layout.PieceLength > maxSharedPieceLength {
		return 0, func() {}
	}
	return engine.batcher.assignGroup(layout.PieceLength+requestOverhead, time.Now()), engine.batcher.endSegment
}

func (batcher *uploadBatcher) endSegment() {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	batcher.segmentCount--
}

func (batcher *uploadBatcher) assignGroup(sizePerNode int, now time.Time) uint64 {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	sample := 0.0
	if batcher.segmentCount > 0 && now.Sub(batcher.lastArrivalAt) < batcher.getDelay() {
		sample = 1
	}
	batcher.segmentCount++
	batcher.closeFraction += batchSampleWeight * (sample - batcher.closeFraction)
	group := &batcher.group
	isAfterPause := now.Sub(batcher.lastArrivalAt) >= maxGroupAge
	batcher.lastArrivalAt = now
	if isAfterPause {
		batcher.closeFraction = 0
	}
	if batcher.closeFraction < minCloseFraction {
		return 0
	}
	if group.segmentCount == maxGroupSegmentCount || group.sizePerNode+sizePerNode > maxGroupSizePerNode ||
		now.Sub(group.createdAt) >= maxGroupAge {
		*group = targetGroup{id: rand.Uint64() | 1, createdAt: now}
	}
	group.segmentCount++
	group.sizePerNode += sizePerNode
	return group.id
}

// getDelay is called with the mutex held.
func (batcher *uploadBatcher) getDelay() time.Duration {
	return min(batchDelayFactor*batcher.queueDelay, maxBatchDelay)
}

// recordQueueDelay takes the mean over the confirmed puts of a small segment.
func (batcher *uploadBatcher) recordQueueDelay(sample time.Duration) {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	// One outlier must not delay the uploads that follow it.
	sample = min(sample, 2*maxBatchDelay/batchDelayFactor)
	batcher.queueDelay += time.Duration(batchSampleWeight * float64(sample-batcher.queueDelay))
}

// startAlone starts writes in a batch of their own.
func (batcher *uploadBatcher) startAlone(writes []*Write, slack time.Duration) *uploadBatch {
	batch := &uploadBatch{session: batcher.scheduler.NewSession(SessionConfig{Slack: slack, IsCustomer: true})}
	batch.memberCount.Store(1)
	batch.session.AddWrites(writes...)
	return batch
}

// startTogether adds the writes of one segment to the open batch, and returns once that has started.
func (batcher *uploadBatcher) startTogether(writes []*Write, pieceLength int) *uploadBatch {
	sizePerNode := pieceLength + requestOverhead
	batcher.mutex.Lock()
	fullBatch := batcher.openBatch
	if fullBatch != nil && fullBatch.sizePerNode+sizePerNode > maxSmallCallSize {
		batcher.openBatch = nil
	} else {
		fullBatch = nil
	}
	if batcher.openBatch == nil {
		batcher.openBatch = batcher.newBatch()
	}
	batch := batcher.openBatch
	batch.memberCount.Add(1)
	batch.writes = append(batch.writes, writes...)
	batch.sizePerNode += sizePerNode
	batcher.mutex.Unlock()

	if fullBatch != nil {
		fullBatch.timer.Reset(0)
	}
	<-batch.started
	return batch
}

// newBatch is called with the mutex held.
func (batcher *uploadBatcher) newBatch() *uploadBatch {
	batch := &uploadBatch{started: make(chan struct{})}
	batch.timer = time.AfterFunc(batcher.getDelay(), sync.OnceFunc(func() {
		batcher.mutex.Lock()
		if batcher.openBatch == batch {
			batcher.openBatch = nil
		}
		writes := batch.writes
		batch.writes = nil
		batcher.mutex.Unlock()
		batch.session = batcher.scheduler.NewSession(SessionConfig{IsCustomer: true})
		batch.session.AddWrites(writes...)
		close(batch.started)
	}))
	return batch
}
