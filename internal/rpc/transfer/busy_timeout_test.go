package transfer_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

func TestManyReadsOfAHolderThatIsAlwaysBusyShareOneTimeout(t *testing.T) {
	const busyTimeout = time.Minute
	busyProfile := fastProfile
	busyProfile.sendLimit = 1
	runWithFleet(t, 1, []nodeProfile{busyProfile}, func(t *testing.T, cluster *testFleet) {
		session := cluster.newScheduler(nil).NewSession(transfer.SessionConfig{Priority: piecerpc.Background, BusyTimeout: busyTimeout})
		defer session.Close()
		session.AddReads(cluster.storeSegment(32<<20).newReads(cluster.holders, 1)...)
		startedAt := time.Now()
		for hasFailed := false; !hasFailed; {
			events, err := session.Wait(t.Context())
			testcheck.RequireNoError(t, err)
			for _, ended := range events.Reads {
				hasFailed = hasFailed || !ended.IsComplete()
				ended.Release()
			}
		}
		checkAtMost(t, "the first failure", time.Since(startedAt), busyTimeout+15*time.Second)
	})
}
