package durability

import (
	"gonum.org/v1/gonum/mathext"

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
