package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// The model has the sizes of a fleet of 20,000 nodes, with one byte for each segment.
const (
	modelWorkerCount  = 32
	modelSegmentCount = 930_000
	modelBatchSize    = 7500
	// modelBatchCost is the calls of a batch, in segments of a worker's rate.
	modelBatchCost = 1300
	modelRate      = 1750
	modelRank      = 45
	// The segments are queued at a constant rate within modelDetectionDuration.
	modelDetectionDuration = 4 * time.Second
)

type stormModel struct {
	// getRate returns the segments that a worker repairs in a second.
	getRate                 func(worker int, elapsed time.Duration) float64
	hasReports, isSaturated bool
}

type stormResult struct{ seconds, minSeconds, releasedCount float64 }

// runStorm simulates workers that ask for a batch while they have less than two, and report their rates with an error
// of up to 20%.
func (model stormModel) runStorm() (result stormResult) {
	const step = nodeload.ReportInterval
	term := &term{planner: NewPlanner(1), balancer: newBacklogBalancer()}
	bounds := NewRankBounds(settings.Values{})
	random := rand.New(rand.NewPCG(1, 2))
	var backlogs, rateErrors [modelWorkerCount]float64
	for worker := range rateErrors {
		rateErrors[worker] = 0.8 + 0.4*random.Float64()
	}
	var waitingCount int64
	var capacity float64
	for elapsed, isFinished := time.Duration(0), false; !isFinished && elapsed < time.Hour; elapsed += step {
		now := time.Unix(1e9, 0).Add(elapsed)
		if elapsed < modelDetectionDuration {
			waitingCount += modelSegmentCount / int64(modelDetectionDuration/step)
		}
		var waiting ranking.Histogram
		waiting[modelRank] = ranking.Load{SegmentCount: waitingCount, ByteCount: waitingCount}
		term.planner.SetHistogram(0, waiting, now)
		isFinished = waitingCount == 0 && elapsed >= modelDetectionDuration
		for _, worker := range random.Perm(modelWorkerCount) {
			rate := model.getRate(worker, elapsed)
			capacity += rate * step.Seconds()
			if model.hasReports {
				backlog := &repairpb.Backlog{UnfinishedBytes: uint64(backlogs[worker]), IsSaturated: model.isSaturated}
				if elapsed >= 2*time.Second {
					backlog.BytesPerSecond = uint64(rate * rateErrors[worker])
				}
				releasedCount := term.balancer.addReport(ranking.WorkerID(worker), backlog, waitingCount, now)
				backlogs[worker] -= float64(releasedCount)
				waitingCount += releasedCount
				result.releasedCount += float64(releasedCount)
			}
			if backlogs[worker] < 2*modelBatchSize {
				limit := ranking.Load{SegmentCount: modelBatchSize, ByteCount: modelBatchSize}
				assignments, _ := term.planBatch(ranking.WorkerID(worker), limit, bounds, true, now)
				for _, assignment := range assignments {
					waitingCount -= assignment.Load.SegmentCount
					backlogs[worker] += float64(assignment.Load.SegmentCount + modelBatchCost)
				}
			}
			isFinished = isFinished && backlogs[worker] == 0
			backlogs[worker] = max(backlogs[worker]-rate*step.Seconds(), 0)
		}
		result.seconds = elapsed.Seconds()
		if capacity < modelSegmentCount*(1+float64(modelBatchCost)/modelBatchSize) {
			result.minSeconds = (elapsed + step).Seconds()
		}
	}
	return result
}

// slowDownWorkers gives three workers a third of the rate from start on.
func slowDownWorkers(start time.Duration) func(int, time.Duration) float64 {
	return func(worker int, elapsed time.Duration) float64 {
		if worker < 3 && elapsed >= start {
			return modelRate / 3
		}
		return modelRate
	}
}

