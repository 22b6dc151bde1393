package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// attemptTimeoutFactor times the timeout of the pause bounds an attempt, in case a leader is frozen.
	attemptTimeoutFactor = 5
	// callsPerCoordinator dumps can be read from one coordinator at once. Each takes about a core there.
	callsPerCoordinator = 4
	// holdCallTimeout is holdTimeout plus a round trip between zones, and some slack.
	holdCallTimeout = 3 * holdTimeout
)

// ClusterSnapshot is the state that all groups had at one instant. Their replicas hold it until Close. It is safe
// for concurrent use.
//
// Each leader opens a view of its groups in the step pause, and proves with a linearizable read in the step
// resume that they have committed no command since. Every pause is answered before any resume is sent, so all
// views were current at the instant between the two. Delaying the proposals only lets that proof succeed.
//
// A follower's view is opened between the two steps, at the leader's index or later, so it has the same commands.
type ClusterSnapshot struct {
	// holders is indexed by group. The call of its leader is first.
	holders [][]*snapshotCall
	cancel  context.CancelCauseFunc
}

// snapshotCall is one SnapshotGroups call.
type snapshotCall struct {
	connection grpc.ClientConnInterface
	groups     []uint32
	stream     pb.CoordinatorAdmin_SnapshotGroupsClient
	// positions and states are the answer to the last step.
	positions []*pb.ViewPosition
	states    []*pb.AppliedState

	// mutex is held during a dump, and guards dumpError, after which the stream is unusable.
	mutex     sync.Mutex
	dumpError error
}

type snapshotCallKey struct {
	connection grpc.ClientConnInterface
	index      int
}

// OpenClusterSnapshot takes a snapshot that lasts until ctx ends. leaders is indexed by group, and has
// connections with the admin role. The replicas on coordinators also hold it, for the case that a leader
// fails. The caller may retry after rpcerror.ErrUnavailable.
func OpenClusterSnapshot(ctx context.Context, leaders, coordinators []grpc.ClientConnInterface) (*ClusterSnapshot, error) {
	for pauseTimeout := minPauseTimeout; ; pauseTimeout = poll.DoubleDelay(pauseTimeout, minPauseTimeout, maxPauseTimeout) {
		snapshot, err := attemptClusterSnapshot(ctx, leaders, coordinators, pauseTimeout)
		if !errors.Is(err, errPauseExpired) || pauseTimeout >= maxPauseTimeout {
			return snapshot, err
		}
	}
}

func attemptClusterSnapshot(
	ctx context.Context, leaders, coordinators []grpc.ClientConnInterface, pauseTimeout time.Duration,
) (*ClusterSnapshot, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	snapshot := &ClusterSnapshot{cancel: cancel}
	calls := map[snapshotCallKey]*snapshotCall{}
	groupCounts := map[grpc.ClientConnInterface]int{}
	for group, connection := range leaders {
		key := snapshotCallKey{connection, groupCounts[connection] % callsPerCoordinator}
		groupCounts[connection]++
		if calls[key] == nil {
			calls[key] = &snapshotCall{connection: connection}
		}
		calls[key].groups = append(calls[key].groups, uint32(group))
		snapshot.holders = append(snapshot.holders, []*snapshotCall{calls[key]})
	}
	attemptTimeout := attemptTimeoutFactor * pauseTimeout
	timeout := time.AfterFunc(attemptTimeout, func() {
		cancel(fmt.Errorf("a leader did not answer within %s: %w", attemptTimeout, rpcerror.ErrUnavailable))
	})
	defer timeout.Stop()
	runOnLeaders := func(runStep func(*snapshotCall) error) error {
		var steps errgroup.Group
		for _, call := range calls {
			steps.Go(func() error {
				err := runStep(call)
				if err != nil {
					cancel(rpcerror.FromStatus(err)) // This ends the pause of the other leaders.
				}
				return err
			})
		}
		if steps.Wait() != nil {
			return context.Cause(ctx)
		}
		return nil
	}
	if err := runOnLeaders(func(call *snapshotCall) error { return call.selectGroups(ctx) }); err != nil {
		return nil, err
	}
	pause := &pb.SnapshotStep{Step: &pb.SnapshotStep_Pause_{Pause: &pb.SnapshotStep_Pause{TimeoutNanos: int64(pauseTimeout)}}}
	if err := runOnLeaders(func(call *snapshotCall) error { return call.runStep(pause) }); err != nil {
		return nil, err
	}
	snapshot.addFollowers(ctx, calls, coordinators)
	resume := &pb.SnapshotStep{Step: &pb.SnapshotStep_Resume_{}}
	if err := runOnLeaders(func(call *snapshotCall) error { return call.runStep(resume) }); err != nil {
		return nil, err
	}
	return snapshot, nil
}

