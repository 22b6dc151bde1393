package durability

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestLossProbabilityEqualsTheBinomialSum(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	const limit, pieceBytes = 10_000, 1000
	values, err := settings.Values{}.WithOverrides(map[string]string{
		"repair.bandwidth_limit": "10000", "repair.offline_grace": "0s",
		"repair.background_threshold": "0", "repair.background_grace": "0s",
	})
	if err != nil {
		t.Fatal(err)
	}
	result, err := Run(t.Context(), Options{
		Settings:          values,
		NodeCount:         1000,
		SampleCount:       5000,
		SegmentCount:      5000,
		PieceBytes:        pieceBytes,
		Duration:          24 * time.Hour,
		HasIdealNodes:     true,
		DrawInitialHealth: func(*rand.Rand) int { return 52 },
	})
	if err != nil {
		t.Fatal(err)
	}
	storm := result.Storm
	if result.MinSampledHealth < ids.MinimumCommitPieces || result.SampledSegmentsLost > 0 {
		t.Errorf("lowest health is %d with %d segments lost, expected at least 35 and none",
			result.MinSampledHealth, result.SampledSegmentsLost)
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
		t.Errorf("urgent segments took %g of %g s, expected them in the first quarter",
			storm.SecondsToNotUrgent, storm.SecondsToSafe)
	}
}

// runSmallFleet runs 1/20 of the production fleet for 20 days, with the loss after 5.
func runSmallFleet(t *testing.T, options Options) Result {
	t.Helper()
	var err error
	options.Settings, err = options.Settings.WithOverrides(map[string]string{"repair.bandwidth_limit": "250MB"})
	testcheck.RequireNoError(t, err)
	options.NodeCount = 1000
	options.SampleCount = 3000
	options.SegmentCount = 4_500_000
	options.PieceBytes = population.GetMeanPieceBytes()
	options.Duration = 20 * population.Day
	options.LossTime = 5 * population.Day
	options.MonthlyChurn = 0.02
	result, err := Run(t.Context(), options)
	testcheck.RequireNoError(t, err)
	return result
}

func TestTheTwoLargestUnequalRegionsCanBeDestroyed(t *testing.T) {
	t.Parallel()
	result := runSmallFleet(t, Options{Regions: UnequalRegions, LostRegionCount: 2})
	if result.SampledSegmentsLost > 0 || result.MinSampledHealth < placement.GuaranteedPieceCount {
		t.Errorf("%d segments are lost and the lowest health is %d, expected none and at least 31",
			result.SampledSegmentsLost, result.MinSampledHealth)
	}
}

func TestReturningRegionLeavesLittleGarbageAndNoBacklog(t *testing.T) {
	t.Parallel()
	storm := runSmallFleet(t, Options{OutageDuration: 6 * time.Hour}).Storm
	if storm.GarbageBytes >= storm.BytesMoved/10 || storm.SecondsToSettled < 0 || storm.SecondsToSettled > 7*3600 {
		t.Errorf("%g of %g bytes replaced existing pieces, and repair ended after %g s; expected under 10%% and 7 h",
			storm.GarbageBytes, storm.BytesMoved, storm.SecondsToSettled)
	}
}

func TestUploadsLeaveRoomForRepair(t *testing.T) {
	t.Parallel()
	result := runSmallFleet(t, Options{CapacityPerSegment: 71 / 0.8, UploadsPerSecond: 5})
	if result.AcceptedUploads == 0 || result.InjuredAtEnd > 0 || result.Storm.SecondsToSafe < 0 {
		t.Errorf("%g uploads left %g injured segments, expected some and none",
			result.AcceptedUploads, result.InjuredAtEnd)
	}
}

func TestUnusedBandwidthIsNotSafety(t *testing.T) {
	t.Parallel()
	result := runSmallFleet(t, Options{CapacityPerSegment: 55, DrawInitialHealth: func(*rand.Rand) int { return 52 }})
	if result.InjuredAtEnd == 0 || result.Storm.SecondsToSafe != notReached {
		t.Errorf("a fleet without room has %g injured segments and is safe after %g s, expected some and never",
			result.InjuredAtEnd, result.Storm.SecondsToSafe)
	}
}
