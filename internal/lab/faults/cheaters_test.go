package faults

import (
	"testing"

	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

func TestOnlyAnEmptiedUnservingCheaterMayRecover(t *testing.T) {
	for _, test := range []struct {
		name          string
		earlierFacts  fleet.Facts
		pieceCount    uint64
		expectsCaught bool
	}{
		{"selective", fleet.Unserving, 0, true},
		{"selective", fleet.Unserving, 1, false},
		{"selective", 0, 0, false},
		{"dropping", fleet.Unserving, 0, false},
	} {
		r := &run{
			schedule: schedule.Schedule{
				Cheaters: []string{"dropping", "stalling", "corrupting", "selective"},
			},
			wasEmptyWhileUnserving: map[string]bool{},
		}
		r.recordCheater(test.name, test.earlierFacts, test.pieceCount)
		if isCaught := r.isCaught(test.name, 0); isCaught != test.expectsCaught {
			t.Errorf("isCaught is %t for %+v", isCaught, test)
		}
	}
}
