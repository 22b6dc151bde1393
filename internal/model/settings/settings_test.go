package settings

import (
	"testing"
	"time"
)

func TestWithOverridesParsesAndKeepsReceiver(t *testing.T) {
	var defaults Values
	values, err := defaults.WithOverrides(
		map[string]string{"repair.bandwidth_limit": "50MB", "repair.offline_grace": "2d"},
	)
	if err != nil {
		t.Fatal(err)
	}
	limit, grace := RepairBandwidthLimit.Get(values), RepairOfflineGrace.Get(values)
	if limit != 50_000_000 || grace != 48*time.Hour {
		t.Errorf("limit and grace are %d and %s, expected 50000000 and 48h", limit, grace)
	}
	if grace := RepairOfflineGrace.Get(defaults); grace != 10*time.Minute {
		t.Errorf("the receiver's grace is %s, expected the default of 10m", grace)
	}
}

func TestWithOverridesRejectsInvalidValues(t *testing.T) {
	for _, assignment := range [][2]string{
		{"repair.treshold", "52"}, {"repair.threshold", "81"}, {"repair.threshold", "40"}, {"repair.paused", "maybe"},
		{"repair.bandwidth_limit", "1,5MB"}, {"repair.bandwidth_limit", "-1"}, {"repair.offline_grace", "60000d"}, {"repair.offline_grace", "10"},
	} {
		if _, err := (Values{}).WithOverrides(map[string]string{assignment[0]: assignment[1]}); err == nil {
			t.Errorf("%s=%s was accepted, expected an error", assignment[0], assignment[1])
		}
	}
}

func TestDevelopmentOverridesAreValid(t *testing.T) {
	if _, err := (Values{}).WithOverrides(GetDevelopmentOverrides()); err != nil {
		t.Error(err)
	}
}

func FuzzAssignment(f *testing.F) {
	f.Add("repair.bandwidth_limit=1.5GiB")
	f.Add("repair.offline_grace=30d")
	f.Fuzz(func(t *testing.T, assignment string) {
		overrides, err := ParseAssignments([]string{assignment})
		if err != nil {
			return
		}
		values, err := Values{}.WithOverrides(overrides)
		if err == nil && (RepairBandwidthLimit.Get(values) < 0 || RepairOfflineGrace.Get(values) < 0) {
			t.Errorf("%q set a negative value", assignment)
		}
	})
}
