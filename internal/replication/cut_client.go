package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// clockDriftDivisor allows two monotonic clocks to differ in rate by 0.1%, twice the limit of NTP's correction.
	clockDriftDivisor = 1000
	// clockSampleCount readings are taken, and the one with the shortest round trip is used.
	clockSampleCount = 3
	// cutLeadDivisor is the part of a call's timeout that is left for a request of MarkCut to arrive.
	cutLeadDivisor = 16
	// cutTimeoutFactor covers the steps of a cut and its repetition, with coordinators that lack CPU time.
	cutTimeoutFactor = 8
	// slowConfirmationFactor round trips cover the commit and the read that confirm a mark, on coordinators that slow.
	slowConfirmationFactor = 6
	// leadershipCheckInterval is the delay until a call ends after its coordinator has lost its last group.
	leadershipCheckInterval = 100 * time.Millisecond

	// A coordinator's proposals are delayed by a fraction of its window, which each inexact mark raises by
	// delayIncrease. An exact one lowers it by the coordinator's share of delayDecrease, so that about one cut
	// in 17 is inexact at any cluster size. It starts at minDelayFraction, so that rare failures cause no delay.
	minDelayFraction = -0.5
	delayIncrease    = 0.25
	delayDecrease    = 1.0 / 64
)

// Cutter takes cuts of a running cluster. It is safe for concurrent use.
//
// A cut is a position in each group's log, as of one instant T on the Cutter's monotonic clock. A round trip
// bounds each coordinator's clock at T to a window. A leader marks the end of its log at the start of the window, so
// all entries in the cut were proposed before T. The mark is exact if no later command was committed by the end of
// the window, by the leader or for a follower's read, so nobody saw or acknowledged one before T. Hence no command in an exact cut can have begun after one
// outside it became visible.
//
// Marks are exact without any waiting if commits take longer than the window. Otherwise the leader delays the
// proposals at the start of the window by the difference. An inexact cut is repeated with a delay that covers the whole
// window. A coordinator's Cutter serves the backup, whose distance would widen the windows. See journal/continuous-backup.md.
type Cutter struct {
	groupCount int
	// leadsAnyGroup is nil on the backup's host, from which MarkCutRequest.DelaysUntilConfirmed would stop most writes.
	leadsAnyGroup func(name string) bool

	mutex sync.Mutex
	// delayFractions is keyed by coordinator name, and is relative to minDelayFraction.
	delayFractions map[string]float64
}

// NewCutter returns a Cutter for a cluster of groupCount groups.
func NewCutter(groupCount int) *Cutter {
	return &Cutter{groupCount: groupCount, delayFractions: map[string]float64{}}
}

func (cutter *Cutter) isOnCoordinator() bool { return cutter.leadsAnyGroup != nil }

