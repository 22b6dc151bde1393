package transfer

import (
	"testing"
	"time"
)

func TestSuspectedHolderPrecedesOnlyATricklingOne(t *testing.T) {
	for completion, expectedIndex := range map[time.Duration]uint8{time.Second: 0, time.Minute: 1} {
		candidates := []candidate{
			newCandidate(TierPreferred, completion, 0), newCandidate(tierFailing, time.Millisecond, 1), newCandidate(TierLastResort, 0, 2),
		}
		promoteFasterSuspect(candidates)
		if actual := candidates[0].getHolderIndex(); actual != expectedIndex {
			t.Errorf("holder %d is first if the preferred one needs %s, expected %d", actual, completion, expectedIndex)
		}
	}
}
