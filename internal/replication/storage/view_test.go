package storage

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestConcurrentViewsHaveEveryReturnedCommit(t *testing.T) {
	state := openTestState(t, vfs.NewMem())
	createReplicas(t, state)
	store := state.GetGroup(0)
	const lastIndex = 3000
	var committedIndex atomic.Uint64
	commitIndex := func(index uint64) {
		commitRow(t, store, index, "key", strconv.FormatUint(index, 10))
		committedIndex.Store(index)
	}
	commitIndex(2)
	var readers sync.WaitGroup
	for range 2 * cap(state.readPermits) {
		readers.Go(func() {
			for minIndex := uint64(0); minIndex < lastIndex && !t.Failed(); {
				minIndex = committedIndex.Load()
				view := store.OpenView()
				value, _, err := view.Get([]byte("key"))
				index := view.Record.State.GetIndex()
				if err != nil || index < minIndex || string(value) != strconv.FormatUint(index, 10) {
					t.Errorf("view has index %d, value %q and error %v, expected equal numbers of at least %d",
						index, value, err, minIndex)
				}
				_ = view.Close()
			}
		})
	}
	for index := uint64(3); index <= lastIndex; index++ {
		commitIndex(index)
	}
	readers.Wait()
}

func TestBusyGroupOpensViewsDuringACommitAndIdleGroupHoldsNoSnapshot(t *testing.T) {
	state := openTestState(t, vfs.NewMem())
	createReplicas(t, state)
	store := state.GetGroup(0)
	expectView(t, store.OpenView(), 1)
	commitRow(t, store, 2, "key", "2")
	store.mutex.Lock() // A commit holds it.
	expectView(t, store.OpenView(), 2, "key=2")
	store.mutex.Unlock()

	commitRow(t, store, 3, "key", "3")
	commitRow(t, store, 4, "key", "4")
	if count := state.database.Metrics().Snapshots.Count; count != 0 {
		t.Errorf("the database has %d snapshots after a commit without readers, expected 0", count)
	}
}

func TestTransactionReadsWithoutAPermit(t *testing.T) {
	state := openTestState(t, vfs.NewMem())
	createReplicas(t, state)
	store := state.GetGroup(0)
	commitRow(t, store, 2, "key", "2")
	for range cap(state.readPermits) {
		state.readPermits <- struct{}{}
	}
	transaction := store.Begin()
	defer transaction.Close()
	if value, _, err := transaction.Get([]byte("key")); err != nil || string(value) != "2" {
		t.Errorf("Get returned %q and %v, expected \"2\"", value, err)
	}
}

func TestGroupWithoutCommitsPinsNoSnapshotPastAFlush(t *testing.T) {
	state := openTestState(t, vfs.NewMem())
	testcheck.RequireNoError(t, state.GetGroup(0).OpenView().Close())
	_, err := state.Flush()
	testcheck.RequireNoError(t, err)
	if count := state.database.Metrics().Snapshots.Count; count != 0 {
		t.Errorf("%d snapshots are open, expected 0", count)
	}
}
