package ids

import (
	"testing"
	"time"
)

// Two overrides or restores may share no coordinator, so a counter cannot order them.
func TestLaterIncarnationIsHigherThanOneThatItDoesNotKnow(t *testing.T) {
	firstTime := time.Unix(1_800_000_000, 0)
	first := Incarnation(0).GetNext(firstTime)
	if second := Incarnation(0).GetNext(firstTime.Add(time.Second)); second <= first {
		t.Errorf("the later incarnation is %d, expected more than %d", second, first)
	}
	if next := first.GetNext(firstTime.Add(-time.Hour)); next <= first {
		t.Errorf("the incarnation after %d is %d under a slow clock, expected a higher one", first, next)
	}
}
