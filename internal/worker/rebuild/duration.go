package rebuild

import (
	"sync"
	"time"
)

// durationMeter estimates the mean time that an item spends in one stage. It is safe for concurrent use.
type durationMeter struct {
	mutex       sync.Mutex
	activeCount int64
	// itemSeconds is the integral of activeCount, and startedCount the number of added items, both up to updatedAt.
	// They decay with the time constant unfinishedSpan.
	itemSeconds, startedCount float64
	updatedAt                 time.Time
}

// addItems takes a negative count for items that leave the stage.
func (meter *durationMeter) addItems(count int64, now time.Time) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.advanceTo(now)
	meter.activeCount += count
	meter.startedCount += float64(max(count, 0))
}

// getMean follows Little's law, so it also rises while no item leaves. It falls to 0 without items.
func (meter *durationMeter) getMean(now time.Time) time.Duration {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.advanceTo(now)
	return time.Duration(meter.itemSeconds / max(meter.startedCount, 1) * float64(time.Second))
}

func (meter *durationMeter) advanceTo(now time.Time) {
	if !now.After(meter.updatedAt) {
		return
	}
	decayFactor := getDecayFactor(now.Sub(meter.updatedAt), unfinishedSpan)
	addedSeconds := float64(meter.activeCount) * unfinishedSpan.Seconds() * (1 - decayFactor)
	meter.itemSeconds = meter.itemSeconds*decayFactor + addedSeconds
	meter.startedCount *= decayFactor
	meter.updatedAt = now
}
