// Package latency estimates the sustained latency of a disk or a link, and compares it with that of
// peers. It reads no clock. Its types are not safe for concurrent use.
package latency

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A Monitor covers bucketCount buckets of bucketDuration each.
	bucketCount    = 5
	bucketDuration = time.Second

	// maxDistance is the longest round trip that a Link attributes to distance.
	maxDistance = 200 * time.Millisecond
	// distanceDriftDivisor raises a Link's distance by 36 ms an hour, so that a permanently longer
	// route is accepted eventually.
	distanceDriftDivisor = 100_000

	outlierFactor = 3
)

type bucket struct {
	sum         time.Duration
	sampleCount int
}

// Monitor reports the median, over the last bucketCount seconds, of the mean latency in a second.
// The mean reveals the frequent short stalls of packet loss, and the median ignores a single long one.
// The zero value has a latency of zero.
type Monitor struct {
	buckets     [bucketCount]bucket
	bucketIndex int
	bucketEnd   time.Duration
	// longestFinished is the longest of the operations that finished last, between two samples.
	longestFinished time.Duration
	isSampled       bool
}

// RecordOperation records the duration of a finished operation.
func (m *Monitor) RecordOperation(duration time.Duration) {
	if m.isSampled {
		m.longestFinished = 0
		m.isSampled = false
	}
	m.longestFinished = max(m.longestFinished, duration)
}

// TakeSample must be called at a fixed interval of at most a second. now is a monotonic clock, and
// pendingAge the age of the oldest unfinished operation, or zero.
func (m *Monitor) TakeSample(now, pendingAge time.Duration) {
	if now >= m.bucketEnd+bucketCount*bucketDuration {
		clear(m.buckets[:]) // The process was paused, so no sample is recent.
	}
	if now >= m.bucketEnd {
		m.bucketIndex = (m.bucketIndex + 1) % bucketCount
		m.buckets[m.bucketIndex] = bucket{}
		m.bucketEnd = now + bucketDuration
	}
	newest := &m.buckets[m.bucketIndex]
	newest.sum += max(m.longestFinished, pendingAge)
	newest.sampleCount++
	m.isSampled = true
}

// GetLatency returns the sustained latency.
func (m *Monitor) GetLatency() time.Duration {
	means := m.listMeans()
	return FindUpperMedian(means[:])
}

// GetBaselineLatency is at least GetLatency, and also counts the stalls that affect only a minority of the seconds.
func (m *Monitor) GetBaselineLatency() time.Duration {
	var sum time.Duration
	for _, mean := range m.listMeans() {
		sum += mean
	}
	return max(sum/bucketCount, m.GetLatency())
}

func (m *Monitor) listMeans() (means [bucketCount]time.Duration) {
	for index, samples := range m.buckets {
		means[index] = samples.sum / time.Duration(max(samples.sampleCount, 1))
	}
	return means
}

// Link is a Monitor of round trips that discounts distance, which is the shortest round trip seen.
type Link struct {
	monitor     Monitor
	distance    time.Duration
	hasDistance bool
	sampledAt   time.Duration
}

// RecordRoundTrip records the duration of an answered probe.
func (l *Link) RecordRoundTrip(duration time.Duration) {
	l.monitor.RecordOperation(duration)
	if !l.hasDistance || duration < l.distance {
		l.distance = duration
		l.hasDistance = true
	}
}

// TakeSample is Monitor.TakeSample for probes.
func (l *Link) TakeSample(now, pendingAge time.Duration) {
	l.monitor.TakeSample(now, pendingAge)
	l.distance += (now - l.sampledAt) / distanceDriftDivisor
	l.sampledAt = now
}

// DiscardSamples keeps only the distance.
func (l *Link) DiscardSamples() { l.monitor = Monitor{} }

// GetExcessDelay returns the part of the sustained round trip that distance does not explain.
func (l *Link) GetExcessDelay() time.Duration { return l.subtractDistance(l.monitor.GetLatency()) }

// GetBaselineDelay is GetExcessDelay for a link with which another is compared. Among links that all stall now and
// then, the median of one is often high while those of the others are low, but their means are not.
func (l *Link) GetBaselineDelay() time.Duration {
	return l.subtractDistance(l.monitor.GetBaselineLatency())
}

func (l *Link) subtractDistance(roundTrip time.Duration) time.Duration {
	return max(roundTrip-min(l.distance, maxDistance), 0)
}

// IsOutlier reports whether latency exceeds outlierFactor times typical by more than tolerance.
func IsOutlier(latency, typical, tolerance time.Duration) bool {
	return latency > outlierFactor*typical+tolerance
}

// FindUpperMedian sorts values, which must not be empty, and returns the higher of its middle values.
func FindUpperMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[len(values)/2]
}

// FindLowerMedian sorts values, which must not be empty, and returns the lower of its middle values.
func FindLowerMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
