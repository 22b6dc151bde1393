package durability

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestLossProbabilityEqualsTheBinomialSum(t *testing.T) {
	for _, fraction := range []float64{1e-4, 0.15} {
		for health := ids.RequiredPieces; health <= ids.TotalPieces; health++ {
			expected, term := 0.0, math.Pow(1-fraction, float64(health))
			for lostCount := range health + 1 {
				if health-lostCount < ids.RequiredPieces {
					expected += term
				}
				term *= float64(health-lostCount) / float64(lostCount+1) * fraction / (1 - fraction)
			}
			if actual := getLossProbability(health, fraction); math.Abs(actual/expected-1) > 1e-6 {
				t.Errorf("getLossProbability(%d, %g) is %g, expected %g", health, fraction, actual, expected)
			}
		}
	}
}

func TestStormRespectsTheRegionCapAndTheBandwidthLimit(t *testing.T) {
	const limit, pieceBytes = 10_000, 1000
	values, err := settings.Values{}.WithOverrides(map[string]string{
		"repair.bandwidth_limit": "10000", "repair.offline_grace": "0s",
		"repair.background_threshold": "0", "repair.background_grace": "0s", "node.minimum_free_space": "0",
	})
	if err != nil {
		t.Fatal(err)
	}
	result, err := Run(t.Context(), Options{
		Settings: values, NodeCount: 1000, SampleCount: 5000, SegmentCount: 5000, PieceBytes: pieceBytes, Duration: 24 * time.Hour,
		HasIdealNodes: true, DrawInitialHealth: func(*rand.Rand) int { return 52 },
	})
	if err != nil {
		t.Fatal(err)
	}
	storm := result.Storm
	if result.MinSampledHealth < ids.MinimumCommitPieces || result.SampledSegmentsLost > 0 {
		t.Errorf("lowest health is %d with %d segments lost, expected at least 35 and none", result.MinSampledHealth, result.SampledSegmentsLost)
	}
	// The slots of the offline region stay listed, so only the 28 empty ones are filled.
	expectedBytes := storm.InjuredSegments * (ids.RequiredPieces + 28) * pieceBytes
	if storm.BytesMoved != expectedBytes || expectedBytes == 0 {
		t.Errorf("the storm moved %g bytes, expected %g", storm.BytesMoved, expectedBytes)
	}
	if ratio := storm.SecondsToSafe * limit / expectedBytes; ratio < 1 || ratio > 1.06 {
		t.Errorf("time to safe is %.3f times bytes over limit, expected 1 to 1.06", ratio)
	}
	if storm.SecondsToNotUrgent <= 0 || storm.SecondsToNotUrgent > storm.SecondsToSafe/4 {
		t.Errorf("urgent segments took %g of %g s, expected them in the first quarter", storm.SecondsToNotUrgent, storm.SecondsToSafe)
	}
}
