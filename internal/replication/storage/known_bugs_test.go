package storage

import (
	"errors"
	"fmt"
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
