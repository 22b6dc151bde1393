package poll

import (
	"testing"
	"time"
)

func TestBackoffDelayEqualsRepeatedDoublingWithoutOverflow(t *testing.T) {
	const minDelay, maxDelay = 30 * time.Millisecond, time.Hour
	var expected time.Duration
	for doublingCount := range 200 {
		expected = DoubleDelay(expected, minDelay, maxDelay)
		if actual := GetBackoffDelay(doublingCount, minDelay, maxDelay); actual != expected {
			t.Fatalf("GetBackoffDelay(%d) = %s, expected %s", doublingCount, actual, expected)
		}
	}
	if expected != maxDelay {
		t.Errorf("the last delay is %s, expected %s", expected, maxDelay)
	}
}
