package rebuild

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// loadBurstSpan is the unused time of the rate that calls may catch up on. It covers the delays of a busy scheduler.
	loadBurstSpan = 50 * time.Millisecond
	// A call that waits for the rate checks it again within these bounds. The lower one lets a timer admit many calls.
	minLoadDelay = 2 * time.Millisecond
	maxLoadDelay = 50 * time.Millisecond
	// rateLifetime covers an election. A worker that cannot reach the scheduler for longer has no limit.
	rateLifetime = 5 * time.Second
)

// callStage is a queue of a loadLimiter. While both have calls, each gets half of the rate: reads need most of a worker's
// CPU time and writes most of its rate, so they must overlap.
type callStage uint8

const (
	// stageFinishing has the writes, and the reads that follow the first ones of their jobs.
	stageFinishing callStage = iota
	stageStarting
	callStageCount
)

func (stage callStage) getOther() callStage { return callStageCount - 1 - stage }

// loadLimiter spaces the calls that are not urgent at the worker's share of the fleet's background rate. It is
// safe for concurrent use.
type loadLimiter struct {
	// turns has an element while a call of that stage is the first in its queue. The others wait to send one.
	turns [callStageCount]chan struct{}

	mutex sync.Mutex
	// rate is 0 if there is no limit.
	rate nodeload.Cores
	// credit is the cost that may be admitted at creditAt. A call may make it negative.
	credit   time.Duration
	creditAt time.Time
	// waitingCosts has the calls in waitForTurn.
	waitingCosts [callStageCount]time.Duration
	// leadCosts has the cost that each stage has been admitted beyond the other, while that had calls. Their sum is 0.
	leadCosts [callStageCount]time.Duration
	// backgroundCost and urgentCost have been admitted since reportedAt.
	backgroundCost, urgentCost time.Duration
	reportedAt                 time.Time
}

func newLoadLimiter() *loadLimiter {
	limiter := &loadLimiter{reportedAt: time.Now()}
	for stage := range limiter.turns {
		limiter.turns[stage] = make(chan struct{}, 1)
	}
	return limiter
}

// admitCall returns nil when the rate admits a call of cost, or when promoted is closed.
func (limiter *loadLimiter) admitCall(
	ctx context.Context, stage callStage, cost time.Duration, promoted <-chan struct{},
) error {
	select {
	case <-promoted:
	default:
		if limiter.admitOrEnqueue(stage, cost) {
			return nil
		}
		if isAdmitted := limiter.waitForTurn(ctx, stage, cost, promoted); isAdmitted {
			return nil
		}
		limiter.withdrawCall(stage, cost)
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.urgentCost += cost
	return nil
}

func (limiter *loadLimiter) admitOrEnqueue(stage callStage, cost time.Duration) (isAdmitted bool) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.waitingCosts[stage] == 0 && limiter.getDelay(stage) == 0 {
		limiter.chargeCall(stage, cost)
		return true
	}
	limiter.waitingCosts[stage] += cost
	return false
}

