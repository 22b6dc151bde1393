package reputation

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
)

const (
	// SampleSize is the number of distinct pieces in a Sample. A smaller node is asked for every piece.
	SampleSize = 1024
	// SampleBatchSize challenges are disclosed together. They take 3 s of audit.timeout at 1 Mbit/s.
	SampleBatchSize = 64
)

// SampleStage is the progress of a Sample. The values are part of the stored format.
type SampleStage uint8

const (
	// SampleAbsent means that the node awaits no verdict.
	SampleAbsent SampleStage = iota
	// SampleRequested lasts until every shard has drawn its part.
	SampleRequested
	// SampleSealed means that the challenges are stored, and that the node knows none.
	SampleSealed
	// SampleDisclosed means that the node is being asked, one batch at a time.
	SampleDisclosed
	// SampleExitPassed means that the node has passed a sample after its last piece had moved.
	SampleExitPassed
)

// Sample is the random challenges that decide a suspension or an exit. They are drawn when that starts,
// and no answer of the node changes which they are, or how many. The undisclosed ones are not in the Record.
type Sample struct {
	Stage       SampleStage
	RequestedAt clustertime.Time
	// The verdict also repeats the failures from FailureWindowStart on, because a draw omits lost slots.
	FailureWindowStart clustertime.Time
	// IsLate is whether an exit may have moved an unknown part of the pieces before the request. Such a sample
	// disqualifies no node.
	IsLate bool
	// IsVacated is whether an exit had moved every piece before the disclosure.
	IsVacated bool
	// PieceCount is the number of pieces from which the challenges were drawn.
	PieceCount int64
	// Invariant: len(Unproven) <= DisclosedCount <= Size <= min(SampleSize, PieceCount).
	Size, DisclosedCount int
	// RepetitionCount is the number of times that the node has failed the sample without a disqualification.
	RepetitionCount int
	// UnansweredDuration is the time for which the node, while online, has left challenges of this repetition
	// unanswered. It is the sum over the batches since renewVerdictTimeout, so stalling each of them gains a node nothing.
	UnansweredDuration time.Duration
	// LastTimeoutAt is 0 until the first timeout of the current batch.
	LastTimeoutAt clustertime.Time
	// Unproven has the disclosed challenges without a valid proof.
	Unproven []UnprovenChallenge
}

// UnprovenChallenge is a disclosed challenge of a Sample.
type UnprovenChallenge struct {
	Challenge
	// AttemptCount is like Failure.RecheckAttempts.
	AttemptCount uint32
	// Cause is the failure that the last counted attempt amounts to.
	Cause Outcome
}

// IsOpen reports whether the sample awaits its verdict.
func (sample *Sample) IsOpen() bool {
	return sample.Stage != SampleAbsent && sample.Stage != SampleExitPassed
}

// AllowsMoves reports whether an exit may move pieces: the node knows none of the stored challenges, or it
// learned them after its last move.
func (sample *Sample) AllowsMoves() bool {
	return sample.Stage == SampleSealed || sample.IsVacated || sample.Stage == SampleExitPassed
}

// UpdateSampleRequest establishes the invariant of feature.Version4: a node has a sample exactly while
// it has StatusSuspended or is exiting, unless DisqualifyWithoutVerdict has kept one.
func (record *Record) UpdateSampleRequest(isExiting bool, now clustertime.Time) {
	isSuspended := record.Status == StatusSuspended
	switch {
	case record.Status == StatusDisqualified:
	case !isSuspended && !isExiting:
		record.Sample = Sample{}
	case record.Sample.Stage == SampleAbsent, isSuspended && record.Sample.Stage == SampleExitPassed:
		startedAt := now
		if isSuspended {
			startedAt = record.StatusChangedAt
		}
		record.Sample = Sample{
			Stage: SampleRequested, RequestedAt: now, FailureWindowStart: startedAt.Add(-FailureWindow),
		}
	case isExiting:
		record.ExitPieceCount = max(record.ExitPieceCount, record.Sample.PieceCount)
	}
}

// RequestLateSample replaces the sample, if any, of a suspension or an exit that is already in progress.
func (record *Record) RequestLateSample(isExiting bool, now clustertime.Time) {
	record.Sample = Sample{}
	record.UpdateSampleRequest(isExiting, now)
	record.Sample.IsLate = isExiting && record.Sample.IsOpen()
}

// SealSample records that size challenges of the requested sample were drawn from pieceCount pieces.
func (record *Record) SealSample(size int, pieceCount int64) {
	record.Sample.Stage = SampleSealed
	record.Sample.Size = size
	record.Sample.PieceCount = pieceCount
}

