package servicescore

import "github.com/nimbara/nimbara/internal/model/clustertime"

const (
	// toleratedFraction is the part of its reads that a node may leave unserved.
	toleratedFraction = 0.1
	// baselineFactor times the witnesses' own failures are tolerated too. Random failures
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
	// largeReadBytes is the mean size from which real reads replace a piece challenge.
	largeReadBytes = 64 << 10
)

// Reads sums first attempts, and the bytes that they requested.
type Reads struct {
	ServedCount, UnservedCount uint64
	ServedBytes, UnservedBytes uint64
}

// NewSingleRead returns the Reads of one request for byteCount bytes.
func NewSingleRead(byteCount uint64, isServed bool) Reads {
	if isServed {
		return Reads{ServedCount: 1, ServedBytes: byteCount}
	}
	return Reads{UnservedCount: 1, UnservedBytes: byteCount}
}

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

// roleScore is the service of one node to the witnesses of one Role.
type roleScore struct {
	// value is a CUSUM statistic: each interval with reads adds its unserved fraction
	// minus the tolerated one. Invariant: 0 <= value <= ScoreLimit.
	value float64
	// isUnserving holds from ScoreLimit until servedStreak reaches recoveryCount.
	isUnserving bool
	// servedStreak counts the intervals with hasLargeRead since the last failing one.
	servedStreak int

	// firstAccuser is the first witness with failing reads since value was 0, and
	// hasSecondAccuser is set once another has had some.
	firstAccuser     string
	hasSecondAccuser bool

	// reads and hasLargeRead describe the current interval. A large read is a served piece
	// challenge, or served reads of largeReadBytes.
	reads        Reads
	hasLargeRead bool
	// baseline is the highest fraction that a witness of these reads fails to read from
	// other nodes. It is not held against this one.
	baseline float64

	// routineChallengeAt is 0 until the node is first seen with a piece.
	routineChallengeAt clustertime.Time
	// No piece challenge is sent before earliestChallengeAt.
	earliestChallengeAt clustertime.Time
}

func (score *roleScore) addAccuser(name string) {
	switch score.firstAccuser {
	case "":
		score.firstAccuser = name
	case name:
	default:
		score.hasSecondAccuser = true
	}
}

// needsFollowUp reports whether the node is sent a piece challenge in each interval.
func (score *roleScore) needsFollowUp() bool {
	return score.isUnserving || score.value > 0 && score.servedStreak < followUpCount
}

// closeInterval adds the current interval to the score. witnessCount is the number of
// the role's witnesses that can testify about the node. Of several, two must agree.
func (score *roleScore) closeInterval(witnessCount int, isChallengeRunning bool) {
	reads := score.reads
	hasLargeRead := score.hasLargeRead
	increment := reads.getUnservedFraction() - toleratedFraction - baselineFactor*score.baseline
	score.baseline = 0
	score.reads = Reads{}
	score.hasLargeRead = false
	switch {
	case reads.isFailing():
		score.servedStreak = 0
	case hasLargeRead:
		score.servedStreak++
	case reads == Reads{} || isChallengeRunning:
		// Small reads must not outweigh a piece challenge that takes long to fail.
		return
	}
	score.value = min(max(score.value+increment, 0), ScoreLimit)
	switch {
	case score.isUnserving && score.servedStreak >= recoveryCount:
		score.isUnserving = false
		// A node that relapses reaches the limit in half the time.
		score.value = ScoreLimit / 2
	case score.value == ScoreLimit && (score.hasSecondAccuser || witnessCount == 1):
		score.isUnserving = true
	case score.value == 0:
		score.firstAccuser = ""
		score.hasSecondAccuser = false
	}
}
