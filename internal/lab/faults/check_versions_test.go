package faults

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestVersionChecksFindEachViolation(t *testing.T) {
	getTime := func(second int64) time.Time { return time.Unix(second, 0) }
	for name, test := range map[string]struct {
		listedIDs []string
		deletedAt int64
		expected  []Check
	}{
		"intact":                 {listedIDs: []string{"locked", "plain"}, deletedAt: 0},
		"unacknowledged write":   {listedIDs: []string{"other", "locked", "plain"}},
		"deleted after its lock": {listedIDs: []string{"locked", "plain"}, deletedAt: 101},
		"two unknown versions":   {listedIDs: []string{"a", "b", "locked", "plain"}, expected: []Check{CheckVersionHistory}},
		"wrong order":            {listedIDs: []string{"plain", "locked"}, expected: []Check{CheckVersionHistory}},
		"lost version":           {listedIDs: []string{"locked"}, expected: []Check{CheckVersionHistory}},
		"lost locked version":    {listedIDs: []string{"plain"}, expected: []Check{CheckLockedVersion}},
		"revived version":        {listedIDs: []string{"locked", "plain", "deleted"}, expected: []Check{CheckVersionHistory}},
		"deleted during its lock": {
			listedIDs: []string{"locked", "plain"}, deletedAt: 99, expected: []Check{CheckLockedVersion},
		},
	} {
		locked := &versionWrite{interval: interval{getTime(5), getTime(6)}, id: "locked", lockedUntil: getTime(100)}
		if test.deletedAt != 0 {
			locked.deletedAt = getTime(test.deletedAt)
		}
		writes := []*versionWrite{
			{
				interval: interval{getTime(1), getTime(2)}, id: "deleted",
				deletions: []interval{{getTime(7), getTime(8)}}, deletedAt: getTime(8),
			},
			{interval: interval{getTime(3), getTime(4)}, id: "plain"},
			locked,
			{interval: interval{getTime(7), getTime(8)}},
		}
		report := newReport(func(string, ...any) {})
		checkVersions(report, writes, []versionListing{{interval: interval{getTime(10), getTime(11)}, ids: test.listedIDs}})
		if actual := slices.Sorted(maps.Keys(report.Violations)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the violated checks are %v, expected %v", name, actual, test.expected)
		}
	}
}
