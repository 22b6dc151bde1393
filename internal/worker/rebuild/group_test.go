package rebuild

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/nodeload"
)

func TestFirstReadsAreStartingHoweverLongTheirSubmissionTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := &pacedSession{}
		checkStage := func(expected callStage) {
			t.Helper()
			if actual := session.getStage(nodeload.Read); actual != expected {
				t.Errorf("a read has stage %d, expected %d", actual, expected)
			}
		}
		time.Sleep(10 * startingSpan)
		checkStage(stageStarting)
		session.submittedAt.Store(new(time.Now()))
		checkStage(stageStarting)
		time.Sleep(startingSpan)
		checkStage(stageFinishing)
	})
}

func TestEachRunOfALargeGroupFillsTheCallsOfItsOwnTargets(t *testing.T) {
	const jobCount, outputCount, expectedSubsetCount = 7200, 21, 4
	group := &jobGroup{}
	for range jobCount {
		group.jobs = append(group.jobs, &job{outputs: make([]*piece, outputCount)})
	}
	group.assignTargetSubsets()
	pieceCounts := map[*targetSubset]int{}
	for _, job := range group.jobs {
		pieceCounts[job.targets] += outputCount
	}
	if len(pieceCounts) != expectedSubsetCount {
		t.Fatalf("the group has %d subsets, expected %d", len(pieceCounts), expectedSubsetCount)
	}
	for subset, pieceCount := range pieceCounts {
		if subset.size < minSubsetSize || pieceCount/subset.size < piecesPerTarget {
			t.Errorf("%d pieces have %d targets, expected at least %d with %d each", pieceCount, subset.size, minSubsetSize, piecesPerTarget)
		}
	}
}

func TestOnlyFewJobsOfSeveralSubsetsLoseTheirTargets(t *testing.T) {
	for _, test := range []struct {
		jobCount, subsetCount int
		expectsTargets        bool
	}{{20, 1, true}, {20, 2, false}, {piecesPerTarget*minSubsetSize + 1, 2, true}} {
		subsets := make([]targetSubset, test.subsetCount)
		var jobs []*job
		for index := range test.jobCount {
			jobs = append(jobs, &job{targets: &subsets[index%len(subsets)], outputs: []*piece{{target: &fleet.Node{}}}})
		}
		releaseScatteredTargets(jobs)
		if hasTarget := !jobs[0].outputs[0].needsTarget(); hasTarget != test.expectsTargets {
			t.Errorf("with %+v, hasTarget is %t", test, hasTarget)
		}
	}
}

func TestOnlyAnUrgentSmallSegmentYieldsAfterItsReceipts(t *testing.T) {
	const threshold, urgentThreshold, initialHealth, storedCount = 52, 41, 45, 4
	for isUrgent, expectedHealth := range map[bool]int{false: initialHealth, true: initialHealth + storedCount} {
		task := &segmentTask{
			leasedSegment: leasedSegment{lease: &lease{urgentThreshold: urgentThreshold}},
			health:        initialHealth + storedCount, storedCount: storedCount, isUrgent: isUrgent,
		}
		if actual := task.getQueueKey(threshold).getHealth(); actual != expectedHealth {
			t.Errorf("with isUrgent %t the key has health %d, expected %d", isUrgent, actual, expectedHealth)
		}
	}
}
