package servicescore

import "github.com/nimbara/nimbara/internal/model/clustertime"

const (
	// toleratedFraction is the part of its reads that a node may leave unserved.
	toleratedFraction = 0.1
	// baselineFactor times the reporters' own failures are tolerated too. Random failures
	// raise Reads.getUnservedFraction by up to twice their rate.
	baselineFactor = 2
	// ScoreLimit makes a node unserving. It takes 14 intervals without a served read, and
	// a crash costs at most 4 before the node is offline.
	ScoreLimit = 12.0
	// followUpCount is the number of consecutive served intervals that end the piece
	// challenges after an unserved one, and recoveryCount the number that an unserving
	// node needs.
	followUpCount = 8
	recoveryCount = 20
	// Each recurrence doubles the time for which a node is unserving, maxDoublingCount times at most.
	maxDoublingCount = 7
	// Recurrences are kept while roleScore.firstChallenges is at least recurrenceResetLimit. That is half of its value after
	// the recovery from a verdict that it caused.
	recurrenceResetLimit = ScoreLimit / 4
	// largeReadBytes is the mean size from which real reads replace a piece challenge.
	largeReadBytes = 64 << 10
	// refusalLimit consecutive refused piece challenges distinguish a node from the random
	// errors of a reporter. The score then needs about 12 more.
	refusalLimit = 3
	// isolatedFailureLimit failing intervals, as many as reach ScoreLimit, end hasCommonCause.
	isolatedFailureLimit = 14
	// unconfirmedLimit is the score up to which the timeouts of one of several reporters count.
	// A crash does not take a node from there to ScoreLimit.
	unconfirmedLimit = ScoreLimit / 2
	// An unserved extended challenge counts for the intervals that it and its report take, so
	// the second one reaches ScoreLimit.
	extendedFailureWeight = extendedIntervalCount + 2
	// outageFailureWeight applies instead if the node was offline during that challenge. With the 4 intervals
	// before that, two crashes stay below ScoreLimit. It is positive because a node can time its outages.
	outageFailureWeight = 2
)

// Reads sums first attempts, and the bytes that they requested.
type Reads struct {
	ServedCount, UnservedCount uint64
	ServedBytes, UnservedBytes uint64
	// The refused reads are those of the unserved ones that the node answered with an error
	// or with wrong bytes. Load explains neither.
	RefusedCount, RefusedBytes uint64
	// The background reads are those of the unserved ones that had background priority, and were not refused.
	BackgroundCount, BackgroundBytes uint64
}

// NewSingleRead returns the Reads of one request for byteCount bytes.
func NewSingleRead(byteCount uint64, isServed bool) Reads {
	if isServed {
		return Reads{ServedCount: 1, ServedBytes: byteCount}
	}
	return Reads{UnservedCount: 1, UnservedBytes: byteCount}
}

// MarkRefused returns reads with all its unserved reads counted as refused.
func (reads Reads) MarkRefused() Reads {
	reads.RefusedCount = reads.UnservedCount
	reads.RefusedBytes = reads.UnservedBytes
	return reads
}

// markAnswered returns reads with the refused ones counted as served.
func (reads Reads) markAnswered() Reads {
	refusedCount := min(reads.RefusedCount, reads.UnservedCount)
	refusedBytes := min(reads.RefusedBytes, reads.UnservedBytes)
	return Reads{
		ServedCount: reads.ServedCount + refusedCount, UnservedCount: reads.UnservedCount - refusedCount,
		ServedBytes: reads.ServedBytes + refusedBytes, UnservedBytes: reads.UnservedBytes - refusedBytes,
	}
}

// addReads sums the fields that getUnservedFraction reads.
func (reads *Reads) addReads(other Reads) {
	reads.ServedCount += other.ServedCount
	reads.UnservedCount += other.UnservedCount
	reads.ServedBytes += other.ServedBytes
	reads.UnservedBytes += other.UnservedBytes
}

