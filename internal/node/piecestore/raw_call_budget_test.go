package piecestore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// countRawSyncs returns how many of 100 syncs of 1 KiB are raw.
func countRawSyncs(budget *rawCallBudget, duration, pause time.Duration) (rawCount int) {
	for range 100 {
		if budget.permitsCall(1 << 10) {
			rawCount++
		}
		startedAt := time.Now()
		time.Sleep(duration)
		budget.recordSync(1<<10, startedAt)
		time.Sleep(pause)
	}
	return rawCount
}

func TestOnlyAFastAndMostlyIdleDiskGetsRawCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newRawCallBudget()
		for _, phase := range []struct {
			name               string
			duration, pause    time.Duration
			minCount, maxCount int
		}{
			{"a hard disk", 20 * time.Millisecond, time.Second, 0, 0},
			{"the first fast syncs", time.Millisecond, 50 * time.Millisecond, 40, 70},
			{"later fast syncs", time.Millisecond, 50 * time.Millisecond, 100, 100},
			{"a busy disk", time.Millisecond, time.Millisecond, 1, 12},
			{"the end of the load", time.Millisecond, 50 * time.Millisecond, 97, 99},
			{"stalls", time.Second, time.Minute, 1, 1},
		} {
			if count := countRawSyncs(budget, phase.duration, phase.pause); count < phase.minCount || count > phase.maxCount {
				t.Errorf("%s had %d raw syncs, expected %d to %d", phase.name, count, phase.minCount, phase.maxCount)
			}
		}
		if new(rawCallBudget).permitsCall(maxRawCallSize + 1) {
			t.Errorf("a call of %d bytes is raw, expected an ordinary one", maxRawCallSize+1)
		}
	})
}

func TestPiecesWrittenWithRawCallsAreStored(t *testing.T) {
	path, pieces := t.TempDir(), newPieces(3, 1000)
	store, err := Open(path, Options{Allocation: largeAllocation, OwnsProcess: true})
	testcheck.RequireNoError(t, err)
	for _, piece := range pieces {
		*store.directory.(*osDirectory).rawCalls = rawCallBudget{}
		putEachPiece(t, store, piece)
	}
	testcheck.RequireNoError(t, store.Close())
	store, err = Open(path, Options{Allocation: largeAllocation})
	testcheck.RequireNoError(t, err)
	defer store.Close()
	requireStored(t, store, pieces...)
}
