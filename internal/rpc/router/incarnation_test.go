package router

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestFirstCallWaitsForACoordinatorOfANewerIncarnation(t *testing.T) {
	cluster, router := startFakeCluster(t)
	cluster.setState("a", "")
	cluster.mutex.Lock()
	cluster.restored = "c"
	cluster.mutex.Unlock()
	testcheck.RequireNoError(t, callLeader(t.Context(), router, "", time.Minute))
	if count := cluster.restoredCallCount.Load(); count != 1 || router.GetIncarnation() != restoredIncarnation {
		t.Errorf("the restored coordinator got %d calls in incarnation %d, expected 1 in %d",
			count, router.GetIncarnation(), restoredIncarnation)
	}
}
