package simulation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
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
			if state.FeatureVersion < feature.Minimum {
				failf("entry %d is a command at feature version %d, expected at least %d",
					state.Index, state.FeatureVersion, feature.Minimum)
			}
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

// historyID identifies one history of a group. Each override starts another.
type historyID struct {
	group ids.GroupID
	epoch uint64
}

// history is the reference for one epoch of a group. It applies each entry when the first
// replica does, to a state machine that never restarts.
type history struct {
	historyID
	stateMachine replication.StateMachine
	initialState *pb.AppliedState
	current      store
	// entries and stores are keyed by log index.
	entries map[uint64]*raftpb.Entry
	stores  map[uint64]store
	// commands is keyed by serial number, and leaders by term.
	commands map[uint64]commandState
	leaders  map[uint64]string
	// minLeaderTime is the time that the group must have reached before a replica leads.
	minLeaderTime clustertime.Time
	// maxTimeLead is how far the override that started the epoch moved the time past the clock.
	maxTimeLead time.Duration
}

func (s *simulation) addHistory(id historyID, state *pb.AppliedState) *history {
	if s.allHistories[id] != nil {
		failf("group %s has two histories of epoch %d", id.group, id.epoch)
	}
	stateMachine := s.config.Workload.NewStateMachine(id.group)
	current := store{state: state, rows: kv.NewMemory()}
	if err := stateMachine.Load(current.rows); err != nil {
		failf("load group %s: %w", id.group, err)
	}
	s.allHistories[id] = &history{
		historyID: id, stateMachine: stateMachine, initialState: state, current: current,
		entries: map[uint64]*raftpb.Entry{}, stores: map[uint64]store{state.Index: current.clone()},
		commands: map[uint64]commandState{}, leaders: map[uint64]string{},
	}
	return s.allHistories[id]
}

// forkHistory starts the history of epoch with the applied entries and the log of the replica of group.
func (p *process) forkHistory(group ids.GroupID, epoch uint64) {
	s := p.simulation
	s.report["histories_forked"]++
	parent := p.getHistory(group)
	log := p.member.disk.logs[group]
	fork := s.addHistory(historyID{group, epoch}, parent.initialState)
	appliedHistory := cmp.Or(p.stores[group].history, parent)
	fork.maxTimeLead = max(parent.maxTimeLead, appliedHistory.maxTimeLead)
	request := s.overrides[epoch]
	for index := parent.initialState.Index + 1; index <= log.header.LastIndex; index++ {
		entry := log.entries[index]
		if index <= p.stores[group].state.Index {
			entry = appliedHistory.entries[index]
		}
		fork.appendEntry(entry, startTime.Add(s.now))
	}
	if group != ids.ControlGroup {
		// The leads of successive overrides add up: the tickets that were issued after one
		// are an hour ahead of the clock, and the next must expire them too.
		fork.minLeaderTime = max(clustertime.Time(fork.current.state.Time), request.WallTime).Add(time.Hour)
		fork.maxTimeLead = fork.minLeaderTime.Sub(startTime.Add(s.now))
	}
	for _, other := range s.listProcesses() {
		if other.getHistory(group) == parent && !slices.Contains(request.ExcludedMembers, other.member.name) {
			other.expectEntriesIn(fork)
		}
	}
}

// expectEntriesIn requires that fork has every committed entry that the process has applied or synced.
func (p *process) expectEntriesIn(fork *history) {
	parent := p.getHistory(fork.group)
	replica := p.stores[fork.group]
	log := p.member.disk.logs[fork.group]
	// A rollback of the store alone can leave a log without a store. It lacks the rows at its base,
	// so the member has lost that replica, as with an empty disk.
	isLogUsable := replica.state != nil
	for index := parent.initialState.Index + 1; index <= parent.current.state.Index; index++ {
		committed := parent.entries[index]
		isApplied := index <= replica.state.GetIndex() && isSameEntry(cmp.Or(replica.history, parent).entries[index], committed)
		isHeld := isApplied || isLogUsable && isSameEntry(log.entries[index], committed)
		if isHeld && !isSameEntry(fork.entries[index], committed) {
			failf("epoch %d of group %s lacks committed entry %d, which %s has and was not excluded",
				fork.epoch, fork.group, index, p.member.name)
		}
	}
}

func isSameEntry(left, right *raftpb.Entry) bool {
	return left.GetTerm() == right.GetTerm() && bytes.Equal(left.GetData(), right.GetData())
}

// recordLeader makes h the group's current history. No earlier one may have a leader afterwards.
func (s *simulation) recordLeader(h *history, term uint64, name string) {
	if other, found := h.leaders[term]; found {
		failf("group %s has two leaderships in term %d: %s and %s", h.group, term, other, name)
	}
	if current := s.histories[h.group]; h.epoch < current.epoch {
		failf("%s leads group %s in epoch %d, which epoch %d has superseded", name, h.group, h.epoch, current.epoch)
	}
	if now := clustertime.Time(h.current.state.Time); now < h.minLeaderTime {
		failf("time of group %s is %d after an override, expected at least %d", h.group, now, h.minLeaderTime)
	}
	h.leaders[term] = name
	s.histories[h.group] = h
}

// recordEntries checks that no applied entry, acknowledged or not, is ever replaced.
func (h *history) recordEntries(name string, entries []*raftpb.Entry, clock clustertime.Time) {
	for _, entry := range entries {
		known := h.entries[entry.GetIndex()]
		if known == nil {
			h.appendEntry(entry, clock)
		} else if !isSameEntry(known, entry) {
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
