package fitness

import "time"

const (
	// A coordinator is slower than its peers above slowDelayFactor times their delay plus slowDelayTolerance, and as
	// fast as they are up to their delay plus fastDelayTolerance. Between the two, its limit does not change.
	slowDelayFactor    = 2
	slowDelayTolerance = 8 * time.Millisecond
	fastDelayTolerance = 3 * time.Millisecond
	// reductionDelay is the evidence for one reduction. It exceeds the time in which a latency.Monitor shows the last one.
	reductionDelay = 4 * time.Second
	// One step changes the limit by one part in limitStepDivisor, and at least by one shard.
	limitStepDivisor = 5
	// A reduction that follows an increase multiplies the delay of the next increase by increaseDelayFactor. After
	// maxIncreaseDelay without a limit, the delay is minIncreaseDelay again.
	minIncreaseDelay    = 30 * time.Second
	maxIncreaseDelay    = 30 * time.Minute
	increaseDelayFactor = 4
)

// LoadObservation is one input of a LeaderLimit.
type LoadObservation struct {
	// LocalDelay and PeerDelay are the typical excess delays of the coordinator's links, and of those between its peers.
	// A shortage of processor time delays every message of a process.
	LocalDelay, PeerDelay time.Duration
	LedShardCount         int
	// EvenShardCount is the mean number of shards that the reachable members lead.
	EvenShardCount int
	// MayReduce is false while fewer shards would not lower LocalDelay, or while its cause is temporary.
	MayReduce bool
}

// LeaderLimit bounds the shards that a coordinator leads while it is slower than most of its peers. The
// zero value has no limit. It is not safe for concurrent use.
type LeaderLimit struct {
	// maxShardCount is 0 without a limit.
	maxShardCount int
	// slowEvidence and fastEvidence grow with the time in which their condition holds, and shrink with the rest. A
	// change of maxShardCount clears both.
	slowEvidence, fastEvidence time.Duration
	increaseDelay              time.Duration
	wasIncreased               bool
}

// RecordObservation advances the limit by interval, during which observation held.
func (limit *LeaderLimit) RecordObservation(interval time.Duration, observation LoadObservation) {
	isSlow := observation.LocalDelay > slowDelayFactor*observation.PeerDelay+slowDelayTolerance
	isFast := observation.LocalDelay <= observation.PeerDelay+fastDelayTolerance
	limit.slowEvidence = addEvidence(limit.slowEvidence, interval, isSlow && observation.MayReduce)
	limit.fastEvidence = addEvidence(limit.fastEvidence, interval, isFast)
	switch {
	case limit.slowEvidence >= reductionDelay:
		limit.reduceLimit(observation, getLimitStep(observation.LedShardCount))
	case limit.maxShardCount > 0 && limit.fastEvidence >= limit.increaseDelay:
		limit.increaseLimit(observation.LedShardCount)
	case limit.maxShardCount == 0 && limit.fastEvidence >= maxIncreaseDelay:
		*limit = LeaderLimit{}
	}
}

func addEvidence(evidence, interval time.Duration, holds bool) time.Duration {
	if holds {
		return evidence + interval
	}
	return max(evidence-interval, 0)
}

func getLimitStep(shardCount int) int { return (shardCount + limitStepDivisor - 1) / limitStepDivisor }

// RecordDemotion follows observation if its delay has made the coordinator unfit. It then regains only half of its
// shards at once, because all would overload it again.
func (limit *LeaderLimit) RecordDemotion(observation LoadObservation) {
	if observation.MayReduce {
		limit.reduceLimit(observation, observation.LedShardCount/2)
	}
}

// reduceLimit leaves half of an even share. A host that withholds processor time delays an idle process too, so the
// delay need not fall with the load.
func (limit *LeaderLimit) reduceLimit(observation LoadObservation, step int) {
	if limit.wasIncreased {
		limit.increaseDelay = min(increaseDelayFactor*limit.increaseDelay, maxIncreaseDelay)
	}
	*limit = LeaderLimit{
		maxShardCount: max(observation.LedShardCount-step, observation.EvenShardCount/2, 1),
		increaseDelay: max(limit.increaseDelay, minIncreaseDelay),
	}
}

// increaseLimit removes a limit that the coordinator has not reached.
func (limit *LeaderLimit) increaseLimit(ledShardCount int) {
	maxShardCount := 0
	if ledShardCount >= limit.maxShardCount {
		maxShardCount = limit.maxShardCount + getLimitStep(limit.maxShardCount)
	}
	*limit = LeaderLimit{maxShardCount: maxShardCount, increaseDelay: limit.increaseDelay, wasIncreased: true}
}

// GetMaxShardCount returns the limit, or 0 if there is none.
func (limit *LeaderLimit) GetMaxShardCount() int { return limit.maxShardCount }

// AllowsShardCount reports whether shardCount is within the limit.
func (limit *LeaderLimit) AllowsShardCount(shardCount int) bool {
	return limit.maxShardCount == 0 || shardCount <= limit.maxShardCount
}
