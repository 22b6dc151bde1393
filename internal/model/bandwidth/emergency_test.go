package bandwidth

import (
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestEmergencyLimitFollowsTheDemand(t *testing.T) {
	const bytesPerDay = 1000 * 86400
	var emergency Emergency
	for _, step := range []struct {
		description, limit, emergencyLimit string
		demand                             Demand
		expectedLimit                      int64
	}{
		{"no emergency limit", "1000", "0", Demand{1, 9 * bytesPerDay}, 1000},
		{"a lower emergency limit", "1000", "500", Demand{1, 9 * bytesPerDay}, 1000},
		{"no ordinary limit", "0", "5000", Demand{1, 9 * bytesPerDay}, 0},
		{"a backlog of one day", "1000", "5000", Demand{0, bytesPerDay}, 1000},
		{"an urgent segment", "1000", "5000", Demand{1, bytesPerDay}, 5000},
		{"the urgent segment is repaired", "1000", "5000", Demand{0, bytesPerDay}, 1000},
		{"a longer backlog", "1000", "5000", Demand{0, bytesPerDay + 1}, 5000},
		{"the rest of that backlog", "1000", "5000", Demand{0, 1}, 5000},
		{"no injured segment", "1000", "5000", Demand{}, 1000},
	} {
		values, err := settings.Values{}.WithOverrides(map[string]string{
			"repair.bandwidth_limit": step.limit, "repair.emergency_bandwidth_limit": step.emergencyLimit,
		})
		testcheck.RequireNoError(t, err)
		emergency.ApplyDemand(step.demand, values)
		if limit := GetLimit(values, emergency.IsActive()); limit != step.expectedLimit {
			t.Errorf("%s: the limit is %d, expected %d", step.description, limit, step.expectedLimit)
		}
	}
}
