// Package wallclock corrects the local wall clock with a reading of the coordinators' (journal/wrong-clocks.md).
package wallclock

import "time"

// Reading is the time of another clock. The zero value corrects nothing.
type Reading struct {
	// UnixNanos is the time that the other clock showed before ReceivedAt, or 0.
	UnixNanos int64
	// ReceivedAt is used only for its monotonic reading.
	ReceivedAt time.Time
	// MaxAge bounds the time from UnixNanos until ReceivedAt.
	MaxAge time.Duration
}

// CorrectTime returns localTime if the other clock can show it now, and otherwise the nearest time that it can show.
func (reading Reading) CorrectTime(localTime time.Time) time.Time {
	if reading.UnixNanos == 0 {
		return localTime
	}
	earliest := time.Unix(0, reading.UnixNanos).Add(localTime.Sub(reading.ReceivedAt))
	return earliest.Add(min(max(localTime.Sub(earliest), 0), reading.MaxAge))
}
