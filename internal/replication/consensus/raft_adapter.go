package consensus

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// raftStorage implements raft.Storage.
type raftStorage struct {
	*memoryLog
	group *group
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	g := s.group
	return &raftpb.HardState{Term: new(g.term), Vote: new(g.vote), Commit: new(g.commitIndex)},
		convertToConfState(g.applied.Configuration), nil
}

// Snapshot returns only metadata. The rows travel through Environment.SendSnapshot.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return convertToSnapshot(s.group.applied), nil
}

func convertToSnapshot(state *pb.AppliedState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(state.Index), Term: new(state.Term), ConfState: convertToConfState(state.Configuration),
	}}
}

func convertToConfState(configuration *pb.Configuration) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	hasOutgoingVoters := isJoint(configuration)
	for _, replica := range configuration.Replicas {
		switch {
		case !replica.IsVoter:
			state.Learners = append(state.Learners, replica.Id)
		case replica.Transition == transitionDemotion:
			state.LearnersNext = append(state.LearnersNext, replica.Id)
		default:
			state.Voters = append(state.Voters, replica.Id)
		}
		if hasOutgoingVoters && replica.IsVoter && replica.Transition != transitionPromotion {
			state.VotersOutgoing = append(state.VotersOutgoing, replica.Id)
		}
	}
	return state
}

func convertToJointChange(joint *pb.Configuration) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	for _, replica := range joint.Replicas {
		kind := raftpb.ConfChangeAddNode
		if replica.Transition == transitionDemotion {
			kind = raftpb.ConfChangeAddLearnerNode
		}
		if replica.Transition != transitionNone {
			change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(replica.Id)})
		}
	}
	return change
}

// raftLogger implements raft.Logger. Raft's routine messages go to the debug
// level, since the group logs its own state changes.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) log(level slog.Level, format string, values []any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft", "detail", fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Debug(...any)                          {}
func (l raftLogger) Debugf(string, ...any)                 {}
func (l raftLogger) Info(values ...any)                    { l.Infof("%v", values) }
func (l raftLogger) Infof(format string, values ...any)    { l.log(slog.LevelDebug, format, values) }
func (l raftLogger) Warning(values ...any)                 { l.Warningf("%v", values) }
func (l raftLogger) Warningf(format string, values ...any) { l.log(slog.LevelDebug, format, values) }
func (l raftLogger) Error(values ...any)                   { l.Errorf("%v", values) }
func (l raftLogger) Errorf(format string, values ...any)   { l.log(slog.LevelError, format, values) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (l raftLogger) Panic(values ...any)                   { panic(fmt.Sprint(values...)) }
func (l raftLogger) Panicf(format string, values ...any)   { panic(fmt.Sprintf(format, values...)) }
