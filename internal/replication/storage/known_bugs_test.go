package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// The gaps between the remaining rows join only in the last entries, so the probes have found few of them.
func TestSeekDoesNotStepOverRowsThatWereDeletedInRandomOrder(t *testing.T) {
	const rowCount = 50_000
	store := openTestGroup(t)
	deleteRows(t, store, rand.New(rand.NewPCG(1, 2)).Perm(rowCount))
	bug := testcheck.KnownBug{Name: "overload-1", ExpectedError: errors.New("one entry crosses most deleted rows")}
	testcheck.ExpectFailure(t, bug, func() error {
		transaction := store.Begin()
		defer transaction.Close()
		if stepCount := countStepsToEnd(t, transaction, formatVersionKey(0)); stepCount > rowCount/2 {
			return fmt.Errorf("the seek took %d steps, expected at most %d: %w", stepCount, rowCount/2, bug.ExpectedError)
		}
		return nil
	})
}
