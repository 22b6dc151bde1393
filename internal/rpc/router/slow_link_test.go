package router

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestRouteIsLearnedWithLatencyAbovePollTimeout(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		cluster.pollDelay.Store(int64(pollTimeout + 100*time.Millisecond))
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := CallAny(ctx, router, func(context.Context, grpc.ClientConnInterface) (bool, error) { return true, nil })
		testcheck.RequireNoError(t, err)
	})
}

func TestSlowPollIsFollowedByAPause(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		const latency = 2 * refreshInterval
		cluster, _ := startFakeCluster(t)
		cluster.pollDelay.Store(int64(latency))
		var pollCount atomic.Int64
		countPoll := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn,
			invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			pollCount.Add(1)
			return invoke(ctx, method, request, reply, connection, options...)
		}
		router := cluster.startRouter(t, Config{
			Addresses: []string{cluster.members[0].GetAddress()}, PausesPolls: true,
			DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(countPoll)},
		})
		startedAt := time.Now()
		// No coordinator leads, so the call only requests polls.
		if err := callLeader(t.Context(), router, "", 20*latency); err == nil {
			t.Fatal("the call succeeded, expected no leader")
		}
		testcheck.RequireNoError(t, router.Close())
		minInterval := latency + pollPauseFactor*(latency-refreshInterval)
		maxCount := int64(len(cluster.members)) * int64(1+time.Since(startedAt)/minInterval)
		if count := pollCount.Load(); count > maxCount {
			t.Errorf("the router sent %d polls, expected at most %d", count, maxCount)
		}
	})
}
