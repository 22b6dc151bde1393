package schedule

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestEmergencyKeepsOtherWorkAtTheOrdinaryLimit(t *testing.T) {
	values, err := settings.Values{}.WithOverrides(map[string]string{
		"repair.bandwidth_limit": "1000", "repair.emergency_bandwidth_limit": "9000",
	})
	testcheck.RequireNoError(t, err)
	now := time.Unix(0, 0)
	urgentReport := demandReport{demand: bandwidth.Demand{UrgentSegmentCount: 1, InjuredBytes: 1}, reportedAt: now}
	tracker := emergencyTracker{reports: map[ids.ShardID]demandReport{0: urgentReport}}
	if !tracker.updateEmergency(values, now) {
		t.Fatal("an urgent segment causes no emergency")
	}
	tracker.recordBatch([]Assignment{{MaxRank: ranking.RankMove, Load: ranking.Load{ByteCount: 2000}}}, values, now)
	bounds := NewRankBounds(values)
	injuredBounds := RankBounds{
		UrgentEnd: bounds.UrgentEnd, NormalEnd: bounds.NormalEnd, BackgroundEnd: bounds.NormalEnd, SkipsMoves: true, SkipsSalvage: true,
	}
	for delay, expected := range map[time.Duration]RankBounds{time.Second: injuredBounds, 2 * time.Second: bounds} {
		if actual := tracker.restrictBounds(bounds, now.Add(delay)); actual != expected {
			t.Errorf("after %s the bounds are %+v, expected %+v", delay, actual, expected)
		}
	}
	if tracker.updateEmergency(values, now.Add(2*ReportLifetime)) {
		t.Error("an expired report keeps the emergency")
	}
}

func TestLargeBacklogOutlastsAFailoverAndAPauseButNotItsEnd(t *testing.T) {
	values, err := settings.Values{}.WithOverrides(map[string]string{
		"repair.bandwidth_limit": "1000", "repair.emergency_bandwidth_limit": "9000",
	})
	testcheck.RequireNoError(t, err)
	now := time.Unix(0, 0)
	tracker := newEmergencyTracker(true, now)
	for _, step := range []struct {
		injuredBytes int64
		age          time.Duration
		expected     bool
	}{{1, 0, true}, {1, 2 * ReportLifetime, true}, {0, 0, false}, {1, 0, false}} {
		tracker.reports[0] = demandReport{demand: bandwidth.Demand{InjuredBytes: step.injuredBytes}, reportedAt: now}
		if actual := tracker.updateEmergency(values, now.Add(step.age)); actual != step.expected {
			t.Errorf("after %+v the emergency is %t", step, actual)
		}
	}
}
