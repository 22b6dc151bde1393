package batchqueue

import "time"

const (
	// rateWindow is the period over which the arrival rate is measured. It is long enough
	// that one burst, such as a listing of all shards, does not start the pacing.
	rateWindow = 100 * time.Millisecond
	// minItemsPerInterval is the rate from which waiting saves at least half of the batches.
	minItemsPerInterval = 2
)

// pacer decides when the next batch may start.
type pacer struct {
	interval    time.Duration
	windowStart time.Time
	// itemCount counts the items since windowStart.
	itemCount int
	// isPacing is the decision from the previous window.
	isPacing bool
}

// recordBatch returns the earliest start of the batch after the one that starts now.
func (pacer *pacer) recordBatch(now time.Time, itemCount int) time.Time {
	if elapsed := now.Sub(pacer.windowStart); elapsed >= rateWindow {
		itemsPerInterval := float64(pacer.itemCount) * float64(pacer.interval) / float64(elapsed)
		pacer.isPacing = itemsPerInterval >= minItemsPerInterval
		pacer.windowStart = now
		pacer.itemCount = 0
	}
	pacer.itemCount += itemCount
	if pacer.isPacing {
		return now.Add(pacer.interval)
	}
	return now
}
