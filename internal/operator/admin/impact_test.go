package admin

import (
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestSegmentHazardsBeginAboveTheirLimits(t *testing.T) {
	for _, test := range []struct {
		nodeCount   int
		segments    SegmentImpact
		isHazardous bool
	}{
		{2, SegmentImpact{Total: 1000, Affected: 1000, Queued: 10, Injured: 10}, false},
		{1, SegmentImpact{Total: 1000, Injured: 11}, true},
		{2, SegmentImpact{Total: 1000, Queued: 11}, true},
		{0, SegmentImpact{Total: 1000, Queued: 11}, true},
		{1, SegmentImpact{Total: 1000, Queued: 11}, false},
		{1, SegmentImpact{Total: 1000, Endangered: 1}, true},
		{1, SegmentImpact{Total: 1000, Lost: 1}, true},
	} {
		change := &Change{Members: make([]Member, test.nodeCount)}
		if hazards := change.listSegmentHazards(&test.segments); (len(hazards) > 0) != test.isHazardous {
			t.Errorf("hazards are %q, expected %+v", hazards, test)
		}
	}
}

func TestForecastUsesTheEmergencyLimitWhereRepairWould(t *testing.T) {
	values, err := settings.Values{}.WithOverrides(
		map[string]string{"repair.bandwidth_limit": "1000", "repair.emergency_bandwidth_limit": "10000"},
	)
	testcheck.RequireNoError(t, err)
	const otherBytes = 5000
	for _, test := range []struct {
		injuredBytes    uint64
		minHealth       int
		emergencyLimit  int64
		expectedSeconds float64
	}{{1e6, 50, 0, 1000}, {1e6, 30, 10_000, 1000}, {1e9, 50, 10_000, 100_000}} {
		repair := RepairImpact{ReadBytes: test.injuredBytes, WrittenBytes: otherBytes, InjuredBytes: test.injuredBytes}
		repair.estimateDurations(values, test.minHealth)
		if repair.EmergencyLimit != test.emergencyLimit || *repair.SecondsToSafe != test.expectedSeconds ||
			*repair.DurationSeconds != test.expectedSeconds+otherBytes/1000 {
			t.Errorf("the forecast has the emergency limit %d, %g s to safe and %g s in all, expected %+v",
				repair.EmergencyLimit, *repair.SecondsToSafe, *repair.DurationSeconds, test)
		}
	}
}
