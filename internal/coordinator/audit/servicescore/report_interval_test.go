package servicescore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestLongScoreIntervalDoesNotDelayReports(t *testing.T) {
	policy := &Policy{Interval: 10 * time.Hour}
	if actual := policy.GetReportInterval(); actual != 5*time.Second {
		t.Errorf("the report interval is %s, expected 5s", actual)
	}
}

func TestRevertedIntervalsPostponeNoChallenge(t *testing.T) {
	const year = 365 * 24 * time.Hour
	policy := NewPolicy(settings.Values{})
	raised := *policy
	raised.Interval = year
	raised.ChallengeInterval = year
	members := newTestFleet(1, 0)
	worker := Reporter{RoleWorker, "only"}
	tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), 0)
	now := clustertime.Time(1)
	tracker.RecordReport(worker, now)
	tracker.RecordReads(&raised, worker, members.Nodes.GetNode(1), NewSingleRead(largeReadBytes, true), now)
	tracker.CloseInterval(policy, members, now)
	for _, step := range []struct {
		delay   time.Duration
		isRange bool
	}{{rangeIntervalCount * policy.Interval, true}, {policy.ChallengeInterval, false}} {
		now = now.Add(step.delay)
		tracker.RecordReport(worker, now)
		challenges, _ := tracker.PlanChallenges(policy, worker, members, now)
		if len(challenges) != 1 || challenges[0].IsRange != step.isRange {
			t.Fatalf("PlanChallenges returned %+v, expected one challenge for step %+v", challenges, step)
		}
	}
}