// addFollowers omits the coordinators that fail, or do not answer within holdCallTimeout.
func (snapshot *ClusterSnapshot) addFollowers(
	ctx context.Context, leaderCalls map[snapshotCallKey]*snapshotCall, coordinators []grpc.ClientConnInterface,
) {
	var followerCalls []*snapshotCall
	var steps sync.WaitGroup
	for _, connection := range coordinators {
		hold := &pb.SnapshotStep_Hold{}
		for _, leaderCall := range leaderCalls {
			if leaderCall.connection != connection {
				hold.Positions = append(hold.Positions, leaderCall.positions...)
			}
		}
		call := &snapshotCall{connection: connection}
		followerCalls = append(followerCalls, call)
		steps.Go(func() { call.holdViews(ctx, hold) })
	}
	steps.Wait()
	for _, call := range followerCalls {
		for _, position := range call.positions {
			if int(position.Group) < len(snapshot.holders) {
				snapshot.holders[position.Group] = append(snapshot.holders[position.Group], call)
			}
		}
	}
}

// holdViews leaves positions empty after a failure.
func (call *snapshotCall) holdViews(ctx context.Context, hold *pb.SnapshotStep_Hold) {
	ctx, cancel := context.WithCancel(ctx) //nolint:gosec // The stream lasts until the parent ends.
	timeout := time.AfterFunc(holdCallTimeout, cancel)
	defer timeout.Stop()
	var err error
	if call.stream, err = pb.NewCoordinatorAdminClient(call.connection).SnapshotGroups(ctx); err == nil {
		_ = call.runStep(&pb.SnapshotStep{Step: &pb.SnapshotStep_Hold_{Hold: hold}}) // The leaders suffice.
	}
}

func (call *snapshotCall) selectGroups(ctx context.Context) (err error) {
	call.stream, err = pb.NewCoordinatorAdminClient(call.connection).SnapshotGroups(ctx)
	if err != nil {
		return err
	}
	step := &pb.SnapshotStep_Select_{Select: &pb.SnapshotStep_Select{Groups: call.groups}}
	return call.runStep(&pb.SnapshotStep{Step: step})
}

func (call *snapshotCall) runStep(step *pb.SnapshotStep) error {
	_ = call.stream.Send(step) // Recv returns the cause of a failure.
	answer, err := call.stream.Recv()
	call.positions = answer.GetPositions()
	call.states = answer.GetStates()
	return err
}

// GetState returns the header of the dump of group, or nil if its leader runs release v0.3.0.
func (snapshot *ClusterSnapshot) GetState(group ids.GroupID) *pb.AppliedState {
	leaderCall := snapshot.holders[group][0]
	for index, state := range leaderCall.states {
		if index < len(leaderCall.positions) && leaderCall.positions[index].Group == uint32(group) {
			return state
		}
	}
	return nil
}

// DumpDestination is a file, or its equivalent.
type DumpDestination interface {
	io.WriteSeeker
	Truncate(size int64) error
}

// DownloadDump replaces the content of destination with the verified dump of group. If a coordinator fails,
// it repeats the dump with another replica. It returns the leader's error if all fail.
func (snapshot *ClusterSnapshot) DownloadDump(group ids.GroupID, destination DumpDestination) (DumpInfo, error) {
	var leaderError error
	for _, call := range snapshot.holders[group] {
		_, err := destination.Seek(0, io.SeekStart)
		if err = errors.Join(err, destination.Truncate(0)); err != nil {
			return DumpInfo{}, err
		}
		info, err := call.downloadDump(group, destination)
		if err == nil {
			return info, nil
		}
		leaderError = cmp.Or(leaderError, err)
	}
	return DumpInfo{}, leaderError
}

func (call *snapshotCall) downloadDump(group ids.GroupID, destination io.Writer) (info DumpInfo, err error) {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	if call.dumpError == nil {
		step := &pb.SnapshotStep_DumpGroup{DumpGroup: uint32(group)}
		_ = call.stream.Send(&pb.SnapshotStep{Step: step}) // Recv returns the cause of a failure.
		info, call.dumpError = ReadDump(&dumpStream{stream: call.stream, destination: destination}, nil)
	}
	return info, call.dumpError
}

// Close releases the views.
func (snapshot *ClusterSnapshot) Close() { snapshot.cancel(nil) }
