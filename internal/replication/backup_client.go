package replication

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// attemptTimeoutFactor times the timeout of the pause bounds an attempt, in case a leader is frozen.
const attemptTimeoutFactor = 5

// ClusterSnapshot is the state that all groups had at one instant. Their leaders hold it until Close.
//
// Each leader opens a view of its groups in the step pause, and proves with a linearizable read in the step
// resume that they have committed no command since. Every pause is answered before any resume is sent, so all
// views were current at the instant between the two. Delaying the proposals only lets that proof succeed.
type ClusterSnapshot struct {
	// streams is indexed by group.
	streams []pb.CoordinatorAdmin_SnapshotGroupsClient
	cancel  context.CancelCauseFunc
}

// snapshotCall is the SnapshotGroups call of one leader.
type snapshotCall struct {
	connection grpc.ClientConnInterface
	groups     []uint32
	stream     pb.CoordinatorAdmin_SnapshotGroupsClient
}

// OpenClusterSnapshot takes a snapshot that lasts until ctx ends. leaders is indexed by group, and has
// connections with the admin role. The caller may retry after rpcerror.ErrUnavailable.
func OpenClusterSnapshot(ctx context.Context, leaders []grpc.ClientConnInterface) (*ClusterSnapshot, error) {
	for pauseTimeout := minPauseTimeout; ; pauseTimeout *= 2 {
		snapshot, err := attemptClusterSnapshot(ctx, leaders, pauseTimeout)
		if !errors.Is(err, errPauseExpired) || pauseTimeout >= maxPauseTimeout {
			return snapshot, err
		}
	}
}

func attemptClusterSnapshot(ctx context.Context, leaders []grpc.ClientConnInterface, pauseTimeout time.Duration,
) (*ClusterSnapshot, error) {
	calls := map[grpc.ClientConnInterface]*snapshotCall{}
	for group, connection := range leaders {
		if calls[connection] == nil {
			calls[connection] = &snapshotCall{connection: connection}
		}
		calls[connection].groups = append(calls[connection].groups, uint32(group))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	snapshot := &ClusterSnapshot{cancel: cancel}
	attemptTimeout := attemptTimeoutFactor * pauseTimeout
	timeout := time.AfterFunc(attemptTimeout, func() {
		cancel(fmt.Errorf("a leader did not answer within %s: %w", attemptTimeout, rpcerror.ErrUnavailable))
	})
	defer timeout.Stop()
	pause := &pb.SnapshotStep_Pause_{Pause: &pb.SnapshotStep_Pause{TimeoutNanos: int64(pauseTimeout)}}
	for _, runStep := range []func(*snapshotCall) error{
		func(call *snapshotCall) error { return call.selectGroups(ctx) },
		func(call *snapshotCall) error { return call.runStep(&pb.SnapshotStep{Step: pause}) },
		func(call *snapshotCall) error {
			return call.runStep(&pb.SnapshotStep{Step: &pb.SnapshotStep_Resume_{}})
		},
	} {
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
			return nil, context.Cause(ctx)
		}
	}
	for _, connection := range leaders {
		snapshot.streams = append(snapshot.streams, calls[connection].stream)
	}
	return snapshot, nil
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
	_, err := call.stream.Recv()
	return err
}

// DownloadDump writes the verified dump of group to destination. After an error the snapshot is unusable.
func (snapshot *ClusterSnapshot) DownloadDump(group ids.GroupID, destination io.Writer) (DumpInfo, error) {
	stream := snapshot.streams[group]
	step := &pb.SnapshotStep_DumpGroup{DumpGroup: uint32(group)}
	_ = stream.Send(&pb.SnapshotStep{Step: step}) // Recv returns the cause of a failure.
	return ReadDump(&dumpStream{stream: stream, destination: destination}, nil)
}

// Close releases the leaders' views.
func (snapshot *ClusterSnapshot) Close() { snapshot.cancel(nil) }
