package placement

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// The move gains a survivor of the region's loss and a piece of health, and costs one vetted piece.
func TestMoveThatLowersTheDeficitMustKeep29VettedPieces(t *testing.T) {
	const largestRegionCount, otherCount = 40, 20
	goals := Goals{
		Caps: Caps{Region: 27, Owner: ids.TotalPieces}, HealthCaps: Caps{Region: 27, Owner: ids.TotalPieces},
		Failures: RegionFailure | UnvettedFailure, Threshold: 52, SettledHealth: 60,
		RequiredCount: ids.RequiredPieces, PreferredCount: ids.MinimumCommitPieces,
	}
	for vettedCount, expected := range map[int]bool{ids.RequiredPieces: false, ids.RequiredPieces + 1: true} {
		holders := make([]*fleet.Node, largestRegionCount+otherCount)
		for index := range holders {
			holders[index] = &fleet.Node{Alias: ids.NodeAlias(1 + index)}
			if index >= largestRegionCount {
				holders[index].Region = fleet.RegionID(1 + index%2)
			}
			if index >= vettedCount {
				holders[index].Facts = fleet.Unvetted
			}
		}
		target := &fleet.Node{Alias: ids.NodeAlias(1 + len(holders)), Region: 1, Facts: fleet.Unvetted}
		if isMoved := newLayoutOf(goals, holders).MovePiece(holders[0], target); isMoved != expected {
			t.Errorf("with %d vetted pieces, MovePiece returned %t, expected %t", vettedCount, isMoved, expected)
		}
	}
}
