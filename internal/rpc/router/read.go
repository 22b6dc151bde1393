package router

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// FollowerReadHeader is the gRPC metadata key of a read that was sent to a follower on purpose.
const FollowerReadHeader = "nimbara-follower-read"

const (
	// readTimeoutMargin is added to two round trips, after which a coordinator without any answer is polled. After
	// as long again, its reads go to a follower. A busy coordinator answers other calls meanwhile.
	readTimeoutMargin = 50 * time.Millisecond
	// A late read looks for a follower again after this fraction of its age, or after all of its age if the
	// coordinator answers others. The thousands of reads of an overload then cost little.
	readCheckDivisor = 4
	// readLatencyLifetime is the time for which a read's latency represents the queues of its coordinator.
	readLatencyLifetime = time.Second
)

// IsFollowerRead reports whether a follower can answer request. These write nothing, and need only the store of
// a shard and the control replica.
func IsFollowerRead(request any) bool {
	switch request := request.(type) {
	case *metadatapb.GetObjectRequest:
		return !request.GetRenewsRetention()
	case *metadatapb.GetSegmentRequest, *metadatapb.HeadObjectRequest,
		*metadatapb.ListObjectsRequest, *metadatapb.ListUploadsRequest:
		return true
	default:
		return false
	}
}

// answerHistory describes the successful calls and polls of one endpoint. It needs no mutex.
type answerHistory struct {
	lastTime atomic.Pointer[time.Time]
	// minLatency is a time.Duration, and zero before the first answer.
	minLatency atomic.Int64
	lastRead   atomic.Pointer[completedRead]
}

type completedRead struct {
	startedAt, endedAt time.Time
}

// getReadLatency returns that of the last read, or zero after readLatencyLifetime.
func (history *answerHistory) getReadLatency() time.Duration {
	read := history.lastRead.Load()
	if read == nil || time.Since(read.endedAt) > readLatencyLifetime {
		return 0
	}
	return read.endedAt.Sub(read.startedAt)
}

func (history *answerHistory) recordAnswer(startedAt time.Time) {
	now := time.Now()
	history.lastTime.Store(&now)
	if latency, known := int64(now.Sub(startedAt)), history.minLatency.Load(); known == 0 || latency < known {
		history.minLatency.Store(latency)
	}
}

func (history *answerHistory) hasAnswerSince(start time.Time) bool {
	last := history.lastTime.Load()
	return last != nil && last.After(start)
}

func (history *answerHistory) getReadTimeout() time.Duration {
	return readTimeoutMargin + 2*time.Duration(history.minLatency.Load())
}

// CallRead is Call for a read that a follower can answer. It does not wait for the election after a leader
// has stopped, and once one call has noticed that, the later ones wait for nothing.
func CallRead[R any](ctx context.Context, router *Router, group ids.GroupID,
	call func(ctx context.Context, connection grpc.ClientConnInterface) (R, error),
) (R, error) {
	var selected *route
	selectRoute := func() (_ *route, err error) {
		selected, err = router.selectReadRoute(group)
		return selected, err
	}
	return callWithRetry(ctx, router, func(ctx context.Context, connection grpc.ClientConnInterface) (R, error) {
		if selected.isFollower {
			ctx = router.markFollowerRead(ctx)
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		target := selected.endpoint
		watchdog := time.AfterFunc(target.answers.getReadTimeout(), func() {
			router.waitForOtherReadRoute(ctx, group, target)
			cancel()
		})
		defer watchdog.Stop()
		startedAt := time.Now()
		result, err := call(ctx, connection)
		if err == nil {
			target.answers.lastRead.Store(&completedRead{startedAt, time.Now()})
		}
		return result, err
	}, selectRoute)
}

// markFollowerRead also requests a poll, because no refusal will reveal the next leader.
func (router *Router) markFollowerRead(ctx context.Context) context.Context {
	router.requestRefresh()
	return metadata.AppendToOutgoingContext(ctx, FollowerReadHeader, "1")
}

// waitForOtherReadRoute returns when ctx ends, or target has stopped answering and the reads of group go elsewhere.
func (router *Router) waitForOtherReadRoute(ctx context.Context, group ids.GroupID, target *endpoint) {
	var delay time.Duration
	for age := target.answers.getReadTimeout(); ; age += delay {
		delay = age
		if !target.answers.hasAnswerSince(time.Now().Add(-target.answers.getReadTimeout())) {
			delay /= readCheckDivisor
			router.requestRefresh()
			router.mutex.RLock()
			hasMoved := router.findReader(group) != target
			router.mutex.RUnlock()
			if hasMoved {
				return
			}
		}
		if poll.SleepFor(ctx, delay) != nil {
			return
		}
	}
}

// selectReadRoute requires mutex. A follower's route ends with that of the leader.
func (router *Router) selectReadRoute(group ids.GroupID) (*route, error) {
	leader, err := router.selectLeaderRoute(group)
	if err != nil {
		return nil, err
	}
	if reader := router.findReader(group); reader != leader.endpoint {
		return &route{endpoint: reader, ctx: leader.ctx, isFollower: true}, nil
	}
	return leader, nil
}

// findReader requires mutex. It returns the endpoint for the reads of group, or nil if the group has no route.
func (router *Router) findReader(group ids.GroupID) *endpoint {
	if int(group) >= len(router.leaders) || router.leaders[group] == nil {
		return nil
	}
	leader := router.leaders[group].endpoint
	stoppedSince, hasStopped := leader.checkStopped()
	if !hasStopped {
		return leader
	}
	reader := leader
	for _, candidate := range router.endpoints {
		if candidate.mayReplaceReader(group, stoppedSince) && (reader == leader || candidate.isPreferredTo(reader)) {
			reader = candidate
		}
	}
	return reader
}

// checkStopped reports whether target has an unanswered poll, and has since then answered nothing for its timeout.
func (target *endpoint) checkStopped() (stoppedSince time.Time, hasStopped bool) {
	polledAt := target.unansweredSince.Load()
	if polledAt == nil {
		return time.Time{}, false
	}
	stoppedSince = *polledAt
	if last := target.answers.lastTime.Load(); last != nil && last.After(stoppedSince) {
		stoppedSince = *last
	}
	return stoppedSince, time.Since(stoppedSince) >= target.answers.getReadTimeout()
}

// mayReplaceReader requires the router's mutex. A follower must have been much faster than the leader of group, so
// that neither a slow link of the caller nor an overload of all coordinators moves a read.
func (target *endpoint) mayReplaceReader(group ids.GroupID, leaderStoppedSince time.Time) bool {
	return target.canServeFollowerRead(group) && target.answers.hasAnswerSince(leaderStoppedSince) &&
		time.Since(leaderStoppedSince) >= 2*max(target.pollLatency, target.answers.getReadLatency())
}

// canServeFollowerRead requires the router's mutex.
func (target *endpoint) canServeFollowerRead(group ids.GroupID) bool {
	if int(group) >= len(target.groups) || !target.groups[group].GetAcceptsFollowerReads() {
		return false
	}
	_, hasStopped := target.checkStopped()
	return !hasStopped
}
