package fitness

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/latency"
)

// MaxClockSkew is the largest difference between two wall clocks that agree.
const MaxClockSkew = 2 * time.Second

// ClockOrigin is a wall clock's Unix time at the zero of the local monotonic clock. The origin of a
// peer's clock stays valid when the local wall clock jumps.
type ClockOrigin time.Duration

// NewClockOrigin returns the origin of a clock that showed wallTime at now.
func NewClockOrigin(wallTime time.Time, now time.Duration) ClockOrigin {
	return ClockOrigin(wallTime.Add(-now).UnixNano())
}

// GetTime returns the time that the clock shows at now.
func (o ClockOrigin) GetTime(now time.Duration) time.Time { return time.Unix(0, int64(o)).Add(now) }

// GetSkew returns how far the clock is ahead of other.
func (o ClockOrigin) GetSkew(other ClockOrigin) time.Duration { return time.Duration(o - other) }

// FindMajorityClock sorts origins and returns their median. Of two middle values, it returns the one
// that is nearer to previous, so the clock that has jumped loses a tie.
func FindMajorityClock(origins []ClockOrigin, previous ClockOrigin) ClockOrigin {
	lower := latency.FindLowerMedian(origins)
	upper := latency.FindUpperMedian(origins)
	if lower.GetSkew(previous).Abs() <= upper.GetSkew(previous).Abs() {
		return lower
	}
	return upper
}

// CountAgreeing returns the number of origins that agree with the clock.
func (o ClockOrigin) CountAgreeing(origins []ClockOrigin) (count int) {
	for _, other := range origins {
		if o.GetSkew(other).Abs() <= MaxClockSkew {
			count++
		}
	}
	return count
}

// FindConfirmedClock sorts origins and returns the latest clock that majorityCount of them have reached. With
// fewer origins it returns 0, a clock that shows 1970.
func FindConfirmedClock(origins []ClockOrigin, majorityCount int) ClockOrigin {
	if len(origins) < majorityCount {
		return 0
	}
	slices.Sort(origins)
	return origins[len(origins)-majorityCount]
}
