package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestPieceChallengeIsChargedWithoutStoppingOtherChallenges(t *testing.T) {
	const challengesPerSecond, chargedCount = 4, 400
	policy := reputation.NewPolicy(settings.Values{})
	policy.BytesPerSecond = challengesPerSecond * ChallengeBytes
	policy.CoverageInterval = time.Second
	policy.StripesPerMinute = 0
	planner := NewPlanner(rand.New(rand.NewPCG(1, 2)), 0)
	var now clustertime.Time
	countDraws := func(secondCount int) (drawCount int) {
		for range secondCount {
			now = now.Add(time.Second)
			nodes := newNodes(40, &reputation.Record{})
			drawCount += len(planner.PlanRound(policy, nodes, now).Draws)
		}
		return drawCount
	}
	planner.ChargeBytes(chargedCount * ChallengeBytes)
	firstCount := countDraws(60)
	if expected := 60 * challengesPerSecond / 2; firstCount < expected {
		t.Errorf("the first minute has %d draws, expected at least %d", firstCount, expected)
	}
	totalCount := firstCount + countDraws(240)
	if expected := 300*challengesPerSecond - chargedCount + 1; totalCount > expected {
		t.Errorf("five minutes have %d draws, expected at most %d", totalCount, expected)
	}
}
