package servicescore

import (
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

// RecordChallenge records the result of a challenge that reporter has executed. Its bytes
// are not load: a node cannot exempt unserved reads by serving challenges.
func (tracker *Tracker) RecordChallenge(
	policy *Policy, reporter Reporter, node *fleet.Node, result ChallengeResult, now clustertime.Time,
) {
	isServed := result.VerifiedBytes == result.RequestedBytes
	read := NewSingleRead(result.RequestedBytes, isServed)
	if result.IsRefused {
		read = read.MarkRefused()
	}
	source := sourceChallenge
	if result.IsExtended {
		source = sourceExtendedChallenge
	}
	tracker.recordDelegatedCrossCheck(policy, reporter, node, result, now)
	isCounted := tracker.addReads(policy, reporter, node, read, source, now) != nil
	if result.IsRouteCheck {
		return
	}
	state := tracker.getNode(node)
	score := &state.scores[reporter.Role]
	tracker.settleBudget(score, result)
	tracker.recordSubnetResult(policy, node, reporter.Role, result, now)
	score.challengedUntil = now
	score.expectsNoBytes =
		result.VerifiedBytes < max(1, score.unservedChallengeBytes)
	score.hasExemptRead = !isServed && !result.IsRefused && state.isExempt(reporter.Role, now)
	// The next report gets the next challenge, whose result then falls into the next interval.
	score.earliestChallengeAt = now.Add(policy.GetReportInterval() / 2)
	switch {
	case !isCounted && !isServed && score.isRecovering():
		// A failure that is too uncertain to raise the score still pauses a recovery.
		score.unservedChallengeBytes = getRequiredBytes(result)
		score.lastFailingReporter = reporter.Name
	case !isCounted:
	case isServed:
		tracker.recordLargeRead(policy, score, now)
		if !score.isRangeChallenge {
			score.routineChallengeAt = tracker.drawChallengeTime(tracker.getRoutineDelay(policy, result), now)
		}
		if result.RequestedBytes >= score.unservedChallengeBytes {
			score.unservedChallengeBytes = 0
			score.withdrawSlowChallenges(result)
		}
	default:
		score.recordUnservedChallenge(result)
		if result.IsRefused {
			tracker.recordRefusal(reporter.Role, score, now)
		} else if result.IsExtended {
			score.unservedExtendedWeight = state.getExtendedFailureWeight(node, score.challengedAt)
		}
		if !score.isUnserving {
			// A node that fails slowly does not delay its next challenge by that.
			score.earliestChallengeAt = score.challengedAt.Add(policy.Interval * 3 / 4)
		}
	}
	if isCounted {
		score.recordFirstChallenge(result)
	}
	if !score.isRangeChallenge && (result.isSlow() || score.firstChallenges.value > 0) {
		maxBackoff := getMaxBackoff(policy, score.firstChallenges.value)
		score.backoffUntil = now.Add(time.Duration(tracker.random.Float64() * float64(maxBackoff)))
	}
	if result.isSlow() {
		score.slow.verifiedBytes = result.VerifiedBytes
		score.slow.isUnrefuted = true
	} else if score.slow.isRefutedBy(result) {
		score.slow.isUnrefuted = false
	}
	if score.slow.verifiedBytes > 0 {
		state.lineIdleUntil = now.Add(tracker.drawIdleDuration(policy, score, result, now))
	}
}

// getRoutineDelay returns the time from a served challenge to the next. It is proportional to the size
// of the piece, because a small one arrives within Policy.ResponseTimeout at any rate.
func (tracker *Tracker) getRoutineDelay(policy *Policy, served ChallengeResult) time.Duration {
	const minFraction = 0.1
	if served.IsExtended {
		return policy.ChallengeInterval
	}
	pieceBytes := max(float64(served.RequestedBytes), schedule.ChallengeBytes)
	fraction := min(max(pieceBytes/tracker.meanPieceBytes, minFraction), 1)
	return time.Duration(fraction * float64(policy.ChallengeInterval))
}

func (state *nodeState) getExtendedFailureWeight(node *fleet.Node, challengedAt clustertime.Time) float64 {
	if node.Facts.HasAny(fleet.Offline) || state.offlineAt > challengedAt {
		return outageFailureWeight
	}
	return extendedFailureWeight
}

// getRequiredBytes returns the size of the challenge that the node must serve after the unserved one.
func getRequiredBytes(unserved ChallengeResult) uint64 {
	return min(unserved.RequestedBytes, largeReadBytes)
}

func (score *roleScore) recordUnservedChallenge(result ChallengeResult) {
	score.slow.isOnlyFailure = result.isSlow() && (score.slow.isOnlyFailure || !score.hasUnservedChallenge)
	score.hasUnservedChallenge = true
	score.hasUnservedRoundChallenge = score.hasUnservedRoundChallenge || score.isRoundChallenge
	score.unservedChallengeBytes = max(score.unservedChallengeBytes, getRequiredBytes(result))
	score.exemptUntil = 0
	// awaitsSecondReporter has kept the challenge from the previous failing reporter.
	score.isConfirmed = true
}

// settleBudget returns the bytes that a challenge was charged and cannot have received, and updates meanPieceBytes.
func (tracker *Tracker) settleBudget(score *roleScore, result ChallengeResult) {
	if result.VerifiedBytes < result.RequestedBytes {
		unusedBytes := max(0, score.chargedBytes-float64(result.VerifiedBytes+rangeBytes))
		tracker.challengeCredit += unusedBytes
		tracker.refundedBytes += unusedBytes
	}
	// The kind of a challenge that an earlier leader has charged is unknown.
	isWholePiece := score.chargedBytes > 0 && !score.isRangeChallenge && !result.IsExtended
	score.chargedBytes = 0
	if isWholePiece {
		const smoothingFactor = 0.25
		pieceBytes := max(float64(result.RequestedBytes), schedule.ChallengeBytes)
		tracker.meanPieceBytes += smoothingFactor * (pieceBytes - tracker.meanPieceBytes)
	}
}

func (tracker *Tracker) recordRefusal(role Role, score *roleScore, now clustertime.Time) {
	if score.refusedStreak == 0 {
		for range sampledNodeCount {
			tracker.nodes[tracker.random.IntN(len(tracker.nodes))].scores[role].routineChallengeAt = now
		}
	}
	score.refusedStreak = min(score.refusedStreak+1, refusalLimit)
}
