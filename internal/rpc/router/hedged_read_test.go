package router

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

const slowLeaderLatency = 180 * time.Millisecond

// hedgeScenario has a leader that answers polls at once, and reads after slowLeaderLatency.
type hedgeScenario struct {
	t               *testing.T
	router          *Router
	followerLatency time.Duration
	followerError   error
	hedgeCount      atomic.Int64
}

func runHedgeScenario(t *testing.T, followerLatency time.Duration, run func(*hedgeScenario)) {
	t.Helper()
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, router := startFakeCluster(t)
		cluster.pollDelay.Store(int64(time.Millisecond)) // A latency of 0 counts as unknown.
		cluster.follower = "c"
		cluster.furtherShards = []*clusterpb.Leadership{{Leader: "c"}}
		cluster.setState("b", "")
		expectRead(t, router, 0, false, time.Second)
		run(&hedgeScenario{t: t, router: router, followerLatency: followerLatency})
	})
}

// readFromLeader precedes its read with one of the follower's own shard.
func (scenario *hedgeScenario) readFromLeader() (isFromFollower bool, err error) {
	sleepInRead(scenario.t, scenario.router, ids.ShardID(1).Group(), scenario.followerLatency)
	return callHedgedRead(scenario.t.Context(), scenario.router, ids.ControlGroup,
		func(ctx context.Context, _ grpc.ClientConnInterface) (bool, error) {
			if outgoing, _ := metadata.FromOutgoingContext(ctx); len(outgoing.Get(FollowerReadHeader)) == 0 {
				return false, poll.SleepFor(ctx, slowLeaderLatency)
			}
			scenario.hedgeCount.Add(1)
			if err := poll.SleepFor(ctx, scenario.followerLatency); err != nil || scenario.followerError == nil {
				return true, err
			}
			return true, rpcerror.ToStatus(scenario.followerError)
		})
}

func TestFollowerAnswersTheReadOfASlowLeader(t *testing.T) {
	for _, test := range []struct {
		name                         string
		followerLatency              time.Duration
		followerError, expectedError error
		expectedHedgeCount           int64
		expectsFollower              bool
	}{
		{"fast follower", 5 * time.Millisecond, nil, nil, 1, true},
		{"absent key", 5 * time.Millisecond, objecterror.ErrObjectNotFound, objecterror.ErrObjectNotFound, 1, true},
		{"follower refuses", 5 * time.Millisecond, ErrOverloaded, nil, 1, false},
		{"leader answers first", slowLeaderLatency / hedgeLatencyFactor * 9 / 10, nil, nil, 1, false},
		{"follower is about as slow", slowLeaderLatency / 2, nil, nil, 0, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			runHedgeScenario(t, test.followerLatency, func(scenario *hedgeScenario) {
				scenario.followerError = test.followerError
				isFromFollower, err := scenario.readFromLeader()
				hedgeCount := scenario.hedgeCount.Load()
				if isFromFollower != test.expectsFollower || !errors.Is(err, test.expectedError) || hedgeCount != test.expectedHedgeCount {
					scenario.t.Errorf("isFromFollower is %t, with error %v and %d hedges, expected %+v", isFromFollower, err, hedgeCount, test)
				}
			})
		})
	}
}

func TestHedgesStayWithinTheirBudget(t *testing.T) {
	runHedgeScenario(t, 5*time.Millisecond, func(scenario *hedgeScenario) {
		const readCount = 400
		for range readCount {
			_, err := scenario.readFromLeader()
			testcheck.RequireNoError(scenario.t, err)
		}
		const expectedCount = maxOverloadRetries + readCount/successesPerRetry
		if hedgeCount := scenario.hedgeCount.Load(); hedgeCount < expectedCount-1 || hedgeCount > expectedCount {
			scenario.t.Errorf("%d reads were hedged, expected about %d", hedgeCount, expectedCount)
		}
	})
}

func TestNoReadIsHedgedAfterAnOverloadRefusal(t *testing.T) {
	runHedgeScenario(t, 5*time.Millisecond, func(scenario *hedgeScenario) {
		scenario.router.overloadRetries.takeRetry()
		if _, err := scenario.readFromLeader(); err != nil || scenario.hedgeCount.Load() != 0 {
			scenario.t.Errorf("the read returned %v after %d hedges, expected nil and 0", err, scenario.hedgeCount.Load())
		}
	})
}
