package router

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

func (coordinator *fakeCoordinator) listMembers() []*clusterpb.Member {
	cluster := coordinator.cluster
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if members := cluster.memberLists[coordinator.name]; members != nil {
		return members
	}
	return cluster.members
}

func (cluster *fakeCluster) setMemberList(members []*clusterpb.Member, coordinatorNames ...string) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.memberLists = map[string][]*clusterpb.Member{}
	for _, name := range coordinatorNames {
		cluster.memberLists[name] = members
	}
}

func TestDifferentlySpelledAddressesCancelNoPoll(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		var respelled []*clusterpb.Member
		for _, member := range cluster.members {
			address := strings.Replace(member.Address, "127.0.0.1", "localhost", 1)
			respelled = append(respelled, &clusterpb.Member{Name: member.Name, Address: address})
		}
		cluster.setMemberList(respelled, "b")
		for range 100 {
			topology, err := router.GetTopology(t.Context())
			testcheck.RequireNoError(t, err)
			if slices.ContainsFunc(topology.Coordinators, func(row Coordinator) bool { return row.State != StateOnline }) {
				t.Fatalf("the coordinators are %v, expected all to be online", topology.Coordinators)
			}
		}
	})
}

func TestMemberListFollowsAMoveWithoutAnyCall(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		former := &clusterpb.Member{Name: "c", Address: cluster.members[0].Address}
		cluster.setMemberList(append(slices.Clone(cluster.members[:2]), former), "a", "b")
		_, err := router.GetTopology(t.Context())
		testcheck.RequireNoError(t, err)

		cluster.setMemberList(nil)
		testcheck.WaitForSuccess(t, 30*time.Second, 10*time.Millisecond, func(context.Context) error {
			router.ListMembers()
			router.mutex.RLock()
			defer router.mutex.RUnlock()
			if actual, expected := router.members["c"], cluster.members[2].Address; actual != expected {
				return fmt.Errorf("c has the address %s, expected %s", actual, expected)
			}
			return nil
		})
	})
}

func TestListedAddressesReplaceSilentSeeds(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startFakeCluster(t)
		cluster.setState("b", "a")
		router := cluster.startRouter(t, Config{
			Addresses:     []string{cluster.members[0].Address},
			ListAddresses: func() []string { return []string{cluster.members[2].Address} },
		})
		testcheck.RequireNoError(t, callLeader(t.Context(), router, "", 20*time.Second))
	})
}

func TestRepeatedTopologyFollowsAMoveOfAllMembers(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		var formerMembers []*clusterpb.Member
		for _, member := range cluster.members {
			address := member.Name + ".test:7000" // It never answers.
			formerMembers = append(formerMembers, &clusterpb.Member{Name: member.Name, Address: address})
		}
		cluster.setMemberList(formerMembers, "a")
		_, err := router.GetTopology(t.Context())
		testcheck.RequireNoError(t, err)

		cluster.setMemberList(nil)
		testcheck.WaitForSuccess(t, 30*time.Second, 10*time.Millisecond, func(ctx context.Context) error {
			topology, err := router.GetTopology(ctx)
			if slices.ContainsFunc(topology.Coordinators, func(row Coordinator) bool { return row.State != StateOnline }) {
				return fmt.Errorf("the coordinators are %v, expected all to be online", topology.Coordinators)
			}
			return err
		})
	})
}

func TestConnectionToANewMemberIsFoundWithoutAnyCall(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		cluster.setMemberList(cluster.members[:2], "a", "b", "c")
		_, err := router.GetTopology(t.Context())
		testcheck.RequireNoError(t, err)
		time.Sleep(time.Minute)

		cluster.setMemberList(nil)
		testcheck.WaitForSuccess(t, 30*time.Second, 10*time.Millisecond, func(ctx context.Context) error {
			_, err := router.GetConnection(ctx, "c")
			return err
		})
	})
}
