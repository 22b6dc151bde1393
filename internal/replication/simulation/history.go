package simulation

import (
	"bytes"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// serialSize is the size of the unique number that precedes each workload command.
const serialSize = 8

// applyEntries returns the serial number as the result of each command.
func applyEntries(
	stateMachine replication.StateMachine, rows *kv.Memory, state *pb.AppliedState, entries []*raftpb.Entry,
) consensus.ApplyResult {
	result, err := consensus.ApplyEntries(
		state,
		entries,
		feature.Latest,
		func(state *pb.AppliedState, command []byte) (any, error) {
			_, err := stateMachine.Apply(rows, replication.Entry{
				Index:          state.Index,
				Time:           clustertime.Time(state.Time),
				FeatureVersion: state.FeatureVersion,
				Command:        command[serialSize:],
			})
			return binary.BigEndian.Uint64(command), err
		},
	)
	if err != nil {
		failf("%w", err)
	}
	return result
}

type commandState int

const (
	commandProposed commandState = iota
	commandRefused
	commandApplied
)

type epochTerm struct{ epoch, term uint64 }

// history is the reference for one group. It applies each entry when the first
// replica does, to a state machine that never restarts.
type history struct {
	group        ids.GroupID
	stateMachine replication.StateMachine
	current      store
	// entries and stores are keyed by log index.
	entries map[uint64]*raftpb.Entry
	stores  map[uint64]store
	// commands is indexed by serial number.
	commands []commandState
	leaders  map[epochTerm]string
	// maxTimeLead is how far an override may have moved the time past the clock.
	maxTimeLead time.Duration
}

func newHistory(group ids.GroupID, state *pb.AppliedState, stateMachine replication.StateMachine) *history {
	current := store{state: state, rows: kv.NewMemory()}
	if err := stateMachine.Load(current.rows); err != nil {
		failf("load group %s: %w", group, err)
	}
	return &history{
		group: group, stateMachine: stateMachine, current: current, entries: map[uint64]*raftpb.Entry{},
		stores: map[uint64]store{state.Index: current.clone()}, leaders: map[epochTerm]string{},
	}
}

func (h *history) recordLeader(epoch, term uint64, name string) {
	if other, found := h.leaders[epochTerm{epoch, term}]; found {
		failf("group %s has two leaderships in term %d: %s and %s", h.group, term, other, name)
	}
	h.leaders[epochTerm{epoch, term}] = name
}

// recordEntries checks that no applied entry, acknowledged or not, is ever replaced.
func (h *history) recordEntries(name string, entries []*raftpb.Entry, clock clustertime.Time) {
	for _, entry := range entries {
		known := h.entries[entry.GetIndex()]
		if known == nil {
			h.appendEntry(entry, clock)
		} else if known.GetTerm() != entry.GetTerm() || !bytes.Equal(known.Data, entry.Data) {
			failf("group %s lost committed entry %d of term %d: %s applied one of term %d",
				h.group, entry.GetIndex(), known.GetTerm(), name, entry.GetTerm())
		}
	}
}

func (h *history) appendEntry(entry *raftpb.Entry, clock clustertime.Time) {
	previousTime := h.current.state.Time
	clock = clock.Add(h.maxTimeLead)
	result := applyEntries(h.stateMachine, h.current.rows, h.current.state, []*raftpb.Entry{entry})
	h.current.state = result.State
	h.entries[entry.GetIndex()] = entry
	h.stores[entry.GetIndex()] = h.current.clone()
	if now := result.State.Time; now < previousTime || now > int64(clock) {
		failf("time of group %s is %d at entry %d, expected %d to %d",
			h.group, now, entry.GetIndex(), previousTime, clock)
	}
	for _, outcome := range result.Outcomes {
		if serial, isCommand := outcome.Result.(uint64); isCommand {
			h.setCommandState(serial, commandApplied)
		}
	}
}

// setCommandState checks that a command is applied at most once, and never after a refusal.
func (h *history) setCommandState(serial uint64, state commandState) {
	if h.commands[serial] != commandProposed {
		failf("command %d of group %s changes from state %d to %d", serial, h.group, h.commands[serial], state)
	}
	h.commands[serial] = state
}

// checkStore compares a replica's store, byte for byte, with the reference at the same index.
func (h *history) checkStore(name string, actual store) {
	index := actual.state.Index
	expected := h.stores[index]
	if !proto.Equal(actual.state, expected.state) {
		failf("state of group %s on %s is %v, expected %v", h.group, name, actual.state, expected.state)
	}
	if actual.rows.GetRowCount() != expected.rows.GetRowCount() {
		failf("group %s on %s has %d rows at index %d, expected %d",
			h.group, name, actual.rows.GetRowCount(), index, expected.rows.GetRowCount())
	}
	err := kv.ScanPrefix(expected.rows, nil, func(key, expectedValue []byte) error {
		value, found, err := actual.rows.Get(key)
		if !found || !bytes.Equal(value, expectedValue) {
			failf("row %x of group %s on %s is %x at index %d, expected %x",
				key, h.group, name, value, index, expectedValue)
		}
		return err
	})
	if err != nil {
		failf("%w", err)
	}
}
