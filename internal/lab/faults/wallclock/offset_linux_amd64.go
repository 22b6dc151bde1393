package wallclock

import (
	"sync"
	"sync/atomic"
)

// offsetSeconds is read by the assembly function readShiftedClock.
var offsetSeconds int64

// redirectClock replaces the runtime's pointer to the vDSO's clock_gettime with
// readShiftedClock. It reports false if the process has no vDSO.
func redirectClock() bool

var redirectClockOnce = sync.OnceValue(redirectClock)

func storeOffset(seconds int64) error {
	if !redirectClockOnce() {
		return ErrUnsupported
	}
	atomic.StoreInt64(&offsetSeconds, seconds)
	return nil
}
