package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// No gap between the remaining keys is long enough for an empty range.
func TestRepeatedListingDoesNotStepOverScatteredDeletedKeys(t *testing.T) {
	const keyCount = 20_000
	store := newIndexedStore(t)
	defer store.closeState()
	changes := map[string]string{}
	for index := range keyCount {
		changes[fmt.Sprintf("o%07d", index)] = ""
		if index%(minDeletedKeyCount/2) == 0 {
			changes[fmt.Sprintf("o%07d", index)] = "remaining"
		}
	}
	store.commitChanges(0, changes)
	countSteps(t, store)
	bug := testcheck.KnownBug{Name: "listing-crosses-deleted-rows", ExpectedError: errors.New("the listing crosses most deleted rows")}
	testcheck.ExpectFailure(t, bug, func() error {
		if stepCount := countSteps(t, store); stepCount > keyCount/2 {
			return fmt.Errorf("it took %d steps, expected at most %d: %w", stepCount, keyCount/2, bug.ExpectedError)
		}
		return nil
	})
}

// Other groups have used up the memory for ranges, which takes millions of deletions without a compaction.
func TestSeekDoesNotStepOverDeletedRowsAtTheMemoryLimit(t *testing.T) {
	const rowCount = 300_000
	if testing.Short() {
		t.Skip("the deletions take 17 s with the race detector")
	}
	store := openTestGroup(t)
	store.state.deletedRangeBytes.Store(maxTotalRangeBytes + 1)
	deleteRows(t, store, rand.New(rand.NewPCG(1, 2)).Perm(rowCount))
	transaction := store.Begin()
	defer transaction.Close()
	bug := testcheck.KnownBug{Name: "overload-1", ExpectedError: errors.New("the seek crosses many deleted rows")}
	testcheck.ExpectFailure(t, bug, func() error {
		if stepCount := countStepsToEnd(t, transaction, formatVersionKey(0)); stepCount > rowCount/4 {
			return fmt.Errorf("it took %d steps, expected at most %d: %w", stepCount, rowCount/4, bug.ExpectedError)
		}
		return nil
	})
}
