package servicereport

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/proto/auditpb"
)

func TestServedRouteChecksEndAnIsolation(t *testing.T) {
	served := []*auditpb.PieceChallengeResult{{IsRouteCheck: true, RequestedBytes: 1, VerifiedBytes: 1}}
	failed := []*auditpb.PieceChallengeResult{{IsRouteCheck: true, RequestedBytes: 1}}
	var tracker isolationTracker
	for index, report := range []struct {
		servedCount, failedCount     int
		isIsolatedAtLeader, expected bool
	}{
		{7, 0, false, false},
		{0, 0, true, true},
		{4, 3, true, true},
		{3, 0, true, true},
		{3, 1, true, false},
		{4, 3, true, false},
		{3, 4, true, true},
	} {
		results := slices.Concat(slices.Repeat(served, report.servedCount), slices.Repeat(failed, report.failedCount))
		if actual := tracker.recordReport(results, report.isIsolatedAtLeader); actual != report.expected {
			t.Errorf("isolated is %t after report %d, expected %t", actual, index, report.expected)
		}
	}
}
