package settings

import (
	"strings"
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

func TestAmbiguousByteCountIsRefusedOnlyAsInput(t *testing.T) {
	for text, expectedCause := range map[string]string{
		"0.5": "fraction", "2.5B": "fraction", "0.0001kB": "fraction", "1.000GB": "thousands separator", "20Mb": "bits",
		"0": "", "0.5TB": "", "0.125GB": "", "1.25GiB": "", "20mb": "", "1500 MB": "",
	} {
		_, err := ParseAssignments([]string{"repair.bandwidth_limit=" + text})
		if (err == nil) != (expectedCause == "") || err != nil && !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("the assignment of %q returned %v, expected the cause %q", text, err, expectedCause)
		}
		if _, err := (Values{}).WithOverrides(map[string]string{"repair.bandwidth_limit": text}); err != nil {
			t.Errorf("the stored value %q returned %v, expected no error", text, err)
		}
	}
}
