package servicescore

import "github.com/nimbara/nimbara/internal/model/clustertime"

// On a full downlink single connections stall for minutes, which no witness can tell from nodes that stall.
// A served piece therefore withdraws the failed challenges of a congested witness, and ends a verdict that they caused.

// failureCause explains the failing reads of one interval. A higher value replaces a lower one.
type failureCause uint8

const (
	causeNone failureCause = iota
	// causeCongestion is a timeout at a congested witness.
	causeCongestion
	// causeNode is a refusal, or a timeout at any other witness.
	causeNode
)

// RecordCongestion records, after RecordReport, that witness has found its downlink full.
func (tracker *Tracker) RecordCongestion(policy *Policy, witness Witness, now clustertime.Time) {
	// This outlasts an extended challenge that is running.
	tracker.findWitness(witness).congestedUntil = now.Add(failureIntervals * policy.Interval)
}

func (witness *witnessState) findFailureCause(reads Reads, now clustertime.Time) failureCause {
	switch {
	case !reads.isFailing():
		return causeNone
	case now < witness.congestedUntil && !reads.hasFailingRefusals():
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
