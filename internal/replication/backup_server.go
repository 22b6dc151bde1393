package replication

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/internal/replication/transport"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// The timeout of a pause bounds the delay of writes if the caller of SnapshotGroups stalls. The usual
	// pause is one commit and one round trip to the caller, which raises the timeout only after it has expired.
	minPauseTimeout = 2 * time.Second
	maxPauseTimeout = 8 * time.Second
	// holdTimeout bounds the time for which a lagging follower prolongs a pause.
	holdTimeout      = 100 * time.Millisecond
	holdPollInterval = 2 * time.Millisecond
	// proposalPermitCount is the size of hostedGroup.proposalPermits. A pause takes all of them.
	proposalPermitCount = math.MaxInt32
)

var errPauseExpired = rpcerror.Define(
	codes.Aborted, "PAUSE_EXPIRED", "commits or the link to the caller are too slow for the pause of a snapshot",
)

// snapshotSession is one call of SnapshotGroups. ClusterSnapshot has the safety argument.
type snapshotSession struct {
	host   *Host
	stream pb.CoordinatorAdmin_SnapshotGroupsServer
	groups map[uint32]*groupSnapshot
}

type groupSnapshot struct {
	group *hostedGroup
	// view has at least the first changeCount changes of group.
	view        *storage.View
	changeCount uint64
}

func (s adminServer) SnapshotGroups(stream pb.CoordinatorAdmin_SnapshotGroupsServer) error {
	s.host.changes.renewSubscription() // An interrupted backup resumes from them.
	return s.host.useStorage(func() error {
		session := snapshotSession{host: s.host, stream: stream, groups: map[uint32]*groupSnapshot{}}
		defer session.closeViews()
		if err := session.takeSnapshot(); err != nil {
			return err
		}
		for { // The caller cancels the stream after its last dump.
			if err := session.sendDump(); err != nil {
				return err
			}
		}
	})
}

func (s *snapshotSession) takeSnapshot() error {
	request, err := s.stream.Recv()
	if err != nil {
		return err
	}
	switch step := request.GetStep().(type) {
	case *pb.SnapshotStep_Hold_:
		return s.holdViews(step.Hold.GetPositions())
	case *pb.SnapshotStep_Select_:
		if err := s.selectGroups(step.Select.GetGroups()); err != nil {
			return err
		}
		return s.openViews()
	default:
		return fmt.Errorf("%w: first step is %T, expected select or hold", rpcerror.ErrInvalidArgument, step)
	}
}

func receiveStep[Step any](stream pb.CoordinatorAdmin_SnapshotGroupsServer) (Step, error) {
	request, err := stream.Recv()
	step, isExpected := request.GetStep().(Step)
	if err == nil && !isExpected {
		err = fmt.Errorf("%w: step is %T, expected %T", rpcerror.ErrInvalidArgument, request.GetStep(), step)
	}
	return step, err
}

// executeStep calls visit for all groups concurrently, and then answers the step.
func (s *snapshotSession) executeStep(ctx context.Context, visit func(*groupSnapshot, context.Context) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	for _, snapshot := range s.groups {
		visits.Go(func() error {
			if err := visit(snapshot, ctx); err != nil {
				return fmt.Errorf("snapshot group %s: %s: %w", snapshot.group.id, err.Error(), rpcerror.ErrUnavailable)
			}
			return nil
		})
	}
	if err := visits.Wait(); err != nil {
		return err
	}
	answer := &pb.DumpChunk{}
	for id, snapshot := range s.groups {
		if snapshot.view != nil {
			answer.Positions = append(answer.Positions, NewViewPosition(id, snapshot.view.Record.State))
			answer.States = append(answer.States, snapshot.view.Record.State)
		}
	}
	return s.stream.Send(answer)
}

// NewViewPosition returns the position of the last entry in state.
func NewViewPosition(group uint32, state *pb.AppliedState) *pb.ViewPosition {
	return &pb.ViewPosition{
		Group: group, ClusterId: state.GetClusterId(), RecoveryEpoch: state.GetConfiguration().GetEpoch(), Index: state.GetIndex(),
	}
}

func (s *snapshotSession) addGroup(id uint32) error {
	if int(id) >= len(s.host.groups) {
		return fmt.Errorf("%w: group is %d, expected less than %d", rpcerror.ErrInvalidArgument, id, len(s.host.groups))
	}
	s.groups[id] = &groupSnapshot{group: s.host.groups[id]}
	return nil
}

