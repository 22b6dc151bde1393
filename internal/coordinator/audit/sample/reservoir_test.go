package sample

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestReservoirDrawsHalfByCountAndHalfByBytes(t *testing.T) {
	const pieceCount, capacity, trialCount = 2000, 8, 2000
	random := rand.New(rand.NewPCG(1, 2))
	var largeCount, lateCount float64
	for range trialCount {
		reservoir := NewReservoir[int](capacity)
		for index := range pieceCount {
			// A tenth of the pieces has 90% of the bytes.
			pieceSize := uint32(1)
			if index%10 == 0 {
				pieceSize = 81
			}
			reservoir.OfferPiece(random, pieceSize, func() int { return index })
		}
		isDrawn := map[int]bool{}
		for _, index := range reservoir.ListPieces() {
			isDrawn[index] = true
			if index%10 == 0 {
				largeCount++
			}
			if index >= pieceCount/2 {
				lateCount++
			}
		}
		if len(isDrawn) != capacity {
			t.Fatalf("%d distinct pieces were drawn, expected %d", len(isDrawn), capacity)
		}
	}
	for name, count := range map[string]float64{"large": largeCount, "late": lateCount} {
		if fraction := count / (capacity * trialCount); math.Abs(fraction-0.5) > 0.02 {
			t.Errorf("%.3f of the drawn pieces are %s, expected 0.5", fraction, name)
		}
	}
}
