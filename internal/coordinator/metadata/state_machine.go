// Package metadata is the state machine of one shard: objects, multipart uploads
// and segment records. It also provides typed proposals and reads for the
// coordinator's components, and the leader loops that feed and sweep a shard.
// docs/formats.md states the formats and invariants.
package metadata

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/placement/version3"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// SegmentObserver follows the segment records of replicas. Load and Apply call it, the latter before the store
// has the change. Its methods must not block.
type SegmentObserver interface {
	// RecordLoad reports that every record of shard may have changed.
	RecordLoad(shard ids.ShardID)
	// RecordWrite must not retain segment. mayNeedRepair holds if it is new, or one of its slots was marked lost.
	RecordWrite(shard ids.ShardID, segment record.View, mayNeedRepair bool)
	RecordDeletion(shard ids.ShardID, id ids.SegmentID)
}

// StateMachineConfig configures a StateMachine. The zero value is valid.
type StateMachineConfig struct {
	// GetObserver may be nil or return nil. Its result receives Shard.
	GetObserver func() SegmentObserver
	Shard       ids.ShardID
	// Tables, if not nil, is shared by the shards of one process.
	Tables *fleet.TableCache
}

// StateMachine implements replication.StateMachine for one shard. Its fields
// cache rows of the store, and only Load and Apply use them.
type StateMachine struct {
	config StateMachineConfig
	// nodes has only the alias, facts, region, subnet and owner of each node.
	nodes *fleet.Table
	// goals apply from feature.Version4 on, and rules before.
	goals placement.Goals
	rules version3.Rules
	// survivalRulesSince and trashLifetime are the fields of shardpb.FleetRow.
	survivalRulesSince clustertime.Time
	trashLifetime      time.Duration
	sealedBuckets      map[ids.BucketID]bool
	storedResults      resultFilter
	configuredBuckets  bucketFilter
	clock              *shardpb.ClockRow
	rewrapGeneration   uint32
}

// NewStateMachine returns the state machine of an empty shard.
func NewStateMachine(config StateMachineConfig) *StateMachine {
	if config.GetObserver == nil {
		config.GetObserver = func() SegmentObserver { return nil }
	}
	if config.Tables == nil {
		config.Tables = &fleet.TableCache{}
	}
	return &StateMachine{config: config, nodes: &fleet.Table{}, sealedBuckets: map[ids.BucketID]bool{}}
}

// Load implements replication.StateMachine.
func (machine *StateMachine) Load(store kv.Reader) error {
	if observer := machine.config.GetObserver(); observer != nil {
		observer.RecordLoad(machine.config.Shard)
	}
	if err := machine.loadFleet(store); err != nil {
		return fmt.Errorf("load the shard's fleet: %w", err)
	}
	if err := machine.loadSeals(store); err != nil {
		return fmt.Errorf("load the shard's sealed buckets: %w", err)
	}
	if err := machine.configuredBuckets.loadConfigurations(store); err != nil {
		return fmt.Errorf("load the shard's configured buckets: %w", err)
	}
	if err := machine.storedResults.loadResults(store); err != nil {
		return fmt.Errorf("load the shard's mutation results: %w", err)
	}
	if err := machine.loadRewrapGeneration(store); err != nil {
		return fmt.Errorf("load the shard's rewrap: %w", err)
	}
	clock, err := readClock(store)
	if err != nil {
		return fmt.Errorf("load the shard's clock: %w", err)
	}
	machine.clock = clock
	return nil
}

// inlineDeleteRows is the number of rows that a command other than Sweep deletes
// itself, about 8 GiB of segments. Timers delete the rest.
const inlineDeleteRows = 128

// applyMemory is overwritten for each segment. The shards share it through applyMemoryPool, so that it stays in
// the processor's cache.
type applyMemory struct {
	segment        record.Segment
	encodedSegment [record.MaxEncodedSize]byte
	slotChanges    []slotChange
	holders        record.Holders
	subnets        placement.SubnetSet
	layout         placement.Layout
}

var applyMemoryPool = sync.Pool{New: func() any { return &applyMemory{} }}