// runUntilDeadline cancels step at deadline, or once the coordinator name leads no group after that. A frozen one loses
// its groups within an election, whereas no cut is complete without a slow one that keeps them. leadsAnyGroup may be nil.
func runUntilDeadline(
	ctx context.Context, leadsAnyGroup func(name string) bool, name string, deadline time.Time, step func(context.Context) error,
) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watcher.Go(func() {
		for delay := time.Until(deadline); poll.SleepFor(ctx, delay) == nil; delay = leadershipCheckInterval {
			if leadsAnyGroup == nil || !leadsAnyGroup(name) {
				cancel(context.DeadlineExceeded)
			}
		}
	})
	if err := step(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// Cut is the result of Cutter.TakeCut.
type Cut struct {
	// WallTime is the instant T by the majority of the coordinators, or below feature.Version5 by the local clock.
	WallTime time.Time
	// Marks and Leaders are indexed by group. A group without a confirmed leader has zero values. Every mark is
	// committed, exact or not.
	Marks   []*pb.CutMark
	Leaders []string
	// Responders names the coordinators that answered.
	Responders []string
	// callError is the failure of the first other one, or nil.
	callError error
}

// CheckConsistent returns nil if all groups have exact marks.
func (cut Cut) CheckConsistent() error {
	if group := slices.Index(cut.Marks, nil); group >= 0 {
		if cut.callError != nil {
			return fmt.Errorf("group %s has no confirmed leader, and a call has failed: %w", ids.GroupID(group), cut.callError)
		}
		return fmt.Errorf("group %s has no confirmed leader", ids.GroupID(group))
	}
	for group, mark := range cut.Marks {
		if controlID := cut.Marks[ids.ControlGroup].State.ClusterId; mark.State.ClusterId != controlID {
			return fmt.Errorf("group %s is of cluster %x, expected %x", ids.GroupID(group), mark.State.ClusterId, controlID)
		}
		if !mark.IsExact {
			return fmt.Errorf("group %s committed a command within the uncertainty of its leader's clock", ids.GroupID(group))
		}
	}
	return nil
}

// clockSample is a reading that a coordinator took between sentAt and receivedAt.
type clockSample struct {
	reading            *pb.ClockReading
	sentAt, receivedAt time.Time
}

func sampleClock(ctx context.Context, client pb.CutPeerClient, request *pb.PrepareCutRequest) (sample clockSample, err error) {
	sample.sentAt = time.Now()
	sample.reading, err = client.PrepareCut(ctx, request)
	sample.receivedAt = time.Now()
	return sample, err
}

func (sample clockSample) getRoundTrip() time.Duration { return sample.receivedAt.Sub(sample.sentAt) }

// boundClock returns the values that the coordinator's clock may have at instant, which follows the sample.
func (sample clockSample) boundClock(instant time.Time) elapsedInterval {
	elapsed := time.Duration(sample.reading.ElapsedNanos)
	drift := instant.Sub(sample.sentAt) / clockDriftDivisor
	return elapsedInterval{elapsed + instant.Sub(sample.receivedAt) - drift, elapsed + instant.Sub(sample.sentAt) + drift}
}

// cutCall is the part of one coordinator in a cut.
type cutCall struct {
	client pb.CutPeerClient
	sample clockSample
	// longestRoundTrip is that of any sample.
	longestRoundTrip time.Duration
	response         *pb.MarkCutResponse
	err              error
}

func (call *cutCall) prepare(ctx context.Context) error {
	for index := range clockSampleCount {
		sample, err := sampleClock(ctx, call.client, &pb.PrepareCutRequest{PrecedesMark: true})
		if status.Code(err) == codes.Unimplemented {
			return errors.New("its release has no continuous backup: upgrade it")
		} else if err != nil {
			return err
		}
		if index == 0 || sample.getRoundTrip() < call.sample.getRoundTrip() {
			call.sample = sample
		}
		call.longestRoundTrip = max(call.longestRoundTrip, sample.getRoundTrip())
		if call.isSlow() { // Further readings would only postpone the cut.
			break
		}
	}
	return nil
}

// isSlow reports whether the window may exceed the longest usual proposal delay.
func (call *cutCall) isSlow() bool {
	return call.err == nil && call.longestRoundTrip > maxProposalDelay
}

func (call *cutCall) mark(ctx context.Context, instant time.Time, delayFraction float64, delaysUntilConfirmed bool, timeout time.Duration) error {
	window := call.sample.boundClock(instant)
	var response *pb.MarkCutResponse
	steps, ctx := errgroup.WithContext(ctx)
	steps.Go(func() (err error) {
		response, err = call.client.MarkCut(ctx, &pb.MarkCutRequest{
			ClockId:      call.sample.reading.ClockId,
			StartNanos:   int64(window.start),
			EndNanos:     int64(window.end),
			DelayNanos:   int64(float64(window.end-window.start) * delayFraction),
			TimeoutNanos: int64(timeout),

			DelaysUntilConfirmed: delaysUntilConfirmed,
		})
		return err
	})
	steps.Go(func() error { return call.checkClock(ctx, instant) })
	if err := steps.Wait(); err != nil {
		return err
	}
	call.response = response
	return nil
}

// checkClock takes a reading after instant. The window has then begun, so no later stop of the clock can postpone its start.
func (call *cutCall) checkClock(ctx context.Context, instant time.Time) error {
	if err := poll.SleepFor(ctx, time.Until(instant)); err != nil {
		return err
	}
	// A clock that stood still, as in a suspended machine, has moved the window.
	later, err := sampleClock(ctx, call.client, &pb.PrepareCutRequest{})
	if err != nil {
		return err
	}
	expected := elapsedInterval{call.sample.boundClock(later.sentAt).start, call.sample.boundClock(later.receivedAt).end}
	if actual := time.Duration(later.reading.ElapsedNanos); actual < expected.start || actual > expected.end {
		return fmt.Errorf("its monotonic clock shows %s, expected %s to %s", actual, expected.start, expected.end)
	}
	return nil
}

// runCalls runs step concurrently for the calls that have not failed.
func runCalls(calls map[string]*cutCall, step func(name string, call *cutCall) error) {
	var steps sync.WaitGroup
	for name, call := range calls {
		if call.err == nil {
			steps.Go(func() { call.err = step(name, call) })
		}
	}
	steps.Wait()
}

// TakeCut asks the coordinator cutterNames[0] for a cut. Below feature.Version5 it takes the cut itself. coordinators is
// keyed by name, and has connections with the admin role. It returns within cutTimeoutFactor times timeout.
func (cutter *Cutter) TakeCut(
	ctx context.Context, coordinators map[string]grpc.ClientConnInterface, cutterNames []string, timeout time.Duration,
) Cut {
	ctx, cancel := context.WithTimeout(ctx, cutTimeoutFactor*timeout)
	defer cancel()
	cut := Cut{Marks: make([]*pb.CutMark, cutter.groupCount), Leaders: make([]string, cutter.groupCount)}
	response, err := requestCut(ctx, coordinators, cutterNames, timeout)
	if status.Code(err) == codes.Unimplemented {
		clients := map[string]pb.CutPeerClient{}
		for name, connection := range coordinators {
			clients[name] = pb.NewCoordinatorAdminClient(connection)
		}
		response = cutter.collectMarks(ctx, clients, timeout, func(instant time.Time) time.Time { return instant })
	} else if err != nil {
		cut.callError = err
		return cut
	}
	cut.WallTime = time.Unix(0, response.WallTime)
	cut.Responders = slices.Sorted(maps.Keys(response.Marks))
	if response.CallError != "" {
		cut.callError = errors.New(response.CallError)
	}
	for _, name := range cut.Responders {
		for _, mark := range response.Marks[name].GetMarks() {
			if int(mark.Group) < cutter.groupCount && mark.State != nil && coordinators[name] != nil {
				cut.Marks[mark.Group] = mark
				cut.Leaders[mark.Group] = name
			}
		}
	}
	return cut
}

// requestCut returns the first result. After each timeout without one it also asks another of cutterNames that has answered
// a probe, so any number of frozen coordinators costs one timeout, and a slow one loses no progress.
func requestCut(
	ctx context.Context, coordinators map[string]grpc.ClientConnInterface, cutterNames []string, timeout time.Duration,
) (*pb.TakeCutResponse, error) {
	if len(cutterNames) == 0 {
		return nil, errors.New("no coordinator is reachable")
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type callResult struct {
		response *pb.TakeCutResponse
		err      error
	}
	results := make(chan callResult, len(cutterNames))
	request := &pb.TakeCutRequest{Coordinators: slices.Sorted(maps.Keys(coordinators)), TimeoutNanos: int64(timeout)}
	responsiveNames := make(chan string, len(cutterNames))
	responsiveNames <- cutterNames[0]
	unprobedNames := cutterNames[1:]
	for {
		calls.Go(func() {
			select {
			case <-ctx.Done():
			case name := <-responsiveNames:
				response, err := pb.NewCoordinatorAdminClient(coordinators[name]).TakeCut(ctx, request)
				if err != nil {
					err = fmt.Errorf("coordinator %s: %w", name, err)
				}
				results <- callResult{response, err}
			}
		})
		select {
		case result := <-results:
			return result.response, result.err
		case <-ctx.Done():
			return nil, fmt.Errorf("coordinator %s: %w", cutterNames[0], ctx.Err())
		case <-time.After(timeout):
		}
		for _, name := range unprobedNames {
			calls.Go(func() {
				if _, err := pb.NewCoordinatorAdminClient(coordinators[name]).PrepareCut(ctx, &pb.PrepareCutRequest{}); err == nil {
					responsiveNames <- name
				}
			})
		}
		unprobedNames = nil
	}
}

// collectMarks delays the proposals until the marks are confirmed only if the usual delay has failed, or is certain to.
func (cutter *Cutter) collectMarks(
	ctx context.Context, clients map[string]pb.CutPeerClient, timeout time.Duration, getWallTime func(time.Time) time.Time,
) *pb.TakeCutResponse {
	calls := map[string]*cutCall{}
	for name, client := range clients {
		calls[name] = &cutCall{client: client}
	}
	runCalls(calls, func(name string, call *cutCall) error {
		return runUntilDeadline(ctx, cutter.leadsAnyGroup, name, time.Now().Add(timeout), call.prepare)
	})
	if cutter.isOnCoordinator() && slices.ContainsFunc(slices.Collect(maps.Values(calls)), (*cutCall).isSlow) {
		return cutter.markGroups(ctx, calls, true, timeout, getWallTime)
	}
	response := cutter.markGroups(ctx, calls, false, timeout, getWallTime)
	var marks []*pb.CutMark
	for name, answer := range response.Marks {
		cutter.adaptDelay(name, answer.Marks, len(calls))
		marks = append(marks, answer.Marks...)
	}
	if cutter.isOnCoordinator() && len(marks) >= cutter.groupCount && slices.ContainsFunc(marks, isInexact) {
		return cutter.markGroups(ctx, calls, true, timeout, getWallTime)
	}
	return response
}

func isInexact(mark *pb.CutMark) bool { return !mark.IsExact }

func (cutter *Cutter) markGroups(
	ctx context.Context, calls map[string]*cutCall, delaysUntilConfirmed bool, timeout time.Duration, getWallTime func(time.Time) time.Time,
) *pb.TakeCutResponse {
	var longestRoundTrip time.Duration
	for _, call := range calls {
		if call.err == nil {
			longestRoundTrip = max(longestRoundTrip, call.longestRoundTrip)
		}
	}
	// A window starts up to one round trip before the instant, and its request takes up to another.
	instant := time.Now().Add(2*longestRoundTrip + timeout/cutLeadDivisor)
	confirmationTimeout := max(timeout, slowConfirmationFactor*longestRoundTrip)
	response := &pb.TakeCutResponse{WallTime: getWallTime(instant).UnixNano(), Marks: map[string]*pb.MarkCutResponse{}}
	runCalls(calls, func(name string, call *cutCall) error {
		// The coordinator has just answered, so it is more likely slow than frozen. It needs a call and a round of each group.
		return runUntilDeadline(ctx, cutter.leadsAnyGroup, name, instant.Add(confirmationTimeout+timeout), func(ctx context.Context) error {
			return call.mark(ctx, instant, cutter.getDelayFraction(name), delaysUntilConfirmed, confirmationTimeout)
		})
	})
	for _, name := range slices.Sorted(maps.Keys(calls)) {
		if call := calls[name]; call.err == nil {
			response.Marks[name] = call.response
		} else if response.CallError == "" {
			response.CallError = fmt.Sprintf("coordinator %s: %v", name, call.err)
		}
	}
	return response
}

func (cutter *Cutter) getDelayFraction(name string) float64 {
	cutter.mutex.Lock()
	defer cutter.mutex.Unlock()
	return max(minDelayFraction+cutter.delayFractions[name], 0)
}

func (cutter *Cutter) adaptDelay(name string, marks []*pb.CutMark, coordinatorCount int) {
	adjustment := -delayDecrease / float64(coordinatorCount)
	if slices.ContainsFunc(marks, isInexact) {
		adjustment = delayIncrease
	}
	cutter.mutex.Lock()
	defer cutter.mutex.Unlock()
	cutter.delayFractions[name] = min(max(cutter.delayFractions[name]+adjustment, 0), 1-minDelayFraction)
}
