package servicereport

import "github.com/nimbara/nimbara/proto/auditpb"

const (
	// minRouteCheckCount results are evaluated together. A round has one for each region.
	minRouteCheckCount = 5
	// A process recovers when recoveredFraction of them are served, and is isolated again below isolatedFraction.
	recoveredFraction = 0.75
	isolatedFraction  = 0.5
)

// isolationTracker ends an isolation as soon as random nodes serve the process again. The
// control leader remembers failures for ten intervals, in which it blames no node for them.
type isolationTracker struct {
	hasRecovered            bool
	checkCount, servedCount int
}

// recordReport returns whether the process is isolated, given the results of a report and the leader's reply.
func (tracker *isolationTracker) recordReport(results []*auditpb.PieceChallengeResult, isIsolated bool) bool {
	if !isIsolated {
		*tracker = isolationTracker{}
		return false
	}
	for _, result := range results {
		if !result.IsRouteCheck {
			continue
		}
		tracker.checkCount++
		if result.VerifiedBytes == result.RequestedBytes {
			tracker.servedCount++
		}
	}
	if tracker.checkCount >= minRouteCheckCount {
		requiredFraction := recoveredFraction
		if tracker.hasRecovered {
			requiredFraction = isolatedFraction
		}
		servedFraction := float64(tracker.servedCount) / float64(tracker.checkCount)
		*tracker = isolationTracker{hasRecovered: servedFraction >= requiredFraction}
	}
	return !tracker.hasRecovered
}
