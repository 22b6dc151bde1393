package servicescore

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
)

// Nodes may share a line, which their addresses need not show. Their challenges then slow each other below the minimum
// rate, and each failure causes the next challenge. So a node with a slow challenge is challenged at random times, and
// a served one withdraws the series of slow ones before it.
//
// The first challenge of a series is not caused by a slow one, so it stays in roleScore.firstChallenges. That score
// lengthens the time between the challenges that it causes. Collisions on a shared line thus become rarer as it rises,
// and the stalls of a node do not (journal/shared-lines.md).

const (
	// A challenge is followed by a mean idle time of one of these factors times its duration. servedIdleFactor leaves the
	// line to the nodes that have yet to serve one.
	slowIdleFactor   = 0.8
	servedIdleFactor = 8
	// Any other contender may share the line, and adds contenderIdleFactor to slowIdleFactor. maxContenderCount bounds the
	// time by which nodes that trickle together delay their verdicts.
	contenderIdleFactor = 0.4
	maxContenderCount   = 3
	// slowChallengeWeight is the number of intervals for which a slow challenge counts, so the idle times delay no verdict.
	slowChallengeWeight = 2
	// The mean time between two first challenges is backoffIntervalCount intervals times 1 plus their score.
	backoffIntervalCount = 12
)

// slowChallenges describes the slow challenges of one role since its scores of reads were 0. It is not part of a checkpoint.
type slowChallenges struct {
	// verifiedBytes is that of the last one, or 0 without any.
	verifiedBytes uint64
	// value is the part of the score that a served challenge withdraws.
	value float64
	// isOnlyFailure is set if the current interval has an unserved challenge, and all of them were slow.
	isOnlyFailure bool
	// isInSeries holds from a slow challenge until a served one.
	isInSeries bool
	// isUnrefuted holds from a slow challenge until one for which isRefutedBy holds.
	isUnrefuted bool
}

// isSlow reports whether the challenge missed a deadline after it had received a range in time.
func (result ChallengeResult) isSlow() bool {
	return result.VerifiedBytes > 0 && result.VerifiedBytes < result.RequestedBytes && !result.IsRefused
}

// closeInterval takes the change of the score in the interval. A full downlink of the reporter is a shared line too.
func (slow *slowChallenges) closeInterval(increase float64, cause failureCause) {
	if slow.isOnlyFailure || cause == causeCongestion {
		slow.value += max(increase, 0)
	}
	slow.isOnlyFailure = false
}

// isRefutedBy reports whether result is a served challenge that has passed the offset at which the last slow one failed.
func (slow *slowChallenges) isRefutedBy(result ChallengeResult) bool {
	return result.VerifiedBytes == result.RequestedBytes && result.VerifiedBytes > slow.verifiedBytes
}

func (score *roleScore) withdrawSlowChallenges(served ChallengeResult) {
	if score.slow.isRefutedBy(served) && !score.isUnserving {
		score.allReads.value = max(score.allReads.value-score.slow.value, 0)
		score.slow.value = 0
	}
}

// recordFirstChallenge takes a result that counts, and scores it unless a slow challenge or a verdict has caused it.
func (score *roleScore) recordFirstChallenge(result ChallengeResult) {
	isServed := result.VerifiedBytes == result.RequestedBytes
	if score.isRangeChallenge || !isServed && !result.isSlow() {
		return
	}
	if !score.slow.isInSeries && !score.isUnserving {
		score.firstChallenges.reads.addReads(NewSingleRead(result.RequestedBytes, isServed))
	}
	score.slow.isInSeries = !isServed
}

// getMaxBackoff bounds the random time from a challenge to the next one that a firstChallenges of value causes.
func getMaxBackoff(policy *Policy, value float64) time.Duration {
	return time.Duration(2 * backoffIntervalCount * (1 + value) * float64(policy.Interval))
}

// drawIdleDuration returns a random multiple of the duration of the challenge that has ended.
func (tracker *Tracker) drawIdleDuration(policy *Policy, score *roleScore, ended ChallengeResult, now clustertime.Time) time.Duration {
	maxDuration := policy.ResponseTimeout + policy.GetTransferTime(ended.VerifiedBytes+rangeBytes)
	duration := min(now.Sub(score.challengedAt), maxDuration)
	var meanFactor float64
	switch {
	case ended.isSlow():
		meanFactor = slowIdleFactor + contenderIdleFactor*float64(min(max(tracker.contenderCount-1, 0), maxContenderCount))
	case score.slow.isRefutedBy(ended):
		meanFactor = servedIdleFactor
	}
	return time.Duration(2 * meanFactor * tracker.random.Float64() * float64(duration))
}

// isContender reports whether the node's challenges may be colliding with those of other nodes.
func (score *roleScore) isContender() bool { return score.slow.isInSeries }
