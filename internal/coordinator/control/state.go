// Package control is the state machine of the control group: nodes, regions, join
// tokens, accounts, keys, buckets and settings, and further state that modules add.
// Every coordinator keeps all of it in memory.
package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
)

var countersKey = []byte{byte(TagCore), '#'}

// State implements replication.StateMachine and fleet.Source. Its Get, Find and
// List methods are safe for concurrent use and read the local replica, which may
// lag. They return nil for an unknown key; callers must not modify a record.
type State struct {
	modules []*taggedModule
	// counters and subnets are accessed only by Load and Apply.
	counters *controlpb.Counters
	subnets  *subnetGraph

	nodes       recordTable[uint32, *controlpb.NodeRecord]
	regions     recordTable[uint32, *controlpb.Region]
	regionRules recordTable[string, *controlpb.RegionRule]
	joinTokens  recordTable[string, *controlpb.JoinToken]
	accounts    recordTable[uint64, *controlpb.Account]
	keys        recordTable[string, *controlpb.AccessKey]
	buckets     recordTable[uint64, *controlpb.Bucket]
	overrides   recordTable[string, *controlpb.SettingOverride]

	storeCounters recordTable[uint32, *controlpb.StoreCounter]
	// fleetRevision has at most one record, with an empty key.
	fleetRevision recordTable[string, *wrapperspb.UInt64Value]
	// requestResults is loaded and changed by coreModule.
	requestResults recordTable[string, *controlpb.RequestResult]

	incarnation incarnationModule
	security    *securityModule
	wallClock   wallClock

	view          broadcast[fleet.View]
	appliedIndex  broadcast[uint64]
	recoveryEpoch atomic.Uint64

	// These subsets of buckets are listed every second.
	bucketsInDeletion, bucketsWithPendingConfiguration *recordSubset[uint64, *controlpb.Bucket]
	bucketsWithPendingLock, bucketsWithLifecycle       *recordSubset[uint64, *controlpb.Bucket]

	// loadMutex is held during Load, and guards loadCount.
	loadMutex sync.Mutex
	loadCount uint64
}

// NewState returns an empty state with the core module.
func NewState() *State {
	state := &State{counters: &controlpb.Counters{}, security: newSecurityModule()}
	state.nodes.keyType = 'n'
	state.nodes.getKey = (*controlpb.NodeRecord).GetAlias
	state.nodes.getName = func(node *controlpb.NodeRecord) string { return string(node.Id) }
	state.regions.keyType = 'r'
	state.regions.getKey = (*controlpb.Region).GetId
	state.regions.getName = (*controlpb.Region).GetName
	state.regionRules.keyType = 'm'
	state.regionRules.getKey = (*controlpb.RegionRule).GetCidr
	state.joinTokens.keyType = 't'
	state.joinTokens.getKey = (*controlpb.JoinToken).GetDigest
	state.accounts.keyType = 'a'
	state.accounts.getKey = (*controlpb.Account).GetId
	state.accounts.getName = getAccountIndexName
	state.keys.keyType = 'k'
	state.keys.getKey = (*controlpb.AccessKey).GetId
	state.keys.getOwner = (*controlpb.AccessKey).GetAccountId
	state.buckets.keyType = 'b'
	state.buckets.getKey = (*controlpb.Bucket).GetId
	state.buckets.getName = (*controlpb.Bucket).GetName
	state.buckets.getOwner = (*controlpb.Bucket).GetAccountId
	state.buckets.getSize = func(bucket *controlpb.Bucket) int { return proto.Size(bucket.Properties) }
	state.bucketsInDeletion = state.buckets.addSubset(isInDeletion)
	state.bucketsWithPendingConfiguration = state.buckets.addSubset((*controlpb.Bucket).GetIsConfigurationPending)
	state.bucketsWithPendingLock = state.buckets.addSubset(func(bucket *controlpb.Bucket) bool { return bucket.PendingLockRevision > 0 })
	state.bucketsWithLifecycle = state.buckets.addSubset(hasLifecycleRules)
	state.overrides.keyType = 's'
	state.overrides.getKey = (*controlpb.SettingOverride).GetName
	state.storeCounters.keyType = 'o'
	state.storeCounters.getKey = (*controlpb.StoreCounter).GetAlias
	state.fleetRevision.keyType = 'f'
	state.fleetRevision.getKey = func(*wrapperspb.UInt64Value) string { return "" }
	state.requestResults.keyType = 'q'
	state.requestResults.getKey = (*controlpb.RequestResult).GetRequestId
	state.view.publish(fleet.View{Nodes: &fleet.Table{}})
	state.appliedIndex.publish(0)
	// The order keys load before the nodes whose key versions refer to them.
	AddModule(state, TagSecurity, state.security)
	AddModule(state, TagCore, &coreModule{state: state})
	state.incarnation.unlistedNodes.keyType = 'u'
	state.incarnation.unlistedNodes.getKey = (*wrapperspb.UInt32Value).GetValue
	AddModule(state, TagIncarnation, &state.incarnation)
	return state
}

// Load implements replication.StateMachine.
func (state *State) Load(store kv.Reader) error {
	state.loadMutex.Lock()
	defer state.loadMutex.Unlock()
	state.loadCount++
	encoded, _, err := store.Get(countersKey)
	if err == nil {
		err = proto.Unmarshal(encoded, state.counters)
	}
	if err != nil {
		return fmt.Errorf("load control counters: %w", err)
	}
	for _, registered := range state.modules {
		if err := registered.module.Load(store); err != nil {
			return fmt.Errorf("load control module %q: %w", registered.tag, err)
		}
	}
	state.recoveryEpoch.Store(state.counters.RecoveryEpoch)
	state.appliedIndex.publish(state.counters.AppliedIndex)
	return nil
}

