package piecestore

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	// Maintenance pauses pauseFactor times as long as it has worked, and so takes a fifth of the disk's time. Its work
	// includes the wait for other requests, so it takes less of a busy disk.
	pauseFactor = 4
	// maxPause bounds the pause after a stall of the disk. It covers a batch of maxBatchBytes on a disk of 1 MB/s.
	maxPause = 5 * time.Minute
	// minPause is not worth a timer.
	minPause = 10 * time.Millisecond
)

// maintenancePacer spreads the steps of one pass. A nil pacer never pauses.
type maintenancePacer struct {
	resumedAt time.Time
}

func newMaintenancePacer() *maintenancePacer { return &maintenancePacer{resumedAt: time.Now()} }

// pauseAfterStep also returns when ctx ends. The caller holds no mutex but compactionMutex.
func (pacer *maintenancePacer) pauseAfterStep(ctx context.Context) {
	if pacer == nil {
		return
	}
	if pause := pauseFactor * time.Since(pacer.resumedAt); pause >= minPause {
		_ = poll.SleepFor(ctx, min(pause, maxPause)) // The caller checks ctx.
		pacer.resumedAt = time.Now()
	}
}
