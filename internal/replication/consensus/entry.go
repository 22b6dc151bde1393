package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// The data of a normal entry is empty (the first entry of a term), or consists of
// the kind (1 byte), the time (8), the proposal ID (8) and the payload.
const entryHeaderSize = 17

type entryKind byte

const (
	kindCommand        entryKind = 1 // The payload is a command of the state machine.
	kindTick           entryKind = 2 // No payload.
	kindMembership     entryKind = 3 // The payload is a pb.Membership.
	kindFeatureVersion entryKind = 4 // The payload is a big-endian uint32.
)

// epochShift separates the replica IDs and membership versions of an epoch from
// all those that the members lost before an override may have allocated.
const epochShift = 32

// ErrMembershipChanged is the result of a membership change that was computed
// from an outdated version.
var ErrMembershipChanged = errors.New("the member list was changed concurrently")

// encodeEntry leaves the time and the proposal ID for stampEntry.
func encodeEntry(kind entryKind, payload []byte) []byte {
	data := make([]byte, entryHeaderSize+len(payload))
	data[0] = byte(kind)
	copy(data[entryHeaderSize:], payload)
	return data
}

func encodeFeatureVersionEntry(version uint32) []byte {
	return encodeEntry(kindFeatureVersion, binary.BigEndian.AppendUint32(nil, version))
}

func isMembershipEntry(entry *raftpb.Entry) bool {
	return !isConfigurationEntry(entry) && len(entry.Data) > 0 && entryKind(entry.Data[0]) == kindMembership
}

func stampEntry(data []byte, now clustertime.Time, proposalID uint64) {
	binary.BigEndian.PutUint64(data[1:], uint64(now))
	binary.BigEndian.PutUint64(data[9:], proposalID)
}

func marshalMessage(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return data
}

// encodeConfigurationEntry stores the complete configuration. The placeholder
// change keeps Raft from reading the entry as the end of a joint configuration.
func encodeConfigurationEntry(configuration *pb.Configuration) *raftpb.Entry {
	return &raftpb.Entry{
		Type: raftpb.EntryConfChangeV2.Enum(),
		Data: marshalMessage(&raftpb.ConfChangeV2{
			Changes: []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeUpdateNode.Enum()}},
			Context: marshalMessage(configuration),
		}),
	}
}

// encodeJointEndEntry is encodeConfigurationEntry for the successor of a joint configuration.
func encodeJointEndEntry(configuration *pb.Configuration) *raftpb.Entry {
	return &raftpb.Entry{
		Type: raftpb.EntryConfChangeV2.Enum(),
		Data: marshalMessage(&raftpb.ConfChangeV2{Context: marshalMessage(configuration)}),
	}
}

func isConfigurationEntry(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryConfChangeV2
}

func decodeConfigurationEntry(entry *raftpb.Entry) (*pb.Configuration, error) {
	change := &raftpb.ConfChangeV2{}
	configuration := &pb.Configuration{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		return nil, fmt.Errorf("decode configuration change: %w", err)
	}
	if err := proto.Unmarshal(change.Context, configuration); err != nil {
		return nil, fmt.Errorf("decode configuration: %w", err)
	}
	configuration.Index = entry.GetIndex()
	configuration.Term = entry.GetTerm()
	return configuration, nil
}

// Outcome is the result of one applied proposal.
type Outcome struct {
	Term, Index, ProposalID uint64
	Result                  any
}

// ApplyResult is the effect of an ApplyTask.
type ApplyResult struct {
	State    *pb.AppliedState
	Outcomes []Outcome
	// Configurations lists the applied configuration entries in order.
	Configurations []*pb.Configuration
}

// ExecuteCommand applies command to a state machine. state describes the entry
// and is valid during the call.
type ExecuteCommand func(state *pb.AppliedState, command []byte) (result any, err error)

// ApplyEntries applies committed entries to previous, which it does not modify.
// It fails if an entry enables a feature version above supportedVersion.
func ApplyEntries(
	previous *pb.AppliedState, entries []*raftpb.Entry, supportedVersion uint32, execute ExecuteCommand,
) (ApplyResult, error) {
	result := ApplyResult{
		State: &pb.AppliedState{
			Index: previous.Index, Term: previous.Term, Time: previous.Time, FeatureVersion: previous.FeatureVersion,
			ClusterId: previous.ClusterId, Configuration: previous.Configuration, Membership: previous.Membership,
		},
		Outcomes: make([]Outcome, 0, len(entries)),
	}
	for _, entry := range entries {
		err := result.applyEntry(entry, execute)
		if err == nil {
			err = CheckFeatureVersion(result.State, supportedVersion)
		}
		if err != nil {
			return ApplyResult{}, fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
	}
	return result, nil
}

// CheckFeatureVersion returns an error if state needs a newer program.
func CheckFeatureVersion(state *pb.AppliedState, supportedVersion uint32) error {
	if state.GetFeatureVersion() > supportedVersion {
		return fmt.Errorf(
			"the cluster uses feature version %d and this program supports at most %d; install a newer release",
			state.GetFeatureVersion(), supportedVersion,
		)
	}
	return nil
}

func (r *ApplyResult) applyEntry(entry *raftpb.Entry, execute ExecuteCommand) error {
	state := r.State
	if entry.GetIndex() != state.Index+1 {
		return fmt.Errorf("expected index %d", state.Index+1)
	}
	state.Index = entry.GetIndex()
	state.Term = entry.GetTerm()
	switch {
	case isConfigurationEntry(entry):
		return r.applyConfiguration(entry)
	case len(entry.Data) == 0:
		return nil
	case len(entry.Data) < entryHeaderSize:
		return fmt.Errorf("data has %d bytes, expected at least %d", len(entry.Data), entryHeaderSize)
	}
	state.Time = max(state.Time, int64(binary.BigEndian.Uint64(entry.Data[1:])))
	result, err := applyPayload(state, entryKind(entry.Data[0]), entry.Data[entryHeaderSize:], execute)
	r.Outcomes = append(r.Outcomes, Outcome{
		Term: state.Term, Index: state.Index, ProposalID: binary.BigEndian.Uint64(entry.Data[9:]), Result: result,
	})
	return err
}

func (r *ApplyResult) applyConfiguration(entry *raftpb.Entry) error {
	configuration, err := decodeConfigurationEntry(entry)
	if err != nil {
		return err
	}
	if r.State.Membership != nil && configuration.Epoch != r.State.Configuration.GetEpoch() {
		r.State.Membership = proto.CloneOf(r.State.Membership)
		r.State.Membership.Version = configuration.Epoch << epochShift
	}
	r.State.Configuration = configuration
	r.Configurations = append(r.Configurations, configuration)
	return nil
}

func applyPayload(state *pb.AppliedState, kind entryKind, payload []byte, execute ExecuteCommand) (any, error) {
	switch kind {
	case kindCommand:
		return execute(state, payload)
	case kindTick:
		return nil, nil
	case kindMembership:
		membership := &pb.Membership{}
		if err := proto.Unmarshal(payload, membership); err != nil {
			return nil, fmt.Errorf("decode membership: %w", err)
		}
		if membership.Version != state.Membership.GetVersion()+1 {
			return ErrMembershipChanged, nil
		}
		state.Membership = membership
		return nil, nil
	case kindFeatureVersion:
		if len(payload) != 4 {
			return nil, fmt.Errorf("feature version has %d bytes, expected 4", len(payload))
		}
		state.FeatureVersion = max(state.FeatureVersion, binary.BigEndian.Uint32(payload))
		return nil, nil
	}
	return nil, fmt.Errorf("unknown entry kind %d", kind)
}
