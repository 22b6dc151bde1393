package rebuild

import (
	"testing"
	"time"
	"unsafe"

	"github.com/nimbara/nimbara/internal/base/spillfile"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func newTestBudget() *memoryBudget {
	return &memoryBudget{limits: memoryLimits{shared: 400, growth: 50, reservation: 300}}
}

func checkGrantedBytes(t *testing.T, budget *memoryBudget, expected int64) {
	t.Helper()
	if granted := budget.getStatus().grantedBytes; granted != expected {
		t.Fatalf("grantedBytes is %d, expected %d", granted, expected)
	}
}

func TestMemoryIsGrantedByLowestHealth(t *testing.T) {
	budget := newTestBudget()
	first := budget.requestBytes(1000, 39)
	budget.requestBytes(101, 39)
	promoted := budget.requestBytes(200, nonUrgentHealth)
	promoted.setHealth(35)
	withdrawn := budget.requestBytes(300, 31)
	first.shrinkTo(200)
	checkGrantedBytes(t, budget, 200)
	withdrawn.release()
	checkGrantedBytes(t, budget, 400)
	if status := budget.getStatus(); status.waiterHealth != 39 || status.missingBytes != 101 {
		t.Errorf("status is %+v, expected a waiterHealth of 39 and 101 missingBytes", status)
	}
}

func TestOnlyTheLatestHealthierGrantsAreRecalled(t *testing.T) {
	budget := newTestBudget()
	grants := []*reservation{
		budget.requestBytes(100, 38), budget.requestBytes(100, nonUrgentHealth), budget.requestBytes(100, 38),
		budget.requestBytes(100, 33),
	}
	budget.requestBytes(150, 33)
	for _, step := range []struct {
		delay    time.Duration
		expected [4]bool
	}{{readRestartDelay / 2, [4]bool{}}, {readRestartDelay, [4]bool{false, true, true, false}}} {
		budget.recallSlowReads(budget.getStatus().blockedSince.Add(step.delay))
		for index, grant := range grants {
			if grant.isRecalled != step.expected[index] {
				t.Errorf("after %s, isRecalled of grant %d is %t, expected %t", step.delay, index, grant.isRecalled, step.expected[index])
			}
		}
	}
}

func TestGrowthIsBounded(t *testing.T) {
	budget := newTestBudget()
	budget.setPendingBytes(100)
	granted := budget.requestBytes(300, 35)
	if granted.tryGrow(51) || !granted.tryGrow(50) {
		t.Error("tryGrow does not permit exactly memoryLimits.growth")
	}
	checkGrantedBytes(t, budget, 350)
}

func TestCachedSourcesDelayNoGrant(t *testing.T) {
	budget := newTestBudget()
	budget.cacheSources(ids.SegmentID{1}, make([]sourceRange, 1), 200)
	budget.requestBytes(300, nonUrgentHealth)
	checkGrantedBytes(t, budget, 300)
	if budget.takeCachedSources(ids.SegmentID{1}) != nil {
		t.Error("the cache and the grants exceed memoryLimits.shared")
	}
}

func TestOverheadCoversTheStructuresOfASpooledPiece(t *testing.T) {
	// A quarter of each overhead is left for the allocator's size classes, and for slices and maps.
	taskSize := unsafe.Sizeof(segmentTask{})
	pieceSize := unsafe.Sizeof(piece{}) + unsafe.Sizeof(spillfile.Entry{})
	if taskSize > taskOverhead*3/4 || pieceSize > pendingPieceOverhead*3/4 {
		t.Errorf("a task has %d bytes and a piece %d, expected at most 3/4 of %d and %d",
			taskSize, pieceSize, taskOverhead, pendingPieceOverhead)
	}
}
