package faults

import (
	"slices"
	"testing"
	"time"
)

func TestAvailabilityFloorAppliesToReadsAndWritesDuringFaults(t *testing.T) {
	const faultsStartedAt = time.Second
	newOutcomes := func(class callClass, calledAt time.Duration, successCount, failureCount int) []callOutcome {
		return append(
			slices.Repeat([]callOutcome{{class, calledAt, true}}, successCount),
			slices.Repeat([]callOutcome{{class, calledAt, false}}, failureCount)...)
	}
	common := slices.Concat(newOutcomes(classWrite, 0, 100, 0), newOutcomes(classRead, faultsStartedAt, 100, 0))
	for name, test := range map[string]struct {
		writes   []callOutcome
		expected []Check
	}{
		"half of the writes refused": {newOutcomes(classWrite, faultsStartedAt, 5, 5), nil},
		"most writes refused":        {newOutcomes(classWrite, faultsStartedAt, 4, 6), []Check{CheckAvailability}},
		"no write during the faults": {nil, []Check{CheckAvailability}},
	} {
		collected := newReport(t.Logf)
		checkSuccessRates(collected, slices.Concat(common, test.writes), faultsStartedAt)
		expectViolations(t, name, collected, test.expected...)
	}
}
