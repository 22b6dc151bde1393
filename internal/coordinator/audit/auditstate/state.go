// Package auditstate is the control group's module for audits: the rounds of issued
// challenges and the reputation of every node. Every coordinator keeps it in memory.
//
// A challenge is in exactly one state: issued (in a Round), pending (a PendingChallenge in the
// node's reputation), or closed. Each transition is one log entry.
package auditstate

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// A store key is the module's tag, one of these, and a big-endian uint64.
const (
	keySampleBatch   = 'b'
	keyCounters      = 'c'
	keyHistory       = 'h'
	keyRound         = 'r'
	keyServiceScores = 's'
	keyReporters     = 'w'
	keySize          = 2 + 8
)

// newReputation is the reputation of a node that has no stored one.
var newReputation = &reputation.Record{}

// State implements control.Module. Its Get and List methods are safe for concurrent
// use and read the local replica. Reputations and rounds are immutable once
// published: callers must not modify them.
type State struct {
	core *control.State

	mutex       sync.RWMutex
	reputations map[ids.NodeAlias]*reputation.Record
	rounds      map[RoundID]*Round
	// issuingRounds has the round of each of a node's issued challenges.
	issuingRounds map[ids.NodeAlias][]RoundID
	// serviceScores and reporters are the parts of the service checkpoint.
	serviceScores map[ids.NodeAlias]*auditpb.NodeCheckpoint
	reporters     *auditpb.WitnessCheckpoints
}

// Register adds the audit module to core, before core is loaded, and returns it.
func Register(core *control.State) *State {
	state := &State{
		core:          core,
		reputations:   map[ids.NodeAlias]*reputation.Record{},
		rounds:        map[RoundID]*Round{},
		issuingRounds: map[ids.NodeAlias][]RoundID{},
		serviceScores: map[ids.NodeAlias]*auditpb.NodeCheckpoint{},
	}
	control.AddModule(core, control.TagAudit, state)
	return state
}

func encodeKey(keyType byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(control.TagAudit), keyType}, id)
}

// Load implements control.Module.
func (state *State) Load(store kv.Reader) error {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	clear(state.reputations)
	clear(state.rounds)
	clear(state.issuingRounds)
	clear(state.serviceScores)
	state.reporters = nil
	return kv.ScanPrefix(store, []byte{byte(control.TagAudit)}, func(key, value []byte) error {
		if err := state.loadRow(key, value); err != nil {
			return fmt.Errorf("load audit row %x: %w", key, err)
		}
		return nil
	})
}

func (state *State) loadRow(key, value []byte) error {
	if len(key) != keySize {
		return fmt.Errorf("key has %d bytes, expected %d", len(key), keySize)
	}
	id := binary.BigEndian.Uint64(key[2:])
	var part interface {
		proto.Message
		CopyTo(*reputation.Record)
	}
	switch key[1] {
	case keySampleBatch:
		return nil // Undisclosed challenges take no memory.
	case keyCounters:
		part = &auditpb.Counters{}
	case keyHistory:
		part = &auditpb.History{}
	case keyServiceScores:
		node := &auditpb.NodeCheckpoint{}
		state.serviceScores[ids.NodeAlias(id)] = node
		return proto.Unmarshal(value, node)
	case keyReporters:
		state.reporters = &auditpb.WitnessCheckpoints{}
		return proto.Unmarshal(value, state.reporters)
	case keyRound:
		message := &auditpb.Round{}
		if err := proto.Unmarshal(value, message); err != nil {
			return err
		}
		round, err := newRound(RoundID(id), message.Stripes)
		if err == nil {
			round.Confirmation = message.Confirmation
			state.addRound(round)
		}
		return err
	default:
		return fmt.Errorf("unknown key type %q", key[1])
	}
	if err := proto.Unmarshal(value, part); err != nil {
		return err
	}
	if state.reputations[ids.NodeAlias(id)] == nil {
		state.reputations[ids.NodeAlias(id)] = &reputation.Record{}
	}
	part.CopyTo(state.reputations[ids.NodeAlias(id)])
	return nil
}

func (state *State) addRound(round *Round) {
	round.addedAt = time.Now()
	state.rounds[round.ID] = round
	for _, issued := range round.challenges {
		state.issuingRounds[issued.alias] = append(state.issuingRounds[issued.alias], round.ID)
	}
}

func (state *State) removeRound(round *Round) {
	delete(state.rounds, round.ID)
	for _, issued := range round.challenges {
		state.issuingRounds[issued.alias] = slices.DeleteFunc(state.issuingRounds[issued.alias],
			func(id RoundID) bool { return id == round.ID })
	}
}

// GetReputation returns the reputation of alias. It is never nil.
func (state *State) GetReputation(alias ids.NodeAlias) *reputation.Record {
	record, _ := state.GetNode(alias)
	return record
}

// GetNode returns the reputation of alias and the number of its issued challenges.
func (state *State) GetNode(alias ids.NodeAlias) (record *reputation.Record, issuedCount int) {
	state.mutex.RLock()
	defer state.mutex.RUnlock()
	record = state.reputations[alias]
	if record == nil {
		record = newReputation
	}
	return record, len(state.issuingRounds[alias])
}

// HasOpenChallenge reports whether a challenge of alias is issued or pending.
func (state *State) HasOpenChallenge(alias ids.NodeAlias) bool {
	record, issuedCount := state.GetNode(alias)
	return issuedCount > 0 || len(record.Pending) > 0
}

// AllowsExit reports whether alias has passed the sample of its exit, and has no open challenge.
func (state *State) AllowsExit(alias ids.NodeAlias) bool {
	return !state.HasOpenChallenge(alias) && state.GetReputation(alias).Sample.Stage == reputation.SampleExitPassed
}

// AllowsGarbageCollection reports whether alias may be sent a filter: no challenge is pending, and
// no verdict or reinstatement needs pieces that have been replaced.
//
// The filter's snapshot must be followed by a linearizable read of the control group and then by
// WaitForOpenRounds, whose result is checked before this. Any later challenge then finds a piece
// that the filter lacks to be unlisted, and is void.
func (state *State) AllowsGarbageCollection(alias ids.NodeAlias) bool {
	record := state.GetReputation(alias)
	needsProofs := record.Status == reputation.StatusDisqualified && len(record.Failures) > 0
	return len(record.Pending) == 0 && !record.IsSuspended() && !record.Sample.IsOpen() && !needsProofs
}

// GetServiceCheckpoint returns the stored service scores, in no particular order.
func (state *State) GetServiceCheckpoint() *auditpb.ServiceCheckpoint {
	state.mutex.RLock()
	defer state.mutex.RUnlock()
	return &auditpb.ServiceCheckpoint{
		Nodes:     slices.Collect(maps.Values(state.serviceScores)),
		Reporters: state.reporters,
	}
}

// GetRound returns the issued round id, or nil once it is closed.
func (state *State) GetRound(id RoundID) *Round {
	state.mutex.RLock()
	defer state.mutex.RUnlock()
	return state.rounds[id]
}

// ListRounds returns the IDs of the issued rounds, oldest first.
func (state *State) ListRounds() []RoundID {
	state.mutex.RLock()
	defer state.mutex.RUnlock()
	return slices.Sorted(maps.Keys(state.rounds))
}
