package verify_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/operator/verify"
)

func TestDelayBudgetSkipsOnlyANodeThatIsMuchSlowerThanTheOthers(t *testing.T) {
	const pageCount, slowDuration = 1000, 9 * time.Second
	for otherDuration, expectedCount := range map[time.Duration]int{time.Millisecond: 114, time.Second: pageCount} {
		synctest.Test(t, func(t *testing.T) {
			var budget verify.DelayBudget
			callCount := 0
			for range pageCount {
				if !budget.RunCall(1, func() { time.Sleep(otherDuration) }) {
					t.Fatal("a call to the faster node was skipped, expected none")
				}
				if budget.RunCall(2, func() { time.Sleep(slowDuration) }) {
					callCount++
				}
			}
			if callCount != expectedCount {
				t.Errorf("the slow node got %d calls beside one of %s, expected %d", callCount, otherDuration, expectedCount)
			}
		})
	}
}
