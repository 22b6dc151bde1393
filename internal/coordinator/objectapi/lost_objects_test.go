package objectapi

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/record"
)

func TestLostSlotRemainsWhileItsHolderMayStillProveIt(t *testing.T) {
	slots := record.Slots{{Alias: 1, Lost: true}}
	var holders record.Holders
	slots.ReadHolders(&holders)
	for facts, expected := range map[fleet.Facts]int{
		0: 0, fleet.Suspended: 1, fleet.Contained: 1, fleet.Offline: 1, fleet.Offline | fleet.Disqualified: 0,
	} {
		nodes := (&fleet.Table{}).WithChanges(1, []fleet.Node{{Alias: 1, Facts: facts}})
		if actual := countRemainingPieces(&holders, nodes); actual != expected {
			t.Errorf("%d pieces remain on a node that is %s, expected %d", actual, facts.Summarize(), expected)
		}
	}
}
