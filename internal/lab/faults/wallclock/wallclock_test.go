package wallclock

import (
	"errors"
	"testing"
	"time"
)

func TestOffsetShiftsOnlyTheWallClock(t *testing.T) {
	if err := CheckSupport(); err != nil {
		t.Skip(err)
	}
	for _, offset := range []time.Duration{30 * 24 * time.Hour, -5 * time.Hour} {
		before := time.Now()
		err := SetOffset(offset)
		after := time.Now()
		if err = errors.Join(err, SetOffset(0)); err != nil {
			t.Fatal(err)
		}
		wall, monotonic := after.Round(0).Sub(before), after.Sub(before)
		if (wall-offset).Abs() > tolerance || monotonic.Abs() > tolerance {
			t.Errorf("the wall clock advanced by %s and the monotonic clock by %s, expected %s and 0",
				wall, monotonic, offset)
		}
	}
}
