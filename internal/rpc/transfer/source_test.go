package transfer

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

func TestDataPiecesArePreferredUnlessTheirHoldersAreSlow(t *testing.T) {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	source := &Source{engine: NewEngine(pool), holders: make([]assignment, ids.TotalPieces), statuses: make([]byte, ids.TotalPieces)}
	var expected []uint32
	for number := range ids.PieceNumber(ids.TotalPieces) {
		holder := &source.holders[number]
		holder.order.Piece.Number, holder.latency = number, &latencyEstimate{}
		if class := map[ids.PieceNumber]int{3: 1, 5: 2, 7: stalledClass, 29: 1}[number]; class > 0 {
			holder.latency.setClass(0, class)
		}
		if number != 5 && number != 7 && number != 29 {
			expected = append(expected, uint32(number))
		}
	}
	if actual := source.rankHolders(true); !slices.Equal(actual, append(expected, 29, 5, 7)) {
		t.Errorf("holders are ranked %v, expected %v and then 29, 5 and 7", actual, expected)
	}
	if actual := source.rankHolders(false)[:ids.RequiredPieces]; slices.IsSorted(actual) {
		t.Errorf("holders without a preference are ranked %v, expected a random order", actual)
	}
}