// applier applies one entry. A transaction has no rollback, so each method
// returns a rejection only before its first write.
type applier struct {
	*StateMachine
	store  kv.Transaction
	memory *applyMemory
	now    clustertime.Time
	// featureVersion is the group's feature version at the entry.
	featureVersion uint32
	recoveryEpoch  uint64
	// uploadGraceEnd is the earliest time at which a sweep expires a multipart upload.
	uploadGraceEnd clustertime.Time
	// sweep is the command of the entry, if it is a sweep.
	sweep *shardpb.Sweep
	// healthCheckedAt and healthFailure are those of the entry's mutation.
	healthCheckedAt clustertime.Time
	healthFailure   string
	// deleteBudget is the number of unreferenced rows that the entry may still delete.
	deleteBudget int
}

// Apply implements replication.StateMachine. The result is a *shardpb.Result.
func (machine *StateMachine) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	memory := applyMemoryPool.Get().(*applyMemory)
	defer applyMemoryPool.Put(memory)
	apply := &applier{
		StateMachine:   machine,
		memory:         memory,
		store:          transaction,
		now:            entry.Time,
		featureVersion: entry.FeatureVersion,
		recoveryEpoch:  entry.RecoveryEpoch,
		deleteBudget:   inlineDeleteRows,
	}
	result, err := convertRejection(apply.applyCommand(entry.Command))
	if err != nil {
		return nil, fmt.Errorf("apply shard entry %d: %w", entry.Index, err)
	}
	return result, nil
}

func (apply *applier) applyCommand(encoded []byte) (*shardpb.Result, error) {
	var envelope shardpb.Command
	if err := feature.DecodeCommand(encoded, &envelope, apply.featureVersion); err != nil {
		return nil, err
	}
	if err := apply.advanceClock(); err != nil {
		return nil, err
	}
	switch command := envelope.GetCommand().(type) {
	case *shardpb.Command_Mutation:
		return apply.applyMutation(command.Mutation)
	case *shardpb.Command_ChangeSegments:
		return apply.changeSegments(command.ChangeSegments)
	case *shardpb.Command_FleetDelta:
		return apply.applyFleetDelta(command.FleetDelta)
	case *shardpb.Command_SetSeal:
		return &shardpb.Result{}, apply.setSeal(command.SetSeal)
	case *shardpb.Command_ConfigureBucket:
		bucket := ids.BucketID(command.ConfigureBucket.GetBucketId())
		_, err := apply.mergeConfiguration(bucket, command.ConfigureBucket.GetConfiguration())
		return &shardpb.Result{}, err
	case *shardpb.Command_AbortStream:
		return &shardpb.Result{}, apply.abortStream(command.AbortStream.GetStreamId())
	case *shardpb.Command_AdoptPieces:
		return apply.adoptPieces(command.AdoptPieces)
	case *shardpb.Command_RemoveBucket:
		return &shardpb.Result{}, apply.removeBucket(command.RemoveBucket)
	case *shardpb.Command_RecordReconciliation:
		return &shardpb.Result{}, writeRow(apply.store, reconciliationKey, command.RecordReconciliation)
	case *shardpb.Command_RewrapKeys:
		return &shardpb.Result{}, apply.rewrapKeys(command.RewrapKeys)
	case *shardpb.Command_RenewRetention:
		return &shardpb.Result{}, apply.renewRetention(command.RenewRetention)
	case *shardpb.Command_Sweep:
		apply.sweep = command.Sweep
		if err := apply.loadUploadGrace(time.Duration(command.Sweep.GetUploadGraceNanos())); err != nil {
			return nil, err
		}
		return apply.sweepTimers(int(command.Sweep.GetRowLimit()))
	default:
		return nil, reject(shardpb.Rejection_REJECTION_MALFORMED, "the command is empty")
	}
}

// rejection is the error by which a command reports that it had no effect. Any
// other error from an applier is a failure of the store.
type rejection struct {
	reason shardpb.Rejection
	detail string
}

func (r *rejection) Error() string { return fmt.Sprintf("%s: %s", r.reason, r.detail) }

func reject(reason shardpb.Rejection, format string, arguments ...any) error {
	return &rejection{reason: reason, detail: fmt.Sprintf(format, arguments...)}
}

// convertRejection moves a rejection from err into the result.
func convertRejection(result *shardpb.Result, err error) (*shardpb.Result, error) {
	if rejected, isRejection := errors.AsType[*rejection](err); isRejection {
		return &shardpb.Result{Rejection: rejected.reason, Detail: rejected.detail}, nil
	}
	return result, err
}

func checkIDSize(name string, id []byte) error {
	if len(id) != idSize {
		return reject(shardpb.Rejection_REJECTION_MALFORMED, "%s has %d bytes, expected %d", name, len(id), idSize)
	}
	return nil
}
