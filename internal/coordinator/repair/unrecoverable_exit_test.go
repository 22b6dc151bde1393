package repair_test

import (
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

// An uploader can store a segment that is never repaired and so loses its other holders.
// That must not keep the remaining ones from exiting.
func TestExitCopiesPiecesOfSegmentsThatCannotBeRebuilt(t *testing.T) {
	const segmentCount, holderCount = 4, 40
	for name, injure := range map[string]func(*testing.T, *testCluster){
		"the other holders are offline": func(_ *testing.T, cluster *testCluster) {
			var rows []fleet.Node
			for _, node := range cluster.nodes[2 : holderCount/2+1] {
				rows = append(rows, node.row)
				rows[len(rows)-1].Facts = offlineBeyondGrace
			}
			cluster.publishView(rows, nil)
			cluster.setBehavior(2, holderCount/2, piecetest.Missing)
		},
		"the other holders have lost their pieces": func(_ *testing.T, cluster *testCluster) {
			cluster.setBehavior(2, holderCount/2, piecetest.Missing)
		},
		"the coding is inconsistent and another exiting node has lost its piece": func(t *testing.T, cluster *testCluster) {
			cluster.setBehavior(2, holderCount/2, piecetest.Missing)
			for _, added := range cluster.uploads {
				stored := cluster.readSegment(added.id)
				number, _ := stored.FindSlot(2)
				_, err := metadata.ChangeSegments(t.Context(), cluster.groups.GetGroup(added.id.Shard().Group()), metadata.ChangeBatch{
					Segments: []metadata.SegmentChange{{Segment: added.id, FlagInconsistent: true, MarkLost: []metadata.SlotRef{metadata.NewSlotRef(stored, number)}}},
				})
				testcheck.RequireNoError(t, err)
			}
			cluster.setFacts(2, fleet.Exiting)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, ids.TotalPieces, 0)
			cluster.addSegments(segmentCount, smallSize, holderCount)
			injure(t, cluster)
			cluster.setFacts(1, fleet.Exiting)
			cluster.startWorker()
			cluster.waitUntil("no slot names the exiting node", func(totals) bool {
				for _, added := range cluster.uploads {
					if _, isHolder := cluster.readSegment(added.id).FindSlot(1); isHolder {
						return false
					}
				}
				return true
			})
			for _, added := range cluster.uploads {
				for number, slot := range cluster.readSegment(added.id).Slots {
					if slot.Generation == 0 {
						continue
					}
					piece, _ := cluster.nodes[slot.Alias].LoadPiece(
						ids.PieceID{Segment: added.id, Number: ids.PieceNumber(number)},
					)
					if string(piece.Data) != string(added.encoded.Pieces[number].Data) {
						t.Errorf("piece %d of segment %s on node %d differs from the upload",
							number, added.id, slot.Alias)
					}
				}
			}
		})
	}
}
