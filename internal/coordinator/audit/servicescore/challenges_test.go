package servicescore

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestUnreadNodeIsAskedForAWholePieceWithAnySpareBudget(t *testing.T) {
	for _, bytesPerSecond := range []float64{0, 50_000, 3_000_000} {
		policy := NewPolicy(settings.Values{})
		policy.ChallengeBytesPerSecond = bytesPerSecond
		members := newTestFleet(1, 0)
		tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
		witness := Witness{RoleWorker, "only"}
		var now clustertime.Time
		var challenges []Challenge
		for index := 0; index <= rangeIntervalCount && len(challenges) == 0; index++ {
			now = now.Add(policy.Interval)
			tracker.RecordReport(witness, now)
			challenges, _ = tracker.PlanChallenges(policy, witness, members, now)
		}
		if len(challenges) != 1 || challenges[0] != (Challenge{Alias: 1}) {
			t.Errorf("at %.0f bytes/s the challenges are %+v, expected one of a whole piece", bytesPerSecond, challenges)
		}
	}
}
