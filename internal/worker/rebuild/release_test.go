package rebuild

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

func TestPlanIsObsoleteOnlyIfAChangeLetsANewJobRestoreMuchMore(t *testing.T) {
	newRepair := func(health, targetCount int) ranking.Assessment {
		return ranking.Assessment{
			Action: ranking.ActionRepair, Counts: ranking.Counts{Health: health},
			WriteCount: 80 - health, TargetCount: targetCount,
		}
	}
	unrecoverable := newRepair(28, 50)
	unrecoverable.Action = ranking.ActionSalvage
	for _, testCase := range []struct {
		name                      string
		planned, current          ranking.Assessment
		storedCount, pendingCount int
		isExpectedObsolete        bool
	}{
		{"lost health", newRepair(40, 40), newRepair(38, 20), 39, 1, true},
		{"gained targets", newRepair(35, 1), newRepair(35, 30), 0, 1, true},
		{"failed targets without a change", newRepair(35, 10), newRepair(40, 5), 5, 1, false},
		{"most writes pending", newRepair(40, 60), newRepair(35, 60), 0, 40, false},
		{"no other target", newRepair(40, 5), newRepair(35, 1), 4, 1, false},
		{"unrecoverable", newRepair(40, 60), unrecoverable, 0, 5, false},
	} {
		job := &job{plan: ranking.Plan{Assessment: testCase.planned}}
		for range testCase.storedCount {
			job.outputs = append(job.outputs, output{state: outputStored})
		}
		for range testCase.pendingCount {
			job.outputs = append(job.outputs, output{state: outputSent})
		}
		if isObsolete := job.isPlanObsolete(&testCase.current); isObsolete != testCase.isExpectedObsolete {
			t.Errorf("%s: isPlanObsolete returned %t, expected %t", testCase.name, isObsolete, testCase.isExpectedObsolete)
		}
	}
}

type emptyFleet struct{}

func (emptyFleet) GetView() (fleet.View, <-chan struct{}) { return fleet.View{}, nil }

func TestBacklogOmitsTheEndedTransfersOfAJobWithOnlyStragglers(t *testing.T) {
	const pieceLength = 1000
	repair := &job{phase: phaseRebuilding, outputs: make([]output, 3)}
	repair.plan.Action = ranking.ActionRepair
	repair.layout.PieceLength = pieceLength
	group := &jobGroup{worker: &Worker{Config: Config{Fleet: emptyFleet{}}}, backlog: &backlog{}, jobs: []*job{repair}}
	group.accountJobs()
	repair.phase = phaseWriting
	repair.writingSince = time.Now()
	checkBacklog := func(expectedPieceCount int64) {
		t.Helper()
		group.releaseDelayedJobs(repair.writingSince)
		expected := ranking.Load{SegmentCount: 1, ByteCount: expectedPieceCount * pieceLength}
		if group.backlog.unfinished != expected || repair.transferBytes != expected.ByteCount {
			t.Fatalf("backlog is %+v and transferBytes %d, expected %+v",
				group.backlog.unfinished, repair.transferBytes, expected)
		}
	}
	repair.outputs = []output{{state: outputStored}, {state: outputSent, target: &fleet.Node{}}, {state: outputSent}}
	checkBacklog(ids.RequiredPieces + 3)
	repair.outputs[1].state = outputStored
	checkBacklog(1)
	checkBacklog(1)
}

func TestEachGainedTargetOfAnUrgentSegmentCausesOneDuplicateWrite(t *testing.T) {
	for _, testCase := range []struct {
		name                                      string
		priority                                  ranking.Priority
		plannedCount, currentCount, expectedCount int
	}{
		{"gained targets", ranking.PriorityUrgent, 4, 5, 2},
		{"no change", ranking.PriorityUrgent, 4, 3, 0},
		{"ample targets", ranking.PriorityUrgent, ids.TotalPieces, ids.TotalPieces, 0},
		{"not urgent", ranking.PriorityNormal, 4, 5, 0},
	} {
		job := &job{outputs: []output{{state: outputStored}, {state: outputSent}, {state: outputSent}, {state: outputSent}}}
		job.plan.TargetCount = testCase.plannedCount
		for range 2 {
			job.requestGainedTargets(&ranking.Assessment{Priority: testCase.priority, TargetCount: testCase.currentCount})
		}
		if unsentCount := job.countOutputs(outputUnsent); unsentCount != testCase.expectedCount {
			t.Errorf("%s: %d outputs are unsent, expected %d", testCase.name, unsentCount, testCase.expectedCount)
		}
	}
}

