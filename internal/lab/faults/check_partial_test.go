package faults

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/lab/faults/trace"
)

func TestEachBoundOfAPartialFaultCanFail(t *testing.T) {
	transfers := []trace.Event{{ArrivedAt: time.Second, ByteCount: repairCap}}
	for name, test := range map[string]struct {
		change   func(*PartialOutcome)
		expected []Check
	}{
		"all met":     {func(*PartialOutcome) {}, nil},
		"one failure": {func(o *PartialOutcome) { o.FailedRequestCount = 1 }, []Check{CheckPartialRequests}},
		"slow":        {func(o *PartialOutcome) { o.P99Milliseconds = 21 }, []Check{CheckPartialLatency}},
		"half rate":   {func(o *PartialOutcome) { o.windowStart = 0 }, []Check{CheckPartialRepair}},
		"no alert":    {func(o *PartialOutcome) { o.Alert = "" }, []Check{CheckPartialAlert}},
		"still leads": {func(o *PartialOutcome) { o.HasTargetLed = true }, []Check{CheckPartialLeadership}},
		"oscillation": {func(o *PartialOutcome) { o.MaxLeaderChanges = 2 }, []Check{CheckPartialLeadership}},
		"still ready": {func(o *PartialOutcome) { o.UnreadyReason = "" }, []Check{CheckPartialReadiness}},
	} {
		outcome := &PartialOutcome{
			Kind: KindDelay, RequestCount: 100, EarlierP99Milliseconds: 10, P99Milliseconds: 20,
			Alert: "alert", UnreadyReason: "reason", windowStart: time.Second, windowEnd: 2 * time.Second,
		}
		test.change(outcome)
		collected := newReport(t.Logf)
		checkPartialOutcome(collected, outcome, transfers)
		expectViolations(t, name, collected, test.expected...)
	}
}