// GetLoadCount returns the number of calls of Load, which empties the state when the local replica
// is deleted. Between two equal results, only commands have changed the state.
func (state *State) GetLoadCount() uint64 {
	state.loadMutex.Lock()
	defer state.loadMutex.Unlock()
	return state.loadCount
}

// loadRecords loads the core tables and publishes their view.
func (state *State) loadRecords(store kv.Reader) error {
	for _, load := range []func(kv.Reader) error{
		state.nodes.load, state.regions.load, state.regionRules.load, state.joinTokens.load,
		state.accounts.load, state.keys.load, state.buckets.load, state.overrides.load, state.storeCounters.load,
		state.wallClock.load, state.fleetRevision.load,
	} {
		if err := load(store); err != nil {
			return err
		}
	}
	overrides := map[string]string{}
	for _, override := range state.overrides.listAll() {
		if !isMetRestoreRequirement(override.Name) {
			overrides[override.Name] = override.Value
		}
	}
	values, err := settings.Values{}.WithOverrides(overrides)
	if err != nil {
		return err
	}
	records := state.nodes.listAll()
	state.subnets = newSubnetGraph(records)
	var nodes []fleet.Node
	for _, record := range records {
		nodes = append(nodes, record.ToFleetNode())
	}
	state.view.publish(
		fleet.View{Nodes: new(fleet.Table).WithChanges(fleet.Epoch(state.counters.Epoch), nodes), Settings: values},
	)
	return nil
}

// Apply implements replication.StateMachine.
func (state *State) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	var module *taggedModule
	if len(entry.Command) > 0 {
		module = state.findModule(Tag(entry.Command[0]))
	}
	if module == nil {
		return nil, fmt.Errorf("control entry %d has an unknown module tag: %w", entry.Index, feature.ErrUnsupported)
	}
	if entry.RecoveryEpoch != state.counters.RecoveryEpoch {
		if err := state.amendAfterOverride(transaction, entry); err != nil {
			return nil, fmt.Errorf("amend control state for recovery epoch %d: %w", entry.RecoveryEpoch, err)
		}
	}
	view, _ := state.GetView()
	change, err := state.newChange(transaction, entry)
	if err != nil {
		return nil, err
	}
	state.incarnation.recordFleetBaseline(change)
	result, err := module.apply(change, entry.Command[1:])
	if err == nil && (len(change.factsBefore) > 0 || change.settingsChanged) {
		change.updateSubnetsAfterVerdicts()
		err = state.advanceEpoch(change, view.Nodes)
	}
	if err != nil {
		return nil, fmt.Errorf("apply control entry %d: %w", entry.Index, err)
	}
	state.recordRestoreRequirement(transaction, entry.FeatureVersion)
	state.counters.AppliedIndex++
	transaction.Set(countersKey, encodeRecord(state.counters))
	state.appliedIndex.publish(state.counters.AppliedIndex)
	return result, nil
}

func (state *State) newChange(store kv.Transaction, entry replication.Entry) (*Change, error) {
	view, _ := state.GetView()
	values, err := view.Settings.WithDefaultsOf(entry.FeatureVersion)
	if err != nil {
		return nil, err
	}
	return &Change{
		Store:          store,
		Time:           entry.Time,
		Index:          entry.Index,
		FeatureVersion: entry.FeatureVersion,
		state:          state,
		settings:       values,
		factsBefore:    map[ids.NodeAlias]fleet.Facts{},
	}, nil
}

// advanceEpoch notifies the fact observers and publishes the view after change.
func (state *State) advanceEpoch(change *Change, previous *fleet.Table) error {
	nodes := make([]fleet.Node, 0, len(change.factsBefore))
	for _, alias := range slices.Sorted(maps.Keys(change.factsBefore)) {
		node := state.GetNode(alias).ToFleetNode()
		nodes = append(nodes, node)
		for _, registered := range state.modules {
			observer, observes := registered.module.(FactObserver)
			if observes && node.Facts != change.factsBefore[alias] {
				if err := observer.ObserveFacts(change, alias, change.factsBefore[alias], node.Facts); err != nil {
					return err
				}
			}
		}
	}
	// Unlike change.settings, the view has the defaults of this program.
	values, err := settings.Values{}.WithOverrides(change.settings.GetOverrides())
	if err != nil {
		return err
	}
	state.counters.Epoch++
	state.view.publish(
		fleet.View{Nodes: previous.WithChanges(fleet.Epoch(state.counters.Epoch), nodes), Settings: values},
	)
	return nil
}

// GetView implements fleet.Source.
func (state *State) GetView() (fleet.View, <-chan struct{}) { return state.view.get() }

// GetAppliedIndex returns the number of commands that the state reflects.
func (state *State) GetAppliedIndex() uint64 {
	index, _ := state.appliedIndex.get()
	return index
}

// WaitForIndex returns once GetAppliedIndex is at least index.
func (state *State) WaitForIndex(ctx context.Context, index uint64) error {
	for {
		appliedIndex, changed := state.appliedIndex.get()
		if appliedIndex >= index {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("wait for control index %d at index %d: %w", index, appliedIndex, ctx.Err())
		}
	}
}

// broadcast is a value with one writer, whose readers can wait for a change.
type broadcast[T any] struct {
	current atomic.Pointer[broadcastVersion[T]]
}

type broadcastVersion[T any] struct {
	value   T
	changed chan struct{}
}

func (variable *broadcast[T]) publish(value T) {
	if previous := variable.current.Swap(&broadcastVersion[T]{value, make(chan struct{})}); previous != nil {
		close(previous.changed)
	}
}

func (variable *broadcast[T]) get() (T, <-chan struct{}) {
	version := variable.current.Load()
	return version.value, version.changed
}
