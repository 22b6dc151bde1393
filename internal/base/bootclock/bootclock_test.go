package bootclock

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestClockCountsASuspensionButNoStepOfTheWallClock(t *testing.T) {
	for _, suspendedDuration := range []time.Duration{0, time.Hour} {
		var saved atomic.Pointer[calibration]
		before := readClock(&saved, func() time.Duration { return 0 })
		saved.Load().wallNanos -= int64(time.Hour)
		after := readClock(&saved, func() time.Duration { return suspendedDuration })
		if actual := after.Sub(before).Truncate(time.Hour); actual != suspendedDuration {
			t.Errorf("the clock advanced by %s, expected %s", actual, suspendedDuration)
		}
	}
}
