package pacing

import "time"

// minimumPeriod bounds the time for which a longer route, or a queue of other traffic, keeps the rate at its
// floor. Two periods are far below the 140 s after which slow reads can make a node unserving.
const minimumPeriod = 15 * time.Second

// windowedMinimum is the lowest sample of the current and the previous period. The zero value has no sample.
type windowedMinimum struct {
	current, previous time.Duration
	periodStart       time.Time
}

func (minimum *windowedMinimum) isValid(now time.Time) bool {
	return now.Sub(minimum.periodStart) < 2*minimumPeriod
}

func (minimum *windowedMinimum) getValue() time.Duration {
	return min(minimum.current, minimum.previous)
}

func (minimum *windowedMinimum) addSample(value time.Duration, now time.Time) {
	switch {
	case !minimum.isValid(now):
		*minimum = windowedMinimum{current: value, previous: value, periodStart: now}
	case now.Sub(minimum.periodStart) >= minimumPeriod:
		*minimum = windowedMinimum{current: value, previous: minimum.current, periodStart: now}
	default:
		minimum.current = min(minimum.current, value)
	}
}
