package durability

import (
	"gonum.org/v1/gonum/mathext"

	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// getLossProbability returns the probability that fewer than ids.RequiredPieces of
// health pieces remain when each is destroyed independently with probability fraction.
func getLossProbability(health int, fraction float64) float64 {
	if health < ids.RequiredPieces {
		return 1
	}
	// The binomial tail P(X >= k) for n trials is I_p(k, n-k+1).
	return mathext.RegIncBeta(float64(health-ids.RequiredPieces+1), ids.RequiredPieces, min(fraction, 1))
}

// getExpectedLoss returns the expected number of segments of the histogram that are
// lost when fraction of the nodes are destroyed.
func (histogram *Histogram) getExpectedLoss(fraction float64) (segmentCount float64) {
	for health, count := range histogram {
		if count > 0 {
			segmentCount += float64(count) * getLossProbability(health, fraction)
		}
	}
	return segmentCount
}

// TwoRegionLoss is the effect of destroying the worst pair of regions at once.
type TwoRegionLoss struct {
	// ExpectedSegmentsLost includes the effect of population.BitRotFraction.
	ExpectedSegmentsLost float64 `json:"expected_segments_lost"`
	MinSampledPieces     int     `json:"min_sampled_pieces"`
}

// assessTwoRegionLoss tries every pair of regions.
func (segments *segmentSample) assessTwoRegionLoss() TwoRegionLoss {
	regionCount := len(segments.options.Regions)
	// remainders counts, for each pair, the segments by the number of their pieces elsewhere.
	remainders := make([]Histogram, regionCount*(regionCount-1)/2)
	for index := range segments.slots {
		countsByRegion, total := segments.countExistingPieces(index)
		pairIndex := 0
		for region, firstCount := range countsByRegion {
			for _, secondCount := range countsByRegion[:region] {
				remainders[pairIndex][total-firstCount-secondCount]++
				pairIndex++
			}
		}
	}
	worst := TwoRegionLoss{MinSampledPieces: ids.TotalPieces}
	for _, histogram := range remainders {
		expectedLoss := segments.options.getWeight() * histogram.getExpectedLoss(population.BitRotFraction)
		worst.ExpectedSegmentsLost = max(worst.ExpectedSegmentsLost, expectedLoss)
		worst.MinSampledPieces = min(worst.MinSampledPieces, histogram.GetQuantile(0))
	}
	return worst
}