// getUnservedFraction takes the larger of the fractions by count and by bytes, so that
// serving small reads does not conceal refusing large ones, or the reverse.
func (reads Reads) getUnservedFraction() float64 {
	byCount := float64(reads.UnservedCount) / max(1, float64(reads.UnservedCount)+float64(reads.ServedCount))
	byBytes := float64(reads.UnservedBytes) / max(1, float64(reads.UnservedBytes)+float64(reads.ServedBytes))
	return max(byCount, byBytes)
}

func (reads Reads) isFailing() bool { return reads.getUnservedFraction() > toleratedFraction }

// hasLargerUnservedReads reports whether the unserved reads have over twice the mean size of the served ones.
func (reads Reads) hasLargerUnservedReads() bool {
	return reads.UnservedBytes/max(1, reads.UnservedCount) > 2*(reads.ServedBytes/max(1, reads.ServedCount))
}

// cusum is a cumulative sum test: each interval with reads adds its unserved fraction minus
// the tolerated one. Invariant: 0 <= value <= ScoreLimit.
type cusum struct {
	value float64
	// reads are those of the current interval.
	reads Reads
}

// addInterval adds the current reads as weight intervals. Failures raise the value only up to limit. Above
// it they count as served.
func (sum *cusum) addInterval(tolerated, weight, limit float64) {
	if sum.reads != (Reads{}) {
		limit = max(limit, sum.value-toleratedFraction)
		sum.value = min(max(sum.value+weight*(sum.reads.getUnservedFraction()-tolerated), 0), limit)
	}
	sum.reads = Reads{}
}

// roleScore is the service of one node to the reporters of one Role.
type roleScore struct {
	// allReads includes challenges. realReads does not, so a node that recognizes
	// challenges cannot cancel its unserved reads by serving them.
	allReads, realReads cusum
	// firstChallenges has the slow and the served piece challenges that repeat no slow one. Nothing is withdrawn
	// from it, and audits do not lower it.
	firstChallenges cusum
	// isUnserving holds from ScoreLimit until servedStreak reaches recoveryCount, and at
	// least for penaltyIntervalCount more intervals.
	isUnserving          bool
	penaltyIntervalCount int
	// recurrenceCount counts the times that it became unserving since its score was 0.
	recurrenceCount int
	// servedStreak counts the intervals with hasLargeRead since the last failing one. While isRecovering, it
	// counts every interval, so that a short challenge budget does not delay the recovery.
	servedStreak int
	// waitedIntervalCount counts the consecutive intervals that had no read, because a challenge was running or delayed.
	waitedIntervalCount int
	// refusedStreak counts the refused piece challenges since the last large read, up to refusalLimit.
	refusedStreak int
	// isolatedFailureCount counts the failing intervals of an unserving node since most nodes
	// last failed, up to isolatedFailureLimit. It omits those with causeCongestion.
	isolatedFailureCount int
	// hasExemptRead holds from an unserved read that did not count until a piece challenge is served or refused.
	hasExemptRead bool
	// unservedChallengeBytes is the size of the largest piece challenge that failed, up to largeReadBytes, until
	// one of that size is served. Meanwhile real reads, which the node's owner can choose, replace no challenge.
	unservedChallengeBytes uint64
	// expectsNoBytes is set by a verdict and by a piece challenge that received no byte, or fewer than
	// unservedChallengeBytes. The next one is charged as a share, so
	// the budget does not delay the end of a large outage.
	expectsNoBytes bool
	slow           slowChallenges

	// lastFailingReporter is the last reporter with failing reads since the score was 0, and
	// hasSecondFailingReporter is set once another has had some.
	lastFailingReporter      string
	hasSecondFailingReporter bool
	// includesCongestion is set if an interval has had causeCongestion since the score was 0.
	includesCongestion bool

	// These flags and baseline describe the current interval. A large read is a served piece
	// challenge, or served reads of largeReadBytes.
	hasLargeRead         bool
	hasUnservedChallenge bool
	// hasUnservedRoundChallenge implies hasUnservedChallenge.
	hasUnservedRoundChallenge bool
	// unservedExtendedWeight is 0 without an unserved extended challenge.
	unservedExtendedWeight float64
	// isConfirmed is set by a failure that the route of lastFailingReporter does not explain.
	isConfirmed  bool
	failureCause failureCause
	// baseline is the highest fraction that a reporter of these reads fails to read from
	// other nodes. It is not held against this one.
	baseline float64

	// routineChallengeAt and rangeChallengeAt are 0 until the node is first seen with a piece.
	routineChallengeAt, rangeChallengeAt clustertime.Time
	// No piece challenge is sent before earliestChallengeAt.
	earliestChallengeAt clustertime.Time
	// firstChallenges causes no challenge before backoffUntil.
	backoffUntil clustertime.Time
	// While the node is loaded, hasExemptRead causes no challenge before exemptUntil.
	exemptUntil clustertime.Time
	// The last piece challenge runs from challengedAt to challengedUntil, and chargedBytes is its expected traffic.
	challengedAt, challengedUntil clustertime.Time
	chargedBytes                  float64
	isRangeChallenge              bool
	// isRoundChallenge is set if that challenge belongs to a concurrent round of the node's subnet. The last other one began at slotTakenAt.
	isRoundChallenge bool
	slotTakenAt      clustertime.Time
	// hasFailedAlone holds from an unserved whole piece within the concurrency limit of the node's subnet until the scores of reads are 0.
	hasFailedAlone bool
}

