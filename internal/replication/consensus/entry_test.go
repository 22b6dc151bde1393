package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func FuzzApplyEntries(f *testing.F) {
	f.Add(false, encodeEntry(kindCommand, []byte("command")))
	f.Add(false, encodeEntry(kindFeatureVersion, []byte{0, 0, 0, 2}))
	f.Add(false, encodeEntry(kindMembership, marshalMessage(&pb.Membership{Version: 1})))
	f.Add(true, encodeConfigurationEntry(&pb.Configuration{Epoch: 1}).Data)
	f.Fuzz(func(t *testing.T, isConfiguration bool, data []byte) {
		entry := &raftpb.Entry{Index: new(uint64(2)), Data: data}
		if isConfiguration {
			entry.Type = raftpb.EntryConfChangeV2.Enum()
		}
		previous := &pb.AppliedState{Index: 1, Time: 100, FeatureVersion: 1}
		result, err := ApplyEntries(previous, []*raftpb.Entry{entry}, 1, func(*pb.AppliedState, []byte) (any, error) {
			return nil, nil
		})
		state := result.State
		if err == nil && (state.Index != 2 || state.Time < previous.Time || state.FeatureVersion != 1) {
			t.Errorf("state is %v, expected index 2, a time of at least %d and feature version 1", state, previous.Time)
		}
	})
}