func TestBacklogOmitsTheEndedTransfersOfAJobWithOverdueWrites(t *testing.T) {
	const pieceLength, wholePieceCount = 1000, ids.RequiredPieces + 3
	for _, testCase := range []struct {
		name               string
		firstState         outputState
		receiptDelay, age  time.Duration
		expectedPieceCount int64
	}{
		{"most targets are slow", outputStored, 100 * time.Millisecond, 5 * time.Second, 2},
		{"recent writes", outputStored, 100 * time.Millisecond, 3 * time.Second, wholePieceCount},
		{"slow worker link", outputStored, 10 * time.Second, 30 * time.Second, wholePieceCount},
		{"no receipt", outputSent, 0, time.Minute, wholePieceCount},
	} {
		repair := &job{phase: phaseRebuilding, outputs: make([]output, 3), receiptDelaySum: testCase.receiptDelay}
		repair.layout.PieceLength = pieceLength
		group := &jobGroup{worker: &Worker{}, backlog: &backlog{}, jobs: []*job{repair}}
		group.accountJobs()
		repair.phase = phaseWriting
		repair.writingSince = time.Now()
		pending := output{state: outputSent, target: &fleet.Node{}}
		repair.outputs = []output{{state: testCase.firstState}, pending, pending}
		group.removeEndedTransfers(repair, repair.writingSince.Add(testCase.age))
		if pieceCount := group.backlog.unfinished.ByteCount / pieceLength; pieceCount != testCase.expectedPieceCount {
			t.Errorf("%s: the backlog has %d pieces, expected %d", testCase.name, pieceCount, testCase.expectedPieceCount)
		}
	}
}

func TestPreemptionNeedsHalfOfTheMemoryBudgetAndAnUrgentWaiterOfLowerHealth(t *testing.T) {
	const memoryBudget, waiterHealth = 100, 35
	for _, testCase := range []struct {
		name               string
		stragglerMemory    int64
		health             int
		isUrgent, expected bool
	}{
		{"higher health", 51, 36, true, true},
		{"equal health", 51, 35, true, false},
		{"unrecoverable", 100, 28, true, false},
		{"half of the budget", 50, 50, true, false},
		{"waiter is not urgent", 100, 50, false, false},
	} {
		worker := &Worker{Config: Config{MemoryBudget: memoryBudget}}
		worker.stragglerMemory.Store(testCase.stragglerMemory)
		worker.memory = newMemoryBudget(memoryBudget)
		requestMemory(worker.memory, nonUrgentHealth, memoryBudget)
		waiter := requestMemory(worker.memory, nonUrgentHealth, memoryBudget)
		if testCase.isUrgent {
			waiter.setHealth(waiterHealth)
		}
		if isNeeded := worker.needsPreemption(testCase.health); isNeeded != testCase.expected {
			t.Errorf("%s: needsPreemption returned %t, expected %t", testCase.name, isNeeded, testCase.expected)
		}
	}
}

func TestStragglerMemoryOmitsTheEndedWritesOfAJobThatHadNoReceipt(t *testing.T) {
	const pieceLength, jobOverhead = 1000, ids.RequiredPieces * pieceOverhead
	repair := &job{phase: phaseWriting, writingSince: time.Now()}
	repair.layout.PieceLength = pieceLength
	for range 2 {
		repair.outputs = append(repair.outputs, output{state: outputSent, blocks: make([]*bufferpool.Buffer, 1)})
	}
	worker := &Worker{memory: newMemoryBudget(1 << 20)}
	group := &jobGroup{worker: worker, memory: worker.memory.newReservation(), jobs: []*job{repair}}
	group.advanceJobs(group.jobs)
	checkStragglerMemory := func(expected int64) {
		t.Helper()
		if size := worker.stragglerMemory.Load(); size != expected {
			t.Fatalf("stragglerMemory is %d, expected %d", size, expected)
		}
	}
	now := repair.writingSince.Add(minReleaseAge)
	group.updatePreemptibility(repair, now)
	checkStragglerMemory(2*pieceLength + jobOverhead)
	repair.outputs[0] = output{state: outputStored}
	group.advanceJobs(group.jobs)
	checkStragglerMemory(pieceLength + jobOverhead)
	group.updatePreemptibility(repair, now)
	checkStragglerMemory(0)
}

func TestSmallRepairKeepsTheOverheadOfAllPiecesUntilItsLastWrite(t *testing.T) {
	const pieceLength, outputCount = 256, 40
	repair := &job{phase: phaseWriting, outputs: slices.Repeat([]output{{state: outputStored}}, outputCount)}
	repair.layout.PieceLength = pieceLength
	repair.outputs[0] = output{state: outputSent, blocks: make([]*bufferpool.Buffer, 1)}
	if size, expected := repair.getMemorySize(), int64(pieceLength+outputCount*pieceOverhead); size != expected {
		t.Errorf("memory size is %d with one pending write, expected %d", size, expected)
	}
	repair.outputs[0] = output{state: outputStored}
	repair.phase = phaseFinished
	if size := repair.getMemorySize(); size != 0 {
		t.Errorf("memory size is %d in phaseFinished, expected 0", size)
	}
}
