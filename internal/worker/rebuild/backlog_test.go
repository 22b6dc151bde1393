package rebuild

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

const (
	simulatedJobBytes = 60e6
	// simulatedMemoryJobs is the number of jobs that fit in the memory budget.
	simulatedMemoryJobs = 56
	simulatedDuration   = 10 * time.Minute
)

// simulatedFleet starts jobs in the order of their leases, at bytesPerSecond.
type simulatedFleet struct {
	bytesPerSecond float64
	// firstReadDuration and jobDuration count from the start of a job. jobDuration varies by 50% either way.
	firstReadDuration, jobDuration time.Duration
}

type simulatedJob struct {
	position backlogPosition
	startsAt time.Time
	endsAt   time.Time
}

// simulateBacklog leases whenever the backlog has room. It returns the rate and the longest
// wait for the start of a job, both in the second half of simulatedDuration.
func simulateBacklog(
	fleet simulatedFleet, class workClass, bandwidthLimit int64,
) (rate float64, maxWait time.Duration) {
	var backlog backlog
	var jobs []simulatedJob
	limits := backlogLimits{memoryBudget: 2 << 30, bandwidthLimit: bandwidthLimit, share: 1}
	load := ranking.Load{SegmentCount: 1, ByteCount: simulatedJobBytes}
	random := rand.New(rand.NewPCG(1, 0))
	origin := time.Unix(0, 0)
	fleetIdleAt := origin
	for elapsed := time.Duration(0); elapsed < simulatedDuration; elapsed += admissionPollInterval {
		now := origin.Add(elapsed)
		if elapsed == simulatedDuration/2 {
			rate, maxWait = 0, 0
		}
		for _, job := range jobs {
			if now.Sub(job.startsAt) >= fleet.firstReadDuration {
				backlog.recordRead(job.position)
			}
		}
		if index := slices.IndexFunc(jobs, func(job simulatedJob) bool { return now.After(job.endsAt) }); index >= 0 {
			jobs = slices.Delete(jobs, index, index+1)
			backlog.removeWork(load, load.ByteCount, now)
			rate += simulatedJobBytes / (simulatedDuration / 2).Seconds()
		}
		backlog.recordTransfer(now)
		if len(jobs) < simulatedMemoryJobs && backlog.hasRoom(class, limits, now) {
			wait := max(0, fleetIdleAt.Sub(now))
			maxWait = max(maxWait, wait)
			job := simulatedJob{position: backlog.addWork(load, now), startsAt: now.Add(wait)}
			job.endsAt = job.startsAt.Add(fleet.jobDuration/2 + time.Duration(random.Int64N(int64(fleet.jobDuration))))
			jobs = append(jobs, job)
			fleetIdleAt = now.Add(wait + time.Duration(simulatedJobBytes/fleet.bytesPerSecond*float64(time.Second)))
		}
	}
	return rate, maxWait
}

func TestSlowJobsOnIdleLinksAreLimitedOnlyByMemoryOrBandwidth(t *testing.T) {
	fleet := simulatedFleet{bytesPerSecond: 10e9, firstReadDuration: time.Second, jobDuration: 8 * time.Second}
	for name, test := range map[string]struct {
		class          workClass
		bandwidthLimit int64
		expectedRate   float64
	}{
		"normal":     {class: classNormal, expectedRate: simulatedMemoryJobs * simulatedJobBytes / 8},
		"capped":     {class: classNormal, bandwidthLimit: 100e6, expectedRate: 100e6},
		"background": {class: classBackground, expectedRate: (1 << 30) / 8},
		"move":       {class: classMove, expectedRate: (1 << 30) / 8},
	} {
		if rate, _ := simulateBacklog(fleet, test.class, test.bandwidthLimit); rate < 0.95*test.expectedRate {
			t.Errorf("%s: rate is %.0f MB/s, expected at least 95%% of %.0f", name, rate/1e6, test.expectedRate/1e6)
		}
	}
}

func TestSaturatedLinksKeepTheBacklogShort(t *testing.T) {
	fleet := simulatedFleet{bytesPerSecond: 46e6, firstReadDuration: time.Second, jobDuration: 8 * time.Second}
	for bandwidthLimit, expectedMaxWait := range map[int64]time.Duration{0: 15 * time.Second, 46e6: 5 * time.Second} {
		rate, maxWait := simulateBacklog(fleet, classNormal, bandwidthLimit)
		if rate < 0.95*fleet.bytesPerSecond || maxWait > expectedMaxWait {
			t.Errorf("with limit %d, rate is %.0f MB/s and jobs waited for up to %s, expected 46 MB/s and at most %s",
				bandwidthLimit, rate/1e6, maxWait, expectedMaxWait)
		}
	}
}

func TestStalledJobsDoNotBlockTheBacklog(t *testing.T) {
	var backlog backlog
	limits := backlogLimits{memoryBudget: 2 << 30, bandwidthLimit: 10e6, share: 1}
	now := time.Unix(0, 0)
	backlog.addWork(ranking.Load{SegmentCount: minBacklogJobs, ByteCount: minBacklogJobs * simulatedJobBytes}, now)
	if backlog.hasRoom(classUrgent, limits, now) {
		t.Fatal("hasRoom returned true for a full backlog, expected false")
	}
	if !backlog.hasRoom(classUrgent, limits, now.Add(2*maxIdleDuration)) {
		t.Error("hasRoom returned false after maxIdleDuration without a transfer, expected true")
	}
}

func TestBacklogOfSlowWritesFollowsTheRateOfFinishedWork(t *testing.T) {
	job := ranking.Load{SegmentCount: 1, ByteCount: 64 << 20}
	limits := backlogLimits{memoryBudget: 2 << 30, share: 1}
	for jobInterval, expectedCount := range map[time.Duration]int64{time.Second: 35, 10 * time.Second: 8} {
		var backlog backlog
		now := time.Now()
		for range 200 {
			for backlog.hasRoom(classNormal, limits, now) {
				backlog.recordRead(backlog.addWork(job, now))
			}
			now = now.Add(jobInterval)
			backlog.recordTransfer(now)
			backlog.removeWork(job, job.ByteCount, now)
		}
		if count := backlog.unfinished.SegmentCount + 1; count != expectedCount {
			t.Errorf("with one job in %s, %d are leased, expected %d", jobInterval, count, expectedCount)
		}
	}
}

func TestSuspendedWorkerHasNoRoom(t *testing.T) {
	if new(backlog).hasRoom(classUrgent, backlogLimits{memoryBudget: 2 << 30}, time.Now()) {
		t.Error("hasRoom returned true for a share of 0, expected false")
	}
}

func TestWorkerTakesOverOnlyWhatItWouldFinishMuchSooner(t *testing.T) {
	const jobDuration = 40 * time.Second
	worker := NewWorker(Config{})
	load := ranking.Load{SegmentCount: 100}
	now := time.Unix(0, 0)
	worker.backlogs[classUrgent].addWork(load, now)
	now = now.Add(jobDuration)
	if age := worker.getTakeoverAge(now); age < takeoverSpeedup*jobDuration {
		t.Errorf("the takeover age is %s with jobs that have run for %s", age, jobDuration)
	}
	worker.backlogs[classUrgent].removeWork(load, 0, now)
	if age := worker.getTakeoverAge(now.Add(time.Hour)); age != ranking.MinTakeoverAge {
		t.Errorf("the takeover age is %s after an idle hour, expected %s", age, ranking.MinTakeoverAge)
	}
}