// IsSampleDue reports whether the sealed sample of a suspension is to be disclosed: Policy.DisqualifyDelay has
// passed, or the node has answered every timeout and the remaining failures do not justify the suspension.
func (record *Record) IsSampleDue(policy *Policy, now clustertime.Time) bool {
	if record.Status != StatusSuspended || record.Sample.Stage != SampleSealed {
		return false
	}
	return record.isRecheckDue(policy, now) || len(record.ListWithdrawableFailures(policy, now)) == 0 &&
		record.findViolation(policy, reinstatementScore, record.StatusChangedAt) == ""
}

// DiscloseSample starts the verdict on a sealed sample, if IsSampleDue or an exit has moved every piece.
// AdvanceVerdict must follow.
func (record *Record) DiscloseSample(policy *Policy, isVacated bool, now clustertime.Time) {
	if record.IsSampleDue(policy, now) || isVacated && record.Sample.Stage == SampleSealed {
		record.Sample.Stage = SampleDisclosed
		record.Sample.IsVacated = isVacated
		record.resetRecheckAttempts()
	}
}

func (record *Record) isProvingSample() bool {
	return record.Sample.Stage == SampleDisclosed && record.Status != StatusSuspendedByOperator &&
		record.Status != StatusDisqualified
}

// ListVerdictChallenges returns the failures and the disclosed challenges that the node is to be asked
// now, at most SampleBatchSize of each.
func (record *Record) ListVerdictChallenges() []Challenge {
	if !record.isProvingSample() {
		return nil
	}
	var failed, sampled []Challenge
	for index := range record.Failures {
		if failure := &record.Failures[index]; failure.Time >= record.Sample.FailureWindowStart && failure.needsRecheck() {
			failed = append(failed, failure.Challenge)
		}
	}
	for index := range record.Sample.Unproven {
		if unproven := &record.Sample.Unproven[index]; unproven.AttemptCount < recheckAttemptLimit {
			sampled = append(sampled, unproven.Challenge)
		}
	}
	return slices.Concat(failed[:min(len(failed), SampleBatchSize)], sampled[:min(len(sampled), SampleBatchSize)])
}

// FindFailure returns the failure with id, or nil.
func (record *Record) FindFailure(id ChallengeID) *Failure {
	for index := range record.Failures {
		if record.Failures[index].ID == id {
			return &record.Failures[index]
		}
	}
	return nil
}

// recordRecheck records an attempt at a challenge that is neither issued nor pending. A valid proof
// always counts toward a verdict, and any other attempt only if it is attributable. A timeout counts only
// once Sample.UnansweredDuration has reached Policy.getVerdictTimeout.
func (record *Record) recordRecheck(policy *Policy, id ChallengeID, attempt Attempt) {
	failure := record.FindFailure(id)
	switch {
	case policy.FeatureVersion < feature.Version4:
		record.recordVersion3Recheck(policy, id, attempt)
	case !record.isProvingSample():
		record.recordLateAnswer(policy, id, attempt)
	case attempt.Outcome != OutcomePassed && !attempt.Attributable:
	case attempt.Outcome == OutcomeUnanswered && record.Sample.UnansweredDuration < policy.getVerdictTimeout():
		record.advanceUnansweredDuration(policy, attempt)
	case failure == nil:
		record.recordSampleAttempt(policy, id, attempt)
	case !failure.Cleared:
		index := slices.IndexFunc(record.Failures, func(other Failure) bool { return other.ID == id })
		record.applyRecheck(policy, index, attempt)
	}
}

func (record *Record) advanceUnansweredDuration(policy *Policy, attempt Attempt) {
	if !attempt.NodeOnline {
		return
	}
	sample := &record.Sample
	if sample.LastTimeoutAt != 0 {
		sample.UnansweredDuration += policy.limitClockStep(attempt.Time.Sub(sample.LastTimeoutAt), true)
	}
	sample.LastTimeoutAt = attempt.Time
}

func (record *Record) recordSampleAttempt(policy *Policy, id ChallengeID, attempt Attempt) {
	sample := &record.Sample
	index := slices.IndexFunc(sample.Unproven, func(unproven UnprovenChallenge) bool { return unproven.ID == id })
	switch {
	case index < 0:
	case attempt.Outcome == OutcomePassed:
		sample.Unproven = slices.Delete(sample.Unproven, index, index+1)
		record.countPass(policy, attempt.Time)
	case attempt.Outcome.IsFailure():
		sample.Unproven[index].AttemptCount = recheckAttemptLimit
		sample.Unproven[index].Cause = attempt.Outcome
	case attempt.NodeOnline:
		sample.Unproven[index].AttemptCount++
		sample.Unproven[index].Cause = OutcomeDeadlineExceeded
	}
}
