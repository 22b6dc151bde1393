package reputation

import (
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
)

const (
	// defaultMaxUnprovenCount of SampleSize challenges may lack a proof. journal/sealed-sample.md compares
	// the limits.
	defaultMaxUnprovenCount = 6
	// reinstatementScore bounds the score after a passed sample. It is above 0, so the node's challenges stay
	// escalated, and one that has passed by chance is soon suspended again.
	reinstatementScore = ScoreLimit / 2
)

// AdvanceVerdict takes the next step of a disclosed sample, once ListVerdictChallenges is empty. It discloses
// the batch that readBatch returns, or accepts the sample, or rejects it. The result depends only on which
// challenges have a proof, and not on the order of the answers.
func (record *Record) AdvanceVerdict(
	policy *Policy, now clustertime.Time, readBatch func(batchIndex int) ([]Challenge, error),
) error {
	if !record.isProvingSample() || len(record.ListVerdictChallenges()) > 0 {
		return nil
	}
	sample := &record.Sample
	sample.LastTimeoutAt = 0
	if reason := record.findSampleViolation(policy); reason != "" {
		record.rejectSample(policy, now, reason)
		return nil
	}
	if sample.DisclosedCount < sample.Size {
		if err := record.renewVerdictTimeout(policy, readBatch); err != nil {
			return err
		}
		batch, err := readBatch(sample.DisclosedCount / SampleBatchSize)
		for _, challenge := range batch {
			sample.Unproven = append(sample.Unproven, UnprovenChallenge{Challenge: challenge})
		}
		sample.DisclosedCount += len(batch)
		return err
	}
	if record.Status == StatusSuspended {
		reason := fmt.Sprintf("it has proven %d of %d sampled pieces", sample.Size-len(sample.Unproven), sample.Size)
		record.setStatus(StatusGood, now, reason)
		record.Score = min(record.Score, reinstatementScore)
	}
	record.acceptSample()
	return nil
}

// renewVerdictTimeout follows a batch. From feature.Version5, a batch that has used up Policy.getVerdictTimeout and left a
// challenge unproven restarts it, so that one hung sector does not make the next short hang count. The unproven
// challenges that a node can afford bound the delay.
func (record *Record) renewVerdictTimeout(policy *Policy, readBatch func(batchIndex int) ([]Challenge, error)) error {
	sample := &record.Sample
	if policy.FeatureVersion < feature.Version5 || sample.UnansweredDuration < policy.getVerdictTimeout() {
		return nil
	}
	// The repetition of the failures precedes the first batch.
	hasUnproven := slices.ContainsFunc(record.Failures, func(failure Failure) bool {
		return !failure.Cleared && failure.Time >= sample.FailureWindowStart
	})
	if sample.DisclosedCount > 0 {
		batch, err := readBatch(sample.DisclosedCount/SampleBatchSize - 1)
		if err != nil {
			return err
		}
		hasUnproven = slices.ContainsFunc(sample.Unproven, func(unproven UnprovenChallenge) bool {
			return slices.Contains(batch, unproven.Challenge)
		})
	}
	if hasUnproven {
		sample.UnansweredDuration = 0
	}
	return nil
}

// findSampleViolation describes the rule that the unproven challenges violate, or returns "". The undisclosed
// challenges count as proven, so no later batch can end a violation.
func (record *Record) findSampleViolation(policy *Policy) string {
	sample := &record.Sample
	// The pieces that an exit had moved before the draw count as intact.
	pieceCount := max(sample.PieceCount, record.ExitPieceCount)
	challengeCount := int64(sample.Size)
	// unprovenCount pieces are known to be lost, and estimatedCount extrapolates from the sample.
	var unprovenCount int64
	estimatedCount := int64(len(sample.Unproven)) * sample.PieceCount / int64(max(sample.Size, 1))
	for _, unproven := range sample.Unproven {
		if !record.hasFailedPiece(unproven.Challenge) {
			unprovenCount++
		}
	}
	for _, failure := range record.Failures {
		if failure.Time < sample.FailureWindowStart {
			continue
		}
		challengeCount++
		if failure.Cleared {
			continue
		}
		pieceCount = max(pieceCount, failure.PieceCount)
		unprovenCount++
		// The sample represents the pieces that failed later.
		if failure.Time <= sample.RequestedAt {
			estimatedCount++
		}
	}
	requestedCount := challengeCount - int64(sample.Size-sample.DisclosedCount)
	switch {
	case unprovenCount > policy.MaxUnprovenCount && estimatedCount*SampleSize > policy.MaxUnprovenCount*pieceCount,
		// Repair can leave too few pieces to sample, which must not end a suspension.
		record.Status == StatusSuspended && sample.PieceCount >= record.ExitPieceCount &&
			unprovenCount > 0 && 2*unprovenCount >= challengeCount:
		return fmt.Sprintf("%d of %d requested pieces are unproven", unprovenCount, requestedCount)
	case sample.IsLate && record.Score > maxExitScore:
		return fmt.Sprintf("audit score is %.1f at its exit", record.Score.ToFloat())
	default:
		return findPieceRuleViolation(policy, unprovenCount, requestedCount, pieceCount)
	}
}

// rejectSample disqualifies a node only after Policy.DisqualifyDelay of suspension. Until then the unproven
// challenges are repeated, which helps only a node that has their shares.
func (record *Record) rejectSample(policy *Policy, now clustertime.Time, reason string) {
	sample := &record.Sample
	switch {
	case !record.isRecheckDue(policy, now):
		if record.Status == StatusGood {
			record.setStatus(StatusSuspended, now, reason)
		}
		sample.RepetitionCount++
		sample.UnansweredDuration = 0
		record.resetRecheckAttempts()
		for index := range sample.Unproven {
			sample.Unproven[index].AttemptCount = 0
		}
	case sample.IsLate:
		if policy.FeatureVersion >= feature.Version5 {
			sample.RepetitionCount++
		}
		record.Suspend(now, reason+", but its exit preceded the sample, so the operator must decide")
	default:
		for _, unproven := range sample.Unproven {
			attempt := Attempt{Outcome: unproven.Cause, Time: now, PieceCount: sample.PieceCount}
			record.recordFailure(policy, unproven.Challenge, attempt)
		}
		record.Disqualify(now, reason)
	}
}

// acceptSample ends a disclosed sample. An exit that still has pieces to move needs another.
func (record *Record) acceptSample() {
	isVacated := record.Sample.IsVacated
	record.Sample = Sample{}
	if isVacated {
		record.Sample.Stage = SampleExitPassed
	}
}
