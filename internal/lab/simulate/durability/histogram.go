package durability

import "github.com/nimbara/nimbara/internal/model/ids"

// Histogram counts sampled segments by health.
type Histogram [ids.TotalPieces + 1]int

// CountBelow returns the number of segments with less than health.
func (histogram *Histogram) CountBelow(health int) (count int) {
	for _, segmentCount := range histogram[:health] {
		count += segmentCount
	}
	return count
}

// GetQuantile returns the lowest health that more than fraction of the segments do
// not exceed. Fraction 0 gives the minimum.
func (histogram *Histogram) GetQuantile(fraction float64) (health int) {
	limit := int(fraction * float64(histogram.CountBelow(len(histogram))))
	for health < ids.TotalPieces && histogram.CountBelow(health+1) <= limit {
		health++
	}
	return health
}

func (histogram *Histogram) getMean() float64 {
	pieceCount := 0
	for health, segmentCount := range histogram {
		pieceCount += health * segmentCount
	}
	return float64(pieceCount) / float64(max(histogram.CountBelow(len(histogram)), 1))
}
