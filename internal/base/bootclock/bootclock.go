// Package bootclock is a monotonic clock that continues while the machine is suspended. A step of the wall clock
// does not change the difference of two readings.
package bootclock

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// resolution is the shortest suspension that Now counts.
const resolution = 10 * time.Millisecond

// calibration is the time for which the machine had been suspended at one reading of both clocks of package time.
type calibration struct {
	readAt            time.Time
	wallNanos         int64
	suspendedDuration time.Duration
}

var lastCalibration atomic.Pointer[calibration]

// Now returns a time that may be compared only with other results of Now.
func Now() time.Time { return readClock(&lastCalibration, readSuspendedDuration) }

// readClock makes no system call until the wall clock departs from the monotonic one, as it does in a suspension.
func readClock(saved *atomic.Pointer[calibration], readSuspendedDuration func() time.Duration) time.Time {
	now := time.Now()
	last := saved.Load()
	if last == nil || (time.Duration(now.UnixNano()-last.wallNanos)-now.Sub(last.readAt)).Abs() > resolution {
		suspendedDuration := max(readSuspendedDuration(), 0)
		if last != nil {
			suspendedDuration = max(suspendedDuration, last.suspendedDuration)
		}
		last = &calibration{readAt: now, wallNanos: now.UnixNano(), suspendedDuration: suspendedDuration}
		saved.Store(last)
	}
	return now.Add(last.suspendedDuration)
}

// readSuspendedDuration is too low by the time between its two readings.
func readSuspendedDuration() time.Duration {
	var boot, monotonic unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic) != nil {
		return 0
	}
	return time.Duration(boot.Nano() - monotonic.Nano())
}
