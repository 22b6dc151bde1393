package controlapi

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestOfflineNodesMakeNoFirstUsableFleet(t *testing.T) {
	const offlineCount = 18
	recorded := fleet.LeaseFleet{LastAlias: offlineCount, NodeCount: offlineCount}
	for _, onlineCount := range []int{ids.MinimumCommitPieces - 1, ids.MinimumCommitPieces} {
		view := fleettest.SetFacts(fleettest.NewView(offlineCount+onlineCount), 1, offlineCount, fleet.Offline)
		if actual := isFirstUsableFleet(recorded, view.Nodes); actual != (onlineCount == ids.MinimumCommitPieces) {
			t.Errorf("isFirstUsableFleet returned %t for %d online and %d offline nodes", actual, onlineCount, offlineCount)
		}
	}
}