func TestWorkersFinishTogether(t *testing.T) {
	for name, test := range map[string]struct {
		model               stormModel
		maxRatio            float64
		maxReleasedFraction float64
	}{
		"equal workers":            {stormModel{slowDownWorkers(time.Hour), true, true}, 1.25, 0},
		"slow workers":             {stormModel{slowDownWorkers(0), true, true}, 1.25, 0.02},
		"workers that become slow": {stormModel{slowDownWorkers(10 * time.Second), true, true}, 1.25, 0.04},
		"workers with slow links":  {stormModel{slowDownWorkers(10 * time.Second), true, false}, 2.2, 0},
	} {
		result := test.model.runStorm()
		test.model.hasReports = false
		t.Logf("%s: %+v, and without reports %.2f s", name, result, test.model.runStorm().seconds)
		if result.seconds > test.maxRatio*result.minSeconds || result.releasedCount > test.maxReleasedFraction*modelSegmentCount {
			t.Errorf("%s: result is %+v, expected at most %v times minSeconds and %v of the segments released",
				name, result, test.maxRatio, test.maxReleasedFraction)
		}
	}
}

func TestWorkerWithItsPartStillGetsUrgentAndUnclaimedWork(t *testing.T) {
	const busyWorker, idleWorker, urgentRank = 1, 2, 35
	term := &term{planner: NewPlanner(1), balancer: newBacklogBalancer()}
	now := time.Unix(1e9, 0)
	for index, step := range []struct {
		elapsed         time.Duration
		rank            ranking.Rank
		isPlanned       bool
		isPeerSuspended bool
	}{
		{rank: urgentRank, isPlanned: true},
		{rank: modelRank},
		{elapsed: maxReservedDuration, rank: modelRank, isPlanned: true},
		{rank: modelRank},
		{rank: modelRank, isPlanned: true, isPeerSuspended: true},
	} {
		now = now.Add(step.elapsed)
		var waiting ranking.Histogram
		waiting[step.rank] = ranking.Load{SegmentCount: 10, ByteCount: 10}
		term.planner.SetHistogram(0, waiting, now)
		term.balancer.addReport(busyWorker, &repairpb.Backlog{UnfinishedBytes: 1000}, 10, now)
		term.balancer.addReport(idleWorker, &repairpb.Backlog{}, 10, now)
		if step.isPeerSuspended {
			term.balancer.addReport(idleWorker, nil, 10, now)
		}
		limit := ranking.Load{SegmentCount: 100, ByteCount: 100}
		assignments, _ := term.planBatch(busyWorker, limit, NewRankBounds(settings.Values{}), false, now)
		if isPlanned := len(assignments) > 0; isPlanned != step.isPlanned {
			t.Errorf("step %d planned %v, expected a batch: %t", index, assignments, step.isPlanned)
		}
	}
}

func TestTailHasIdleWorkersAndASmallOrStalledRest(t *testing.T) {
	const plannedBytes, busyWorker, otherWorker = 1000, 1, 2
	for name, test := range map[string]struct {
		restBytes, otherBytes  uint64
		elapsed                time.Duration
		isInTail, hasOldWorker bool
	}{
		"small rest":     {restBytes: 50, isInTail: true},
		"old worker":     {restBytes: 50, hasOldWorker: true},
		"large rest":     {restBytes: 500},
		"stalled rest":   {restBytes: 500, elapsed: maxStallDuration, isInTail: true},
		"no idle worker": {restBytes: 20, otherBytes: 20, elapsed: maxStallDuration},
	} {
		balancer := newBacklogBalancer()
		now := time.Unix(1e9, 0)
		balancer.recordBatch(busyWorker, plannedBytes, false, now)
		for _, reportedAt := range []time.Time{now, now.Add(test.elapsed)} {
			balancer.addReport(busyWorker, &repairpb.Backlog{UnfinishedBytes: test.restBytes, BytesPerSecond: 10}, 0, reportedAt)
			balancer.addReport(otherWorker, &repairpb.Backlog{UnfinishedBytes: test.otherBytes, BytesPerSecond: 10}, 0, reportedAt)
		}
		now = now.Add(test.elapsed)
		if test.hasOldWorker {
			balancer.recordRequest(otherWorker+1, now)
		}
		if isInTail := balancer.isInTail(now); isInTail != test.isInTail || balancer.mayTakeOver(busyWorker, now) == isInTail {
			t.Errorf("%s: isInTail is %t, expected %t and takeovers by the busy worker only before", name, isInTail, test.isInTail)
		}
	}
}
