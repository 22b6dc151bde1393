package detection

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func newTestModel() (*Model, *rand.Rand) {
	random := rand.New(rand.NewPCG(1, 2))
	return NewModel(settings.Values{}, 20_000, 90_000_000, random), random
}

func TestSamplerDrawsByCountAndByBytes(t *testing.T) {
	t.Parallel()
	model, _ := newTestModel()
	// The reference is the middle age of the largest class. The second class has an
	// eighth of its size.
	const reference, oldest, newest, secondClass = 1, 0, 2, 4
	for _, test := range []struct {
		weighting schedule.Weighting
		group     int
		expected  float64
	}{
		{schedule.ByCount, oldest, 1}, {schedule.ByCount, newest, 1}, {schedule.ByCount, secondClass, 1},
		{schedule.ByBytes, oldest, 1}, {schedule.ByBytes, newest, 1}, {schedule.ByBytes, secondClass, 0.125},
	} {
		weights := model.weights[test.weighting]
		if ratio := weights[test.group] / weights[reference]; math.Abs(ratio/test.expected-1) > 0.15 {
			t.Errorf("weighting %d draws a piece of group %d at %.3f times the reference, expected %.3f",
				test.weighting, test.group, ratio, test.expected)
		}
	}
}

func TestTotalLossIsSuspendedAfterElevenChallenges(t *testing.T) {
	t.Parallel()
	model, random := newTestModel()
	result := model.MeasureDetection(Cheater{360_000, 100, SelectRandom, RespondNotFound}, 100, random)
	if expected := (Quantiles{11, 11, 11}); result.Challenges != expected {
		t.Errorf("challenges to suspension are %+v, expected %+v", result.Challenges, expected)
	}
}

func TestEvasionEndsPayWithinTheTarget(t *testing.T) {
	t.Parallel()
	model, random := newTestModel()
	for _, response := range []Response{RespondNotFound, RespondStall, RespondOffline} {
		result := model.MeasureDetection(Cheater{360_000, 10, SelectRandom, response}, 100, random)
		if result.PaidSeconds.P99 > (3*time.Hour).Seconds() || result.SecondsToSuspension.P99 >= TrialLimit.Seconds() {
			t.Errorf("response %s gives %+v, expected at most 3 hours of pay and a suspension within %s",
				response, result, TrialLimit)
		}
	}
}

func TestNaiveSamplingMatchesItsChallengeRate(t *testing.T) {
	t.Parallel()
	model, random := newTestModel()
	// 23.4 challenges a day, of which the sixth suspends: the median of Gamma(6) is 5.67.
	expected := 5.67 / 23.4 * population.Day.Seconds()
	if median := model.MeasureNaiveDetection(
		Cheater{1000, 100, SelectRandom, RespondNotFound}, 1000, random,
	).P50; math.Abs(median/expected-1) > 0.1 {
		t.Errorf("median is %.0f s, expected %.0f s", median, expected)
	}
}

func TestHonestModelDisqualifiesOnlyHeavyLoss(t *testing.T) {
	t.Parallel()
	const nodeCount = 50
	model, random := newTestModel()
	var light, heavy HonestResult
	for range nodeCount {
		light.Add(model.SimulateHonestNode(population.Year, population.BitRotFraction, random))
		heavy.Add(model.SimulateHonestNode(population.Year, 0.02, random))
	}
	// A node answers at least 1,500 challenges on each day that it is online.
	minimumFailures := nodeCount * 365 * 1500 * population.Uptime * population.BitRotFraction
	if light.Suspensions+light.Disqualifications > 0 || float64(light.FailedChallenges) < minimumFailures {
		t.Errorf("0.01%% bit rot gives %+v, expected no verdict and at least %.0f failed challenges",
			light, minimumFailures)
	}
	if heavy.Disqualifications != nodeCount {
		t.Errorf("2%% loss gives %+v, expected %d disqualifications", heavy, nodeCount)
	}
}
