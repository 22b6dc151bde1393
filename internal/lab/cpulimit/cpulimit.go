// Package cpulimit makes a process run like a slower machine. It stops the process with SIGSTOP while
// that has used more than its share of CPU time. Unlike a cgroup, this needs no privilege.
package cpulimit

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/measure"
)

const (
	// A process can exceed its share by checkInterval of each core, and is then stopped for longer.
	checkInterval = 2 * time.Millisecond
	// An idle process saves its share of burstDuration, as under the default period of a cgroup.
	burstDuration = 100 * time.Millisecond
)

// tokenBucket is the limit of one process.
type tokenBucket struct {
	cores float64
	// balance is the CPU time that the process may use. It is stopped while that is negative.
	balance time.Duration
	// cpuTime is the reading at checkedAt.
	cpuTime     time.Duration
	checkedAt   time.Time
	stoppedTime time.Duration
}

func (bucket *tokenBucket) isStopped() bool { return bucket.balance < 0 }

func (bucket *tokenBucket) applyReading(cpuTime time.Duration, now time.Time) {
	elapsed := now.Sub(bucket.checkedAt)
	if bucket.isStopped() {
		bucket.stoppedTime += elapsed
	}
	bucket.balance += time.Duration(bucket.cores*float64(elapsed)) - (cpuTime - bucket.cpuTime)
	bucket.balance = min(bucket.balance, time.Duration(bucket.cores*float64(burstDuration)))
	bucket.cpuTime = cpuTime
	bucket.checkedAt = now
}

// Limiter limits child processes. Its methods are safe for concurrent use.
type Limiter struct {
	stopChecks context.CancelFunc
	checks     sync.WaitGroup

	mutex      sync.Mutex
	buckets    map[int]*tokenBucket
	firstError error
}

// Start limits each process to its number of cores until Stop.
func Start(ctx context.Context, coresByPID map[int]float64) (*Limiter, error) {
	limiter := &Limiter{buckets: map[int]*tokenBucket{}}
	for pid, cores := range coresByPID {
		cpuTime, err := measure.ReadProcessCPU(pid)
		if err != nil {
			return nil, err
		}
		limiter.buckets[pid] = &tokenBucket{cores: cores, cpuTime: cpuTime, checkedAt: time.Now()}
	}
	ctx, limiter.stopChecks = context.WithCancel(ctx)
	if len(coresByPID) > 0 {
		limiter.checks.Go(func() { poll.RunNowAndAtEachTick(ctx, checkInterval, limiter.checkProcesses) })
	}
	return limiter, nil
}

func (limiter *Limiter) checkProcesses() {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	for pid, bucket := range limiter.buckets {
		if err := checkProcess(pid, bucket); limiter.firstError == nil {
			limiter.firstError = err
		}
	}
}

func checkProcess(pid int, bucket *tokenBucket) error {
	cpuTime, err := measure.ReadProcessCPU(pid)
	if err != nil {
		return err
	}
	wasStopped := bucket.isStopped()
	bucket.applyReading(cpuTime, time.Now())
	switch {
	case bucket.isStopped() == wasStopped:
		return nil
	case wasStopped:
		return syscall.Kill(pid, syscall.SIGCONT)
	default:
		return syscall.Kill(pid, syscall.SIGSTOP)
	}
}

// Release ends the limit of the process pid, if it has one. It must precede any other signal to the process.
func (limiter *Limiter) Release(pid int) error {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	bucket := limiter.buckets[pid]
	delete(limiter.buckets, pid)
	if bucket == nil || !bucket.isStopped() {
		return nil
	}
	return syscall.Kill(pid, syscall.SIGCONT)
}

// GetStoppedTimes returns the time for which each limited process has been stopped, by its PID.
func (limiter *Limiter) GetStoppedTimes() map[int]time.Duration {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	stoppedTimes := map[int]time.Duration{}
	for pid, bucket := range limiter.buckets {
		stoppedTimes[pid] = bucket.stoppedTime
	}
	return stoppedTimes
}

// Stop releases every process. It returns an error if a limit was not enforced at any time.
func (limiter *Limiter) Stop() error {
	limiter.stopChecks()
	limiter.checks.Wait()
	err := limiter.firstError
	for pid := range limiter.GetStoppedTimes() {
		err = errors.Join(err, limiter.Release(pid))
	}
	return err
}
