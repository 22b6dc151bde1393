package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestFirstCallWaitsForACoordinatorOfANewerIncarnation(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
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
	})
}

func TestRouterFollowsARestoreWhileAnOldAddressDoesNotAnswer(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		for _, hasKnownMembers := range []bool{false, true} {
			cluster, _ := startFakeCluster(t)
			addresses := []string{cluster.members[0].Address, cluster.members[2].Address}
			router := cluster.startRouter(t, Config{Addresses: addresses, PausesPolls: true})
			if hasKnownMembers {
				cluster.setMemberList(cluster.members[:1], "a")
				cluster.setState("a", "")
				testcheck.RequireNoError(t, callLeader(t.Context(), router, "", time.Minute))
			}
			cluster.setState("a", "a")
			cluster.mutex.Lock()
			cluster.restored = "c"
			cluster.mutex.Unlock()
			testcheck.RequireNoError(t, callLeader(t.Context(), router, "", 2*pollTimeout))
			if actual := router.GetIncarnation(); actual != restoredIncarnation {
				t.Errorf("with hasKnownMembers %t, the router follows incarnation %d, expected %d",
					hasKnownMembers, actual, restoredIncarnation)
			}
		}
	})
}
