package router

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/clusterpb"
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

func TestTrialRestoreAtAFormerAddressIsNotFollowed(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startFakeCluster(t)
		cluster.setState("a", "")
		cluster.mutex.Lock()
		cluster.restored = "c"
		cluster.mutex.Unlock()
		cluster.isTrial.Store(true)
		trialAddress := cluster.members[2].Address
		for expected, addresses := range map[ids.Incarnation][]string{
			0:                   {cluster.members[0].Address, trialAddress},
			restoredIncarnation: {trialAddress},
		} {
			router := cluster.startRouter(t, Config{Addresses: addresses})
			testcheck.RequireNoError(t, callLeader(t.Context(), router, "", time.Minute))
			if actual := router.GetIncarnation(); actual != expected {
				t.Errorf("a router for %v follows incarnation %d, expected %d", addresses, actual, expected)
			}
		}
	})
}

func TestTrialRestoreIsNotFollowedWhileNoLiveCoordinatorAnswers(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startFakeCluster(t)
		cluster.setState("a", "a")
		cluster.mutex.Lock()
		cluster.restored = "c"
		cluster.mutex.Unlock()
		cluster.isTrial.Store(true)
		frozenAddress := cluster.members[0].Address
		trialAddress := cluster.members[2].Address
		router := cluster.startRouter(t, Config{Addresses: []string{frozenAddress, trialAddress}})

		err := callLeader(t.Context(), router, "", 2*pollTimeout)
		if !errors.Is(err, rpcerror.ErrUnavailable) {
			t.Errorf("the call returned %v, expected %v", err, rpcerror.ErrUnavailable)
		}
		if actual := router.GetIncarnation(); actual != 0 {
			t.Errorf("the router follows incarnation %d, expected 0", actual)
		}

		cluster.isTrial.Store(false)
		testcheck.RequireNoError(t, callLeader(t.Context(), router, "", time.Minute))
	})
}

func TestIdleRouterIgnoresATrialRestoreAtTheAddressOfARemovedMember(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		cluster.setState("a", "")
		testcheck.RequireNoError(t, callLeader(t.Context(), router, "", time.Minute))
		answer := &clusterpb.GetTopologyResponse{
			Incarnation: restoredIncarnation, ClusterId: restoredClusterID, LacksFleet: true, AwaitsJoinToken: true,
		}
		router.mutex.Lock()
		defer router.mutex.Unlock()
		err := router.observeIncarnation(router.endpoints[router.members["c"]], answer)
		if !errors.Is(err, errTrialRestore) {
			t.Errorf("the answer gave error %v, expected %v", err, errTrialRestore)
		}
	})
}

func (cluster *fakeCluster) startTrial(isUnconfirmed bool) {
	cluster.isTrial.Store(true)
	cluster.isUnconfirmed.Store(isUnconfirmed)
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.restored = "c"
}

func TestIdleRouterLeavesATrialRestoreAtTheAddressOfItsLastLeader(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		for _, isUnconfirmed := range []bool{false, true} {
			cluster, router := startFakeCluster(t)
			cluster.setState("c", "")
			testcheck.RequireNoError(t, callLeader(t.Context(), router, "", time.Minute))
			cluster.startTrial(isUnconfirmed)
			cluster.setState("a", "")
			// Only the live leader rejects this service.
			err := callLeader(t.Context(), router, "unknown", time.Minute)
			if !errors.Is(err, errTestRejected) || router.GetIncarnation() != 0 {
				t.Errorf("with isUnconfirmed %t, the call returned %v in incarnation %d, expected %v in 0",
					isUnconfirmed, err, router.GetIncarnation(), errTestRejected)
			}
		}
	})
}

func TestIdleRouterLeavesALockedTrialRestore(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		cluster.setState("c", "")
		testcheck.RequireNoError(t, callLeader(t.Context(), router, "", time.Minute))
		testcheck.WaitUntil(t, "the router is idle", func() bool {
			router.mutex.RLock()
			defer router.mutex.RUnlock()
			return time.Since(router.lastRefreshTime) > stallInterval
		})
		cluster.isLocked.Store(true)
		cluster.startTrial(true)
		cluster.setState("a", "")
		testcheck.WaitForSuccess(t, 30*time.Second, 10*time.Millisecond, func(ctx context.Context) error {
			return callLeader(ctx, router, "", time.Minute)
		})
	})
}

func TestRouterFollowsAnUnconfirmedRestoreOnceItHasTheFleet(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		for _, hasKnownMembers := range []bool{false, true} {
			cluster, _ := startFakeCluster(t)
			addresses := []string{cluster.members[0].Address, cluster.members[2].Address}
			router := cluster.startRouter(t, Config{Addresses: addresses, PausesPolls: true})
			if hasKnownMembers {
				cluster.setMemberList([]*clusterpb.Member{cluster.members[0], cluster.members[2]}, "a")
				cluster.setState("a", "")
				testcheck.RequireNoError(t, callLeader(t.Context(), router, "", time.Minute))
			}
			cluster.setState("a", "a")
			cluster.startTrial(true)
			err := callLeader(t.Context(), router, "", 2*pollTimeout)
			if !errors.Is(err, rpcerror.ErrUnavailable) || router.GetIncarnation() != 0 {
				t.Errorf("with hasKnownMembers %t, the call returned %v in incarnation %d, expected %v in 0",
					hasKnownMembers, err, router.GetIncarnation(), rpcerror.ErrUnavailable)
			}
			cluster.isTrial.Store(false)
			testcheck.RequireNoError(t, callLeader(t.Context(), router, "", time.Minute))
		}
	})
}

func TestRouterFollowsAnOverrideOfAnUnconfirmedRestore(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		cluster.setState("a", "")
		testcheck.RequireNoError(t, callLeader(t.Context(), router, "", time.Minute))
		router.mutex.Lock()
		defer router.mutex.Unlock()
		router.routedClusterID = restoredClusterID
		answer := &clusterpb.GetTopologyResponse{
			Incarnation: restoredIncarnation, ClusterId: restoredClusterID, LacksFleet: true, AwaitsJoinToken: true,
		}
		testcheck.RequireNoError(t, router.observeIncarnation(router.endpoints[router.members["c"]], answer))
	})
}