func (limiter *loadLimiter) waitForTurn(
	ctx context.Context, stage callStage, cost time.Duration, promoted <-chan struct{},
) (isAdmitted bool) {
	select {
	case limiter.turns[stage] <- struct{}{}:
		defer func() { <-limiter.turns[stage] }()
	case <-promoted:
		return false
	case <-ctx.Done():
		return false
	}
	for {
		delay := limiter.admitFirstCall(stage, cost)
		if delay == 0 {
			return true
		}
		select {
		case <-time.After(delay):
		case <-promoted:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// admitFirstCall returns 0 if it has admitted the call, and otherwise the time until the next attempt.
func (limiter *loadLimiter) admitFirstCall(stage callStage, cost time.Duration) time.Duration {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	delay := limiter.getDelay(stage)
	if delay == 0 {
		limiter.waitingCosts[stage] -= cost
		limiter.chargeCall(stage, cost)
	}
	return delay
}

func (limiter *loadLimiter) withdrawCall(stage callStage, cost time.Duration) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.waitingCosts[stage] -= cost
}

// getDelay returns 0 if a call may start now. The mutex is held.
func (limiter *loadLimiter) getDelay(stage callStage) time.Duration {
	if limiter.rate == 0 {
		limiter.credit = 0
		return 0
	}
	now := time.Now()
	earned := limiter.rate.GetCost(min(now.Sub(limiter.creditAt), rateLifetime))
	limiter.credit = min(limiter.credit+earned, limiter.rate.GetCost(loadBurstSpan))
	limiter.creditAt = now
	missing := min(max(limiter.leadCosts[stage], 0), limiter.waitingCosts[stage.getOther()]) - limiter.credit
	if missing <= 0 {
		return 0
	}
	return min(max(time.Duration(float64(missing)/float64(limiter.rate)), minLoadDelay), maxLoadDelay)
}

// chargeCall is called with the mutex held.
func (limiter *loadLimiter) chargeCall(stage callStage, cost time.Duration) {
	if other := stage.getOther(); limiter.waitingCosts[other] > 0 {
		limiter.leadCosts[stage] += cost
		limiter.leadCosts[other] -= cost
	} else {
		clear(limiter.leadCosts[:])
	}
	limiter.credit -= cost
	limiter.backgroundCost += cost
}

// getQueueDelay returns the time in which the rate admits furtherCost and the waiting calls of stageFinishing, and
// with stageStarting also of that.
func (limiter *loadLimiter) getQueueDelay(stage callStage, furtherCost time.Duration) time.Duration {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.rate == 0 {
		return 0
	}
	cost := limiter.waitingCosts[stageFinishing] + furtherCost
	if stage == stageStarting {
		cost += limiter.waitingCosts[stageStarting]
	}
	return time.Duration(float64(cost) / float64(limiter.rate))
}

func (limiter *loadLimiter) setRate(rate nodeload.Cores) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.rate = rate
}

func (limiter *loadLimiter) takeReport(now time.Time) *repairpb.RepairLoadReport {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	interval := max(now.Sub(limiter.reportedAt), nodeload.ReportInterval)
	report := &repairpb.RepairLoadReport{
		BackgroundLoad: float64(nodeload.GetLoad(limiter.backgroundCost, interval)),
		UrgentLoad:     float64(nodeload.GetLoad(limiter.urgentCost, interval)),
		Rate:           float64(limiter.rate),
	}
	limiter.backgroundCost = 0
	limiter.urgentCost = 0
	limiter.reportedAt = now
	return report
}

// reportLoad reports the worker's load and backlog, and applies the scheduler's answers, until ctx is canceled.
func (worker *Worker) reportLoad(ctx context.Context) {
	var progress progressMeter
	var answeredAt time.Time
	poll.RunNowAndAtEachTick(ctx, nodeload.ReportInterval, func() {
		report := worker.load.takeReport(time.Now())
		report.WorkerId = uint64(worker.id)
		report.IsActive = report.BackgroundLoad > 0 || worker.hasBackgroundWork()
		report.Backlog = worker.measureBacklog(&progress)
		response, err := worker.Coordinator.ReportRepairLoad(ctx, report)
		if err == nil {
			answeredAt = time.Now()
			worker.isSchedulerUnreachable.Store(false)
			worker.load.setRate(nodeload.Cores(response.Rate))
			worker.releaseLeases(ctx, progress.selectExcessLeases(int64(response.ExcessBytes)))
		} else if time.Since(answeredAt) > rateLifetime {
			worker.isSchedulerUnreachable.Store(true)
			worker.load.setRate(0)
		}
	})
}

func (worker *Worker) hasBackgroundWork() bool {
	for class := classNormal; class < workClassCount; class++ {
		if !worker.backlogs[class].isEmpty() || worker.delivery.pendingBytes[class].Load() > 0 {
			return true
		}
	}
	return false
}