func (score *roleScore) addFailingReporter(name string) {
	if score.lastFailingReporter != "" && score.lastFailingReporter != name {
		score.hasSecondFailingReporter = true
		score.isConfirmed = true
	}
	score.lastFailingReporter = name
}

// needsFollowUp reports whether the node is sent a piece challenge in each interval.
func (score *roleScore) needsFollowUp() bool {
	if score.isUnserving {
		return score.servedStreak < recoveryCount
	}
	return score.allReads.value > 0 && score.servedStreak < followUpCount
}

// intervalConditions describes one node and one role at the end of an interval.
type intervalConditions struct {
	// reporterCount is the number of the role's reporters whose reports are valid for the node.
	reporterCount int
	// isChallengeRunning is also set while the next challenge waits for those of the node's subnet.
	isChallengeRunning bool
	// acceptsChallenges is not set while the node is offline or suspended, or audits are paused.
	acceptsChallenges bool
}

// closeInterval adds the current interval to the score, and returns whether it was failing.
func (score *roleScore) closeInterval(conditions intervalConditions) (isFailing bool) {
	// Of several reporters, two must keep agreeing.
	limit := ScoreLimit
	if !score.isConfirmed && conditions.reporterCount != 1 {
		limit = unconfirmedLimit
		if score.isUnserving {
			score.discardReads()
		}
	}
	weight := 1.0
	switch {
	case score.unservedExtendedWeight > 0:
		score.allReads.reads = Reads{UnservedCount: 1}
		weight = score.unservedExtendedWeight
		score.servedStreak = 0
		isFailing = true
	case score.hasUnservedChallenge && !score.hasLargeRead:
		// No number of small reads outweighs the only large one.
		score.allReads.reads = Reads{UnservedCount: 1}
		if score.slow.isOnlyFailure {
			weight = slowChallengeWeight
		} else if score.hasUnservedRoundChallenge {
			weight = float64(min(1+score.waitedIntervalCount, maxRoundWeight))
		}
		score.servedStreak = 0
		isFailing = true
	case score.allReads.reads.isFailing() || score.realReads.reads.isFailing():
		score.servedStreak = 0
		isFailing = true
	case score.hasLargeRead, score.isRecovering() && conditions.acceptsChallenges:
		score.servedStreak++
	case conditions.isChallengeRunning:
		// Small reads must not outweigh a piece challenge that takes long to fail.
		score.allReads.reads = Reads{}
	}
	score.waitedIntervalCount++
	if score.allReads.reads != (Reads{}) || !conditions.isChallengeRunning {
		score.waitedIntervalCount = 0
	}
	if score.refusesPieces() {
		score.baseline = 0
	}
	tolerated := toleratedFraction + baselineFactor*score.baseline
	previousValue := score.allReads.value
	score.allReads.addInterval(tolerated, weight, limit)
	score.slow.closeInterval(score.allReads.value-previousValue, score.failureCause)
	score.realReads.addInterval(tolerated, 1, limit)
	if score.failureCause == causeCongestion {
		score.firstChallenges.reads = Reads{}
	}
	score.firstChallenges.addInterval(tolerated, 1, limit)
	score.baseline = 0
	score.hasLargeRead = false
	score.hasUnservedChallenge = false
	score.hasUnservedRoundChallenge = false
	score.unservedExtendedWeight = 0
	score.isConfirmed = false
	score.includesCongestion = score.includesCongestion || score.failureCause == causeCongestion
	score.failureCause = causeNone
	score.updateVerdict()
	return isFailing
}

