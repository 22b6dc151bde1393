package rebuild

import (
	"math"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

// workClass separates the kinds of work whose backlogs must not block each other.
type workClass uint8

const (
	classUrgent workClass = iota
	classNormal
	classMove
	classBackground
	workClassCount
)

func classifyWork(assessment *ranking.Assessment) workClass {
	switch {
	case assessment.Rank == ranking.RankMove:
		return classMove
	case assessment.Priority == ranking.PriorityUrgent:
		return classUrgent
	case assessment.Priority == ranking.PriorityBackground:
		return classBackground
	default:
		return classNormal
	}
}

const (
	// Beyond its initial size, a backlog has at most queuedSpan of work that waits for its first range, and
	// unfinishedSpan of work in all. So the worker leases less when its jobs wait for each other, and up to its
	// memory budget when they are merely slow. unfinishedSpan is far below the commit deadline.
	queuedSpan     = 8 * time.Second
	unfinishedSpan = 30 * time.Second
	// The initial size stands in for a measured rate. It decays with initialSpan to minInitialFraction.
	initialSpan        = 4 * time.Second
	minInitialFraction = 1.0 / 32
	// Jobs that start no transfer for maxIdleDuration wait for stalled nodes, and must not block others.
	maxIdleDuration = time.Second
	// cappedBacklogSpan bounds the initial size and the queued work under a bandwidth limit, each as time at
	// the limit.
	cappedBacklogSpan = 2 * time.Second
	// minBacklogJobs lets one job read while another writes, whatever their size.
	minBacklogJobs = 3
	// maxBacklogJobs is seven batches of kilobyte pieces, which keep 32 cores busy.
	maxBacklogJobs = 8192
)

// initialBacklogBytes is small for moves, because all of them may read from one node.
var initialBacklogBytes = [workClassCount]float64{
	classUrgent:     8 << 30,
	classNormal:     8 << 30,
	classMove:       32 << 20,
	classBackground: 256 << 20,
}

// backlogLimits are the inputs of backlog.hasRoom that are common to all classes.
type backlogLimits struct {
	memoryBudget int64
	// bandwidthLimit is in bytes per second, or 0.
	bandwidthLimit int64
	// share scales every limit of the backlog.
	share float64
}

// backlogPosition is the number of bytes that have been added to a backlog since its creation.
type backlogPosition int64

// backlog is the jobs of one class that have not ended, in bytes to read plus write. It is safe
// for concurrent use.
type backlog struct {
	mutex      sync.Mutex
	unfinished ranking.Load
	// The work between queueStart and queueEnd is queued: neither it nor any later work has ended a read.
	queueStart, queueEnd backlogPosition
	// busySince is when unfinished last ceased to be empty.
	busySince time.Time
	// activeAt is when a job or a transfer last started.
	activeAt time.Time
	// recentBytes is the successful work up to updatedAt. It decays with the time constant unfinishedSpan.
	recentBytes float64
	updatedAt   time.Time
	durations   durationMeter
}

// addWork returns the position of the end of load.
func (backlog *backlog) addWork(load ranking.Load, now time.Time) backlogPosition {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	backlog.durations.addItems(load.SegmentCount, now)
	if backlog.unfinished.SegmentCount == 0 {
		backlog.busySince = now
		backlog.queueStart = backlog.queueEnd
	}
	backlog.activeAt = now
	backlog.unfinished.SegmentCount += load.SegmentCount
	backlog.unfinished.ByteCount += load.ByteCount
	backlog.queueEnd += backlogPosition(load.ByteCount)
	return backlog.queueEnd
}

func (backlog *backlog) isEmpty() bool {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	return backlog.unfinished.SegmentCount == 0
}

func (backlog *backlog) recordTransfer(now time.Time) {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	backlog.activeAt = now
}

// recordRead states that a read of the work at position has ended.
func (backlog *backlog) recordRead(position backlogPosition) {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	backlog.queueStart = max(backlog.queueStart, position)
}

// removeWork ends load, of which usefulBytes belonged to jobs that produced a piece.
func (backlog *backlog) removeWork(load ranking.Load, usefulBytes int64, now time.Time) {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	backlog.durations.addItems(-load.SegmentCount, now)
	backlog.unfinished.SegmentCount -= load.SegmentCount
	backlog.unfinished.ByteCount -= load.ByteCount
	backlog.recentBytes = backlog.getRecentBytes(now) + float64(usefulBytes)
	backlog.updatedAt = now
}

func (backlog *backlog) getRecentBytes(now time.Time) float64 {
	return backlog.recentBytes * getDecayFactor(now.Sub(backlog.updatedAt), unfinishedSpan)
}

func getDecayFactor(age, timeConstant time.Duration) float64 {
	return math.Exp(-age.Seconds() / timeConstant.Seconds())
}

// hasRoom reports whether another batch of class may be leased.
func (backlog *backlog) hasRoom(class workClass, limits backlogLimits, now time.Time) bool {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	if now.Sub(backlog.activeAt) > maxIdleDuration {
		backlog.recentBytes = max(backlog.getRecentBytes(now), float64(backlog.unfinished.ByteCount))
		backlog.updatedAt = now
		backlog.queueStart = backlog.queueEnd
	}
	jobCount := float64(backlog.unfinished.SegmentCount)
	if jobCount < minBacklogJobs*limits.share {
		return true
	}
	queuedLimit, unfinishedLimit := backlog.getByteLimits(class, limits, now)
	return jobCount < maxBacklogJobs*limits.share &&
		float64(backlog.queueEnd-backlog.queueStart) < queuedLimit*limits.share &&
		float64(backlog.unfinished.ByteCount) < unfinishedLimit*limits.share
}

func (backlog *backlog) getByteLimits(
	class workClass, limits backlogLimits, now time.Time,
) (queuedLimit, unfinishedLimit float64) {
	initialFraction := max(minInitialFraction, getDecayFactor(now.Sub(backlog.busySince), initialSpan))
	initialBytes := initialBacklogBytes[class] * initialFraction
	recentBytes := backlog.getRecentBytes(now)
	queuedBytes := recentBytes * queuedSpan.Seconds() / unfinishedSpan.Seconds()
	if limits.bandwidthLimit != 0 {
		cappedBytes := float64(limits.bandwidthLimit) * cappedBacklogSpan.Seconds()
		initialBytes = min(initialBytes, cappedBytes)
		queuedBytes = min(queuedBytes, cappedBytes)
	}
	unfinishedLimit = initialBytes + recentBytes
	if class == classMove || class == classBackground {
		// A job holds about half of its bytes in memory, so each class gets a quarter of the budget.
		unfinishedLimit = min(unfinishedLimit, float64(limits.memoryBudget)/2)
	}
	return initialBytes + queuedBytes, unfinishedLimit
}