// holdViews omits the groups of which this coordinator has no replica, or one that lags for holdTimeout.
func (s *snapshotSession) holdViews(positions []*pb.ViewPosition) error {
	expectedPositions := map[*hostedGroup]*pb.ViewPosition{}
	for _, position := range positions {
		if err := s.addGroup(position.Group); err != nil {
			return err
		}
		expectedPositions[s.host.groups[position.Group]] = position
	}
	ctx, cancel := context.WithTimeout(s.stream.Context(), holdTimeout)
	defer cancel()
	return s.executeStep(ctx, func(snapshot *groupSnapshot, ctx context.Context) error {
		expected := expectedPositions[snapshot.group]
		for {
			view := snapshot.group.store.OpenView()
			actual := NewViewPosition(expected.Group, view.Record.State)
			isSameHistory := IsSameHistory(expected, view.Record.State)
			if view.Record.State != nil && isSameHistory && actual.Index >= expected.Index {
				snapshot.view = view
				return nil
			}
			_ = view.Close() // Closing a view cannot fail.
			if !isSameHistory || poll.SleepFor(ctx, holdPollInterval) != nil {
				return nil //nolint:nilerr // The answer omits the group.
			}
		}
	})
}

// selectGroups confirms the leaderships, so that no coordinator pauses for a snapshot that must fail.
func (s *snapshotSession) selectGroups(groups []uint32) error {
	for _, id := range groups {
		if err := s.addGroup(id); err != nil {
			return err
		}
	}
	return s.executeStep(s.stream.Context(), func(snapshot *groupSnapshot, ctx context.Context) error {
		return ConfirmLeadership(ctx, snapshot.group)
	})
}

// openViews executes the steps pause and resume. The pause ends when it returns.
func (s *snapshotSession) openViews() error {
	step, err := receiveStep[*pb.SnapshotStep_Pause_](s.stream)
	if err != nil {
		return err
	}
	timeout := min(max(time.Duration(step.Pause.GetTimeoutNanos()), minPauseTimeout), maxPauseTimeout)
	pauseContext, endPause := context.WithTimeout(s.stream.Context(), timeout)
	defer endPause()
	err = s.executePause(pauseContext)
	if err != nil && errors.Is(pauseContext.Err(), context.DeadlineExceeded) {
		return rpcerror.ToStatus(fmt.Errorf("%w, whose timeout is %s: %s", errPauseExpired, timeout, err.Error()))
	}
	return err
}

func (s *snapshotSession) executePause(pauseContext context.Context) error {
	err := s.executeStep(pauseContext, func(snapshot *groupSnapshot, ctx context.Context) (err error) {
		permits := snapshot.group.proposalPermits
		if err := permits.Acquire(ctx, proposalPermitCount); err != nil {
			return err
		}
		context.AfterFunc(pauseContext, func() { permits.Release(proposalPermitCount) })
		snapshot.changeCount = snapshot.group.changeCount.Load()
		snapshot.view, err = snapshot.group.openView(ctx)
		return err
	})
	if err != nil {
		return err
	}
	if _, err := receiveStep[*pb.SnapshotStep_Resume_](s.stream); err != nil {
		return err
	}
	return s.executeStep(s.stream.Context(), (*groupSnapshot).checkUnchanged)
}

// checkUnchanged returns nil if the view has every command that was committed before the call.
func (snapshot *groupSnapshot) checkUnchanged(ctx context.Context) error {
	if err := ConfirmLeadership(ctx, snapshot.group); err != nil {
		return err
	}
	if snapshot.group.changeCount.Load() != snapshot.changeCount {
		return errors.New("it has changed since its view was opened")
	}
	return nil
}

func (s *snapshotSession) sendDump() error {
	step, err := receiveStep[*pb.SnapshotStep_DumpGroup](s.stream)
	if err != nil {
		return err
	}
	snapshot := s.groups[step.DumpGroup]
	if snapshot == nil || snapshot.view == nil {
		return fmt.Errorf("%w: group %d has no view", rpcerror.ErrInvalidArgument, step.DumpGroup)
	}
	return snapshot.group.writeView(snapshot.view, transport.ChunkWriter(func(data []byte) error {
		return s.stream.Send(&pb.DumpChunk{Data: data})
	}))
}

func (s *snapshotSession) closeViews() {
	for _, snapshot := range s.groups {
		if snapshot.view != nil {
			_ = snapshot.view.Close() // Closing a view cannot fail.
		}
	}
}
