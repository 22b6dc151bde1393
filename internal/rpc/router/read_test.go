package router

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// followerStatus marks the answers of fakeCluster.follower.
const followerStatus = grpc_health_v1.HealthCheckResponse_NOT_SERVING

// expectRead makes a read that first waits for callDelay, and checks who answers it and when.
func expectRead(t *testing.T, router *Router, callDelay time.Duration, expectsFollower bool, maxDuration time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	startedAt := time.Now()
	response, err := CallRead(ctx, router, ids.ControlGroup,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*grpc_health_v1.HealthCheckResponse, error) {
			time.Sleep(callDelay)
			return grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		})
	testcheck.RequireNoError(t, err)
	isFollower := response.GetStatus() == followerStatus
	if duration := time.Since(startedAt); isFollower != expectsFollower || duration > maxDuration {
		t.Fatalf("the read took %s and its use of the follower is %t, expected at most %s and %t",
			duration, isFollower, maxDuration, expectsFollower)
	}
}

func runWithFollower(t *testing.T, scenario func(*testing.T, *fakeCluster, *Router)) {
	t.Helper()
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		cluster.follower = "c"
		cluster.setState("b", "")
		expectRead(t, router, 0, false, time.Second)
		time.Sleep(time.Second)
		scenario(t, cluster, router)
	})
}

func TestOnlyTheFirstReadWaitsForAFrozenLeader(t *testing.T) {
	runWithFollower(t, func(t *testing.T, cluster *fakeCluster, router *Router) {
		cluster.setState("b", "b")
		expectRead(t, router, 0, true, 3*readTimeoutMargin)
		for range 10 { // The poll of the leader times out meanwhile.
			time.Sleep(pollTimeout / 4)
			expectRead(t, router, 0, true, 0)
		}
		time.Sleep(time.Second)
		cluster.setState("a", "b")
		expectRead(t, router, 0, true, 0)
		time.Sleep(refreshInterval)
		expectRead(t, router, 0, false, 0)
	})
}

func TestSlowReadStaysWithALeaderThatAnswersPolls(t *testing.T) {
	runWithFollower(t, func(t *testing.T, _ *fakeCluster, router *Router) {
		expectRead(t, router, time.Second, false, time.Second)
	})
}

func TestSlowLinkMovesNoRead(t *testing.T) {
	runWithFollower(t, func(t *testing.T, cluster *fakeCluster, router *Router) {
		cluster.pollDelay.Store(int64(500 * time.Millisecond))
		for range 5 {
			expectRead(t, router, 700*time.Millisecond, false, 700*time.Millisecond)
		}
	})
}

func TestListingJoinsTheShardsOfAFrozenLeaderToThoseOfAFollower(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		cluster.follower = "c"
		cluster.furtherShards = []*clusterpb.Leadership{{Leader: "c"}}
		cluster.setState("b", "")
		expectRead(t, router, 0, false, time.Second)
		cluster.setState("b", "b")
		expectRead(t, router, 0, true, time.Second)

		shards := []ids.ShardID{1, 0}
		if partitions := router.PartitionShards(shards); len(partitions) != 1 {
			t.Fatalf("PartitionShards returned %v, expected one partition", partitions)
		}
		headers, err := CallShards(t.Context(), router, shards, func(ctx context.Context, _ grpc.ClientConnInterface) ([]string, error) {
			outgoing, _ := metadata.FromOutgoingContext(ctx)
			return outgoing.Get(FollowerReadHeader), nil
		})
		if err != nil || len(headers) == 0 {
			t.Errorf("the call has the headers %q and the error %v, expected %s", headers, err, FollowerReadHeader)
		}
	})
}

// sleepInRead makes a read of group that its coordinator answers after latency, and reports whether it was moved.
func sleepInRead(t *testing.T, router *Router, group ids.GroupID, latency time.Duration) (wasMoved bool) {
	t.Helper()
	_, err := CallRead(t.Context(), router, group, func(ctx context.Context, _ grpc.ClientConnInterface) (any, error) {
		outgoing, _ := metadata.FromOutgoingContext(ctx)
		wasMoved = wasMoved || len(outgoing.Get(FollowerReadHeader)) > 0
		return nil, poll.SleepFor(ctx, latency)
	})
	if err != nil {
		t.Errorf("CallRead returned %v, expected nil", err)
	}
	return wasMoved
}

func TestQueuedReadsOfABusyLeaderCauseFewPolls(t *testing.T) {
	runWithFollower(t, func(t *testing.T, cluster *fakeCluster, router *Router) {
		var reads sync.WaitGroup
		defer reads.Wait()
		offerReads := func(duration time.Duration) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				reads.Go(func() { sleepInRead(t, router, ids.ControlGroup, 3*stallInterval) })
			}
		}
		offerReads(time.Second)
		cluster.pollCount.Store(0)
		const intervalCount, coordinatorCount = 5, 3
		offerReads(intervalCount * busyRefreshInterval)
		if pollCount := cluster.pollCount.Load(); pollCount == 0 || pollCount > 2*intervalCount*coordinatorCount {
			t.Errorf("the coordinators received %d polls, expected 1 to %d", pollCount, 2*intervalCount*coordinatorCount)
		}
	})
}

func TestPauseOfALeaderMovesNoReadToAnOverloadedFollower(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		const readLatency = 400 * time.Millisecond
		cluster, router := startFakeCluster(t)
		cluster.follower = "c"
		cluster.furtherShards = []*clusterpb.Leadership{{Leader: "c"}}
		cluster.setState("b", "")
		expectRead(t, router, 0, false, time.Second)
		sleepInRead(t, router, ids.ShardID(1).Group(), readLatency)
		time.Sleep(refreshInterval)
		cluster.setState("b", "b")
		if sleepInRead(t, router, ids.ControlGroup, readLatency) {
			t.Errorf("a pause of %s moved a read to a follower with that latency, expected no move", readLatency)
		}
		expectRead(t, router, 0, true, 3*readLatency)
	})
}
