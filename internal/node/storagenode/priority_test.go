package storagenode

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

func TestBackgroundYieldsAndKeepsItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate priorityGate
		requireDelay := func(situation string, expected time.Duration) {
			t.Helper()
			startedAt := time.Now()
			gate.enterRequest(t.Context(), piecerpc.Background)
			gate.leaveRequest(piecerpc.Background)
			if actual := time.Since(startedAt); actual != expected {
				t.Fatalf("%s: background request waited %s, expected %s", situation, actual, expected)
			}
		}
		requireDelay("without foreground requests", 0)
		gate.enterRequest(t.Context(), piecerpc.Foreground)
		requireDelay("during a long foreground request", maxYieldDuration)
		time.Sleep(backgroundQuantum - time.Microsecond)
		requireDelay("within the quantum", 0)
		time.Sleep(time.Microsecond)
		time.AfterFunc(time.Millisecond, func() { gate.leaveRequest(piecerpc.Foreground) })
		requireDelay("until the foreground request ends", time.Millisecond)
	})
}
