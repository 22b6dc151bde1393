// Package wallclock shifts the wall clock of the calling process, as an operator's
// "date -s" or a wrong NTP server would. The monotonic clock is not affected, and
// neither are other processes or file timestamps.
package wallclock

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// ErrUnsupported is returned where the Go runtime does not read the clock through
// the vDSO of linux/amd64.
var ErrUnsupported = errors.New("the wall clock cannot be shifted on this platform")

// tolerance covers a preemption between the two clock readings of SetOffset.
const tolerance = time.Minute

// CheckSupport returns ErrUnsupported if SetOffset cannot work. It clears the offset.
func CheckSupport() error { return storeOffset(0) }

// SetOffset makes time.Now differ from the system's wall clock by offset, in whole
// seconds. It is not safe for concurrent use.
func SetOffset(offset time.Duration) error {
	if err := storeOffset(int64(offset / time.Second)); err != nil {
		return err
	}
	var system unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_REALTIME, &system); err != nil {
		return err
	}
	if actual := time.Since(time.Unix(system.Unix())); (actual - offset).Abs() > tolerance {
		return fmt.Errorf("time.Now is offset by %s, expected %s: %w", actual, offset, ErrUnsupported)
	}
	return nil
}