func (score *roleScore) discardReads() {
	score.allReads.reads = Reads{}
	score.realReads.reads = Reads{}
	score.firstChallenges.reads = Reads{}
}

// isRecovering reports whether an unserving node has served its last piece challenge. After a slow one that must have been
// longer, because a small piece arrives in time below the minimum rate.
func (score *roleScore) isRecovering() bool {
	return score.isUnserving && !score.expectsNoBytes && score.unservedChallengeBytes == 0 && !score.slow.isUnrefuted
}

// shortenRecovery lets one served interval end a verdict with hasCommonCause. recoveryCount pieces
// from each node would take the budget of days, and repair would rebuild intact pieces meanwhile.
// A recurrence keeps its penalty.
func (score *roleScore) shortenRecovery() {
	score.servedStreak = recoveryCount
	if score.recurrenceCount <= 1 {
		score.penaltyIntervalCount = 0
	}
}

func (score *roleScore) refusesPieces() bool { return score.refusedStreak >= refusalLimit }

// isFailing reports whether no large read has followed the last failing interval.
func (score *roleScore) isFailing() bool { return score.getValue() > 0 && score.servedStreak == 0 }

func (score *roleScore) getValue() float64 {
	return max(score.getReadValue(), score.firstChallenges.value)
}

func (score *roleScore) getReadValue() float64 {
	return max(score.allReads.value, score.realReads.value)
}

// lowerValues follows a recovery. A node that fails again reaches the limit in half the time.
func (score *roleScore) lowerValues() {
	score.allReads.value = min(score.allReads.value, ScoreLimit/2)
	score.realReads.value = min(score.realReads.value, ScoreLimit/2)
	score.firstChallenges.value = min(score.firstChallenges.value, ScoreLimit/2)
	score.slow.value = 0
}

func (score *roleScore) updateVerdict() {
	switch {
	case score.isUnserving:
		score.penaltyIntervalCount = max(0, score.penaltyIntervalCount-1)
		if score.servedStreak >= recoveryCount && score.penaltyIntervalCount == 0 {
			score.isUnserving = false
			score.lowerValues()
		}
	case score.getValue() == ScoreLimit:
		score.isUnserving = true
		score.expectsNoBytes = true
		score.penaltyIntervalCount = recoveryCount << min(score.recurrenceCount, maxDoublingCount)
		score.recurrenceCount++
	case score.getReadValue() == 0:
		// awaitsSecondReporter keeps the slow route of one reporter from raising firstChallenges.
		if score.firstChallenges.value == 0 {
			score.lastFailingReporter = ""
			score.hasSecondFailingReporter = false
		}
		score.includesCongestion = false
		score.hasFailedAlone = false
		score.slow = slowChallenges{}
		if score.firstChallenges.value < recurrenceResetLimit {
			score.recurrenceCount = 0
		}
	}
}
