package schedule

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// storeInterval is the delay with which the start and the end of a large backlog are stored.
	storeInterval = 500 * time.Millisecond
	// Every new leader waits for minStoredExtension, so near workers cause no entry. The stored value is that times a power
	// of two.
	minStoredExtension = 100 * time.Millisecond
	// After coverTimeout, a worker asks for a shorter extension.
	coverTimeout = 2 * time.Second
	// extensionLifetime exceeds the validity of every lease.
	extensionLifetime = 2 * bandwidth.MaxExtension
)

var stateKey = []byte{byte(control.TagRepair), 's'}

// State is the control module that passes a repairpb.SchedulerState from one leader to the next.
type State struct {
	record atomic.Pointer[repairpb.SchedulerState]
}

// Register adds the module to core, before core is loaded, and returns it.
func Register(core *control.State) *State {
	state := &State{}
	control.AddModule(core, control.TagRepair, state)
	return state
}

// Load implements control.Module.
func (state *State) Load(store kv.Reader) error {
	encoded, _, err := store.Get(stateKey)
	if err != nil {
		return err
	}
	record := &repairpb.SchedulerState{}
	if err := proto.Unmarshal(encoded, record); err != nil {
		return fmt.Errorf("decode the state of the repair scheduler: %w", err)
	}
	state.record.Store(record)
	return nil
}

// Apply implements control.Module. The command replaces the record.
func (state *State) Apply(change *control.Change, record *repairpb.SchedulerState) (any, error) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	if err != nil {
		return nil, err
	}
	change.Store.Set(stateKey, encoded)
	state.record.Store(record)
	return nil, nil
}

// getMaxExtension returns the time by which the byte leases of earlier leaders may outlast bandwidth.LeasePeriod.
func getMaxExtension(record *repairpb.SchedulerState) time.Duration {
	return max(time.Duration(record.GetMaxExtensionUs())*time.Microsecond, minStoredExtension)
}

// stateRecorder updates State during one term. It is safe for concurrent use.
type stateRecorder struct {
	group replication.Group
	// proposalLock orders the proposals, and guards stored. That is nil if the result of the last is unknown.
	proposalLock chan struct{}
	stored       *repairpb.SchedulerState

	// mutex guards the following fields.
	mutex           sync.Mutex
	hasLargeBacklog bool
	// leasedAt has the time of the last lease of each rounded extension.
	leasedAt map[time.Duration]time.Time
	// coveredExtension is at most that of the record, whether or not a proposal in progress succeeds.
	coveredExtension time.Duration
}

// newStateRecorder takes the record at the start of the term.
func newStateRecorder(group replication.Group, inherited *repairpb.SchedulerState) *stateRecorder {
	extension := getMaxExtension(inherited)
	return &stateRecorder{
		group: group, proposalLock: make(chan struct{}, 1), stored: inherited, hasLargeBacklog: inherited.GetHasLargeBacklog(),
		leasedAt: map[time.Duration]time.Time{extension: time.Now()}, coveredExtension: extension,
	}
}

func (recorder *stateRecorder) setLargeBacklog(hasLargeBacklog bool) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.hasLargeBacklog = hasLargeBacklog
}

// coverExtension returns nil once the next leader would wait for a lease with extension that has just begun.
func (recorder *stateRecorder) coverExtension(ctx context.Context, extension time.Duration) error {
	roundedExtension := minStoredExtension
	for roundedExtension < extension {
		roundedExtension *= 2
	}
	recorder.mutex.Lock()
	recorder.leasedAt[min(roundedExtension, bandwidth.MaxExtension)] = time.Now()
	isCovered := extension <= recorder.coveredExtension
	recorder.mutex.Unlock()
	if isCovered {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, coverTimeout)
	defer cancel()
	err := recorder.storeState(ctx)
	if err != nil && ctx.Err() != nil {
		// The worker's router would repeat the same request after a timeout.
		return fmt.Errorf("an extension of %s was not stored within %s: %w", extension, coverTimeout, rpcerror.ErrResourceExhausted)
	}
	return err
}

// storeState proposes the current record if it differs from the stored one. It does nothing below feature.Version5.
func (recorder *stateRecorder) storeState(ctx context.Context) error {
	if recorder.group.GetFeatureVersion() < feature.Version5 {
		return nil
	}
	select {
	case recorder.proposalLock <- struct{}{}:
		defer func() { <-recorder.proposalLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	record := recorder.prepareRecord()
	if !proto.Equal(record, recorder.stored) {
		recorder.stored = nil
		if _, err := control.Propose(ctx, recorder.group, control.TagRepair, record); err != nil {
			return err
		}
		recorder.stored = record
	}
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.coveredExtension = getMaxExtension(record)
	return nil
}

// prepareRecord returns the current record, and lowers coveredExtension to it.
func (recorder *stateRecorder) prepareRecord() *repairpb.SchedulerState {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	record := &repairpb.SchedulerState{HasLargeBacklog: recorder.hasLargeBacklog}
	for extension, leasedAt := range recorder.leasedAt {
		if extension > minStoredExtension && time.Since(leasedAt) < extensionLifetime {
			record.MaxExtensionUs = max(record.MaxExtensionUs, uint64(extension.Microseconds()))
		}
	}
	recorder.coveredExtension = min(recorder.coveredExtension, getMaxExtension(record))
	return record
}
