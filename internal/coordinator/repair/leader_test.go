package repair

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

func TestFullHolderThatBecomesHealthyHasReturned(t *testing.T) {
	before := (&fleet.Table{}).WithChanges(1, []fleet.Node{{Alias: 1, Facts: fleet.Full | fleet.Suspended, ChangedAt: 1}})
	after := before.WithChanges(2, []fleet.Node{{Alias: 1, Facts: fleet.Full, ChangedAt: 2}})
	if !hasNodeReturned(before, after) {
		t.Error("hasNodeReturned is false after the end of a full node's suspension, expected true")
	}
}
