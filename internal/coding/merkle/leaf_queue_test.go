package merkle

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestLeafQueueMatchesHashLeaf(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 0))
	for shareCount := range 4 * laneCount {
		var queue LeafQueue
		actual := make([]ids.Hash, shareCount)
		expected := make([]ids.Hash, shareCount)
		shareSize := MaxShareSize
		for index := range shareCount {
			if random.IntN(2*laneCount) == 0 {
				shareSize = 1 + random.IntN(MaxShareSize)
			}
			share := make([]byte, shareSize)
			for offset := range share {
				share[offset] = byte(random.Uint32())
			}
			number := ids.PieceNumber(random.IntN(ids.TotalPieces))
			stripeIndex := random.IntN(MaxStripeCount)
			expected[index] = HashLeaf(number, stripeIndex, share)
			queue.AddShare(&actual[index], number, stripeIndex, share)
		}
		queue.Flush()
		for index := range expected {
			if actual[index] != expected[index] {
				t.Fatalf("leaf %d of %d is %s, expected %s", index, shareCount, actual[index], expected[index])
			}
		}
	}
}
