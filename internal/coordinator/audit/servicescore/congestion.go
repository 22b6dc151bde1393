package servicescore

import "github.com/nimbara/nimbara/internal/model/clustertime"

// On a full downlink single connections stall for minutes, which no reporter can tell from nodes that stall.
// A served piece therefore withdraws the failed challenges of a congested reporter, and ends a verdict that they caused.

// failureCause explains the failing reads of one interval. A higher value replaces a lower one.
type failureCause uint8

const (
	causeNone failureCause = iota
	// causeCongestion is a timeout at a congested reporter.
	causeCongestion
	// causeNode is a refusal, or a timeout at any other reporter.
	causeNode
)

// RecordCongestion records, after RecordReport, that reporter has found its downlink full.
func (tracker *Tracker) RecordCongestion(policy *Policy, reporter Reporter, now clustertime.Time) {
	// This outlasts an extended challenge that is running.
	tracker.findReporter(reporter).congestedUntil = now.Add(failureIntervals * policy.Interval)
}

func (reporter *reporterState) findFailureCause(reads Reads, now clustertime.Time) failureCause {
	switch {
	case !reads.isFailing():
		return causeNone
	case now < reporter.congestedUntil && !reads.hasFailingRefusals():
		return causeCongestion
	default:
		return causeNode
	}
}

// hasFailingRefusals reports whether reads would be failing without their timeouts.
func (reads Reads) hasFailingRefusals() bool {
	reads.UnservedCount = reads.RefusedCount
	reads.UnservedBytes = reads.RefusedBytes
	return reads.isFailing()
}
