package metadata

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	day            = 24 * time.Hour
	outcomeDeleted = metadatapb.DeleteOutcome_DELETE_OUTCOME_DELETED
	outcomeLocked  = metadatapb.DeleteOutcome_DELETE_OUTCOME_LOCKED
)

// lockShard has a bucket with object lock, and a wall clock that is independent of the shard's time.
type lockShard struct {
	*testShard
	wallTime      time.Time
	configuration *metadatapb.BucketConfiguration
}

func newLockShard(t testing.TB) *lockShard {
	return &lockShard{
		testShard: newTestShard(t), wallTime: time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC),
		configuration: &metadatapb.BucketConfiguration{Revision: 1, Versioning: enabled, ObjectLock: &metadatapb.ObjectLock{}},
	}
}

func (shard *lockShard) advanceBothClocks(duration time.Duration) {
	shard.AdvanceTime(duration)
	shard.wallTime = shard.wallTime.Add(duration)
}

func (shard *lockShard) addContext(mutation *shardpb.Mutation) *shardpb.Mutation {
	mutation.WallUnixNanos = shard.wallTime.UnixNano()
	mutation.BucketConfiguration = shard.configuration
	return mutation
}

func (shard *lockShard) newRetention(mode metadatapb.RetentionMode, period time.Duration) *metadatapb.Lock {
	return &metadatapb.Lock{Retention: &metadatapb.Retention{Mode: mode, UntilUnixMillis: shard.wallTime.Add(period).UnixMilli()}}
}

func (shard *lockShard) putVersion(key string, attributes *metadatapb.Attributes, expected error) (versionID string) {
	shard.t.Helper()
	mutation := shard.newPut(key, &shardpb.NewContent{Record: shard.encodeRecord(100, 40)})
	mutation.GetCommitObject().Attributes = attributes
	return shard.expectMutation(shard.addContext(mutation), expected).GetObject().GetVersionId()
}

func (shard *lockShard) putLocked(lock *metadatapb.Lock) (versionID string) {
	shard.t.Helper()
	return shard.putVersion("key", &metadatapb.Attributes{Lock: lock}, nil)
}

func (shard *lockShard) changeLock(versionID string, lock *metadatapb.Lock, bypassesGovernance bool) error {
	command := &shardpb.LockObject{VersionId: versionID, Lock: lock, BypassesGovernance: bypassesGovernance}
	mutation := shard.newMutation("key", &shardpb.Mutation{Operation: &shardpb.Mutation_LockObject{LockObject: command}})
	_, err := shard.propose(shard.addContext(mutation))
	return err
}

func (shard *lockShard) expectDeletion(versionID string, bypassesGovernance bool, expected metadatapb.DeleteOutcome) {
	shard.t.Helper()
	mutation := shard.addContext(shard.newVersionDelete("key", versionID))
	mutation.GetDeleteObjects().Targets[0].BypassesGovernance = bypassesGovernance
	if actual := metadatapb.DeleteOutcome(shard.expectMutation(mutation, nil).GetOutcomes()[0]); actual != expected {
		shard.t.Fatalf("the deletion of version %q has %s, expected %s", versionID, actual, expected)
	}
}

func (shard *lockShard) purgeBucket() error {
	seal := &shardpb.SetSeal{
		BucketId: uint64(testBucket), Action: shardpb.SetSeal_ACTION_REMOVE, WallUnixNanos: shard.wallTime.UnixNano(),
	}
	_, err := Propose(shard.t.Context(), shard, &shardpb.Command{Command: &shardpb.Command_SetSeal{SetSeal: seal}})
	return err
}

// modelLock is a version's lock by the rules of Amazon's user guide.
type modelLock struct {
	id           string
	mode         metadatapb.RetentionMode
	until        time.Time
	hasLegalHold bool
}

func (lock *modelLock) isRetained(now time.Time, bypassesGovernance bool) bool {
	return now.Before(lock.until) && (lock.mode == modeCompliance || !bypassesGovernance)
}

func TestLocksFollowTheModel(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		shard := newLockShard(propertyT{t, property})
		locks := []*modelLock{{id: shard.putLocked(nil)}}
		drawVersion := func(t *rapid.T) (lock *modelLock, bypassesGovernance bool) {
			if len(locks) == 0 {
				locks = append(locks, &modelLock{id: shard.putLocked(nil)})
			}
			return rapid.SampledFrom(locks).Draw(t, "version"), rapid.Bool().Draw(t, "bypass")
		}
		drawRetention := func(t *rapid.T) (metadatapb.RetentionMode, time.Duration) {
			return rapid.SampledFrom([]metadatapb.RetentionMode{modeGovernance, modeCompliance}).Draw(t, "mode"),
				time.Duration(rapid.IntRange(1, 4).Draw(t, "days")) * day
		}
		property.Repeat(map[string]func(*rapid.T){
			"wait": func(*rapid.T) { shard.advanceBothClocks(day) },
			"put": func(t *rapid.T) {
				mode, period := drawRetention(t)
				id := shard.putLocked(shard.newRetention(mode, period))
				locks = append(locks, &modelLock{id: id, mode: mode, until: shard.wallTime.Add(period)})
			},
			"retain": func(t *rapid.T) {
				lock, bypassesGovernance := drawVersion(t)
				mode, period := drawRetention(t)
				until := shard.wallTime.Add(period)
				err := shard.changeLock(lock.id, shard.newRetention(mode, period), bypassesGovernance)
				if lock.isRetained(shard.wallTime, bypassesGovernance) && (mode != lock.mode || until.Before(lock.until)) {
					shard.expectError(err, objecterror.ErrObjectLocked)
					return
				}
				shard.expectError(err, nil)
				lock.mode = mode
				lock.until = until
			},
			"hold": func(t *rapid.T) {
				lock, isOn := drawVersion(t)
				hold := map[bool]metadatapb.LegalHold{true: legalHoldOn, false: metadatapb.LegalHold_LEGAL_HOLD_OFF}[isOn]
				shard.expectError(shard.changeLock(lock.id, &metadatapb.Lock{LegalHold: hold}, false), nil)
				lock.hasLegalHold = isOn
			},
			"delete": func(t *rapid.T) {
				lock, bypassesGovernance := drawVersion(t)
				if lock.hasLegalHold || lock.isRetained(shard.wallTime, bypassesGovernance) {
					shard.expectDeletion(lock.id, bypassesGovernance, outcomeLocked)
					return
				}
				shard.expectDeletion(lock.id, bypassesGovernance, outcomeDeleted)
				locks = slices.DeleteFunc(locks, func(other *modelLock) bool { return other == lock })
			},
		})
		if slices.ContainsFunc(locks, func(lock *modelLock) bool { return lock.hasLegalHold || lock.isRetained(shard.wallTime, true) }) {
			shard.expectError(shard.purgeBucket(), objecterror.ErrObjectLocked)
			return
		}
		shard.expectError(shard.purgeBucket(), nil)
		shard.sweepAfter(2 * day)
		shard.expectNoDataRows()
	})
}

func TestRetentionNeedsBothClocks(t *testing.T) {
	shard := newLockShard(t)
	first := shard.putLocked(shard.newRetention(modeCompliance, day))
	shard.wallTime = shard.wallTime.Add(1000 * day)
	shard.expectDeletion(first, true, outcomeLocked)
	shard.expectError(shard.purgeBucket(), objecterror.ErrObjectLocked)
	// By the wrong clock this extension ends in a second.
	shard.expectError(shard.changeLock(first, shard.newRetention(modeCompliance, time.Second), false), nil)
	shard.advanceBothClocks(time.Hour)
	shard.expectDeletion(first, true, outcomeLocked)
	shard.advanceBothClocks(day)
	shard.expectDeletion(first, false, outcomeDeleted)

	second := shard.putLocked(shard.newRetention(modeCompliance, day))
	shard.AdvanceTime(1000 * day)
	shard.expectDeletion(second, true, outcomeLocked)
}

func TestRetentionNeedsTheConfirmedWallTime(t *testing.T) {
	shard := newLockShard(t)
	confirmedUnixNanos := shard.wallTime.UnixNano()
	versionID := shard.putLocked(shard.newRetention(modeCompliance, day))
	shard.advanceBothClocks(2 * day)
	deletion := shard.addContext(shard.newVersionDelete("key", versionID))
	deletion.ConfirmedUnixNanos = &confirmedUnixNanos
	if outcome := metadatapb.DeleteOutcome(shard.expectMutation(deletion, nil).GetOutcomes()[0]); outcome != outcomeLocked {
		t.Errorf("the deletion has %s, expected %s", outcome, outcomeLocked)
	}
	removal := &shardpb.LockObject{VersionId: versionID, Lock: &metadatapb.Lock{Retention: &metadatapb.Retention{}}}
	change := shard.addContext(shard.newMutation("key", &shardpb.Mutation{Operation: &shardpb.Mutation_LockObject{LockObject: removal}}))
	change.ConfirmedUnixNanos = &confirmedUnixNanos
	shard.expectMutation(change, objecterror.ErrObjectLocked)
	shard.expectDeletion(versionID, false, outcomeDeleted)
}

func TestTimeThatARecoverySkipsEndsNoRetention(t *testing.T) {
	for name, recoveryEpoch := range map[string]uint64{"restore": 0, "override": 1} {
		t.Run(name, func(t *testing.T) {
			shard := newLockShard(t)
			versionID := shard.putLocked(shard.newRetention(modeCompliance, day))
			store := shard.CloneStore()
			shard.advanceBothClocks(1000 * day)
			if recoveryEpoch == 0 {
				testcheck.RequireNoError(t, ApplyRestoration(store, shard.GetTime()))
			}
			for _, expected := range []metadatapb.DeleteOutcome{outcomeLocked, outcomeLocked, outcomeDeleted} {
				machine := NewStateMachine(StateMachineConfig{})
				testcheck.RequireNoError(t, machine.Load(store))
				mutation := shard.addContext(shard.newVersionDelete("key", versionID))
				command, err := proto.Marshal(&shardpb.Command{Command: &shardpb.Command_Mutation{Mutation: mutation}})
				testcheck.RequireNoError(t, err)
				result, err := machine.Apply(store, replication.Entry{
					Time: shard.GetTime(), FeatureVersion: feature.Latest, RecoveryEpoch: recoveryEpoch, Command: command,
				})
				testcheck.RequireNoError(t, err)
				if actual := metadatapb.DeleteOutcome(result.(*shardpb.Result).GetOutcomes()[0]); actual != expected {
					t.Fatalf("the deletion has %s, expected %s", actual, expected)
				}
				shard.advanceBothClocks(day / 2)
			}
		})
	}
}

// version4Machine applies every entry at feature.Version4.
type version4Machine struct{ *StateMachine }

func (machine version4Machine) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	entry.FeatureVersion = feature.Version4
	return machine.StateMachine.Apply(transaction, entry)
}

// Only a loss in the control group before feature.Version5 can suspend the versioning of a bucket that has locks.
func TestLockedNullVersionSurvivesASuspension(t *testing.T) {
	shard := newLockShard(t)
	locking := shard.configuration
	shard.configuration = nil
	shard.putVersion("key", nil, nil)
	shard.putVersion("key", &metadatapb.Attributes{Lock: &metadatapb.Lock{LegalHold: legalHoldOn}}, objecterror.ErrObjectLockDisabled)
	shard.configuration = locking
	shard.expectError(shard.changeLock(versionid.Null, shard.newRetention(modeCompliance, day), false), nil)
	shard.configuration = &metadatapb.BucketConfiguration{Revision: 2, Versioning: suspended}
	shard.Reload(version4Machine{NewStateMachine(StateMachineConfig{})})
	shard.configureBucket(2, suspended)
	shard.Reload(NewStateMachine(StateMachineConfig{}))

	shard.putVersion("key", nil, objecterror.ErrObjectLocked)
	uploadID := shard.createUpload("key")
	shard.expectMutation(shard.newPart("key", uploadID, 1, &shardpb.NewContent{}), nil)
	shard.expectMutation(shard.addContext(shard.newCompletion("key", uploadID, 1)), objecterror.ErrObjectLocked)
	update := &shardpb.Mutation_UpdateObject{UpdateObject: &shardpb.UpdateObject{ReplaceMetadata: true}}
	shard.expectMutation(shard.addContext(shard.newMutation("key", &shardpb.Mutation{Operation: update})), objecterror.ErrObjectLocked)
	shard.expectDeletion("", true, outcomeLocked)
	shard.expectDeletion(versionid.Null, true, outcomeLocked)
	if count := shard.countRows(tableSegment); count != 1 {
		t.Errorf("the shard has %d segments, expected that of the locked version", count)
	}
}

func TestDefaultRetentionAppliesUnlessAWriteHasItsOwn(t *testing.T) {
	shard := newLockShard(t)
	shard.configuration.ObjectLock = &metadatapb.ObjectLock{DefaultMode: modeCompliance, DefaultYears: 1}
	plain := shard.putLocked(nil)
	released := shard.putLocked(&metadatapb.Lock{LegalHold: metadatapb.LegalHold_LEGAL_HOLD_OFF})
	explicit := shard.putLocked(shard.newRetention(modeGovernance, day))
	shard.advanceBothClocks(364 * day)
	shard.expectDeletion(explicit, false, outcomeDeleted)
	shard.expectDeletion(plain, true, outcomeLocked)
	shard.expectDeletion(released, true, outcomeLocked)
	shard.advanceBothClocks(day)
	shard.expectDeletion(plain, false, outcomeDeleted)
}

func TestRetentionIsRefusedOnlyIfItEndsBeforeTheUploadStarts(t *testing.T) {
	shard := newLockShard(t)
	shard.configuration.ObjectLock = &metadatapb.ObjectLock{DefaultMode: modeCompliance, DefaultDays: 30}
	attributes := &metadatapb.Attributes{Lock: shard.newRetention(modeCompliance, -time.Second)}
	shard.putVersion("key", attributes, rpcerror.ErrInvalidArgument)
	creation := &shardpb.Mutation_CreateUpload{CreateUpload: &shardpb.CreateUpload{Attributes: attributes}}
	shard.expectMutation(shard.addContext(shard.newMutation("key", &shardpb.Mutation{Operation: creation})), rpcerror.ErrInvalidArgument)

	slowPut := shard.addContext(shard.newStartedPut("key", time.Duration(shard.wallTime.Add(-time.Minute).UnixNano())))
	slowPut.GetCommitObject().Attributes = attributes
	// The version has its own retention, so the default must not lock it.
	shard.expectDeletion(shard.expectMutation(slowPut, nil).GetObject().GetVersionId(), false, outcomeDeleted)
}

func TestUnknownBucketKeepsItsLockedVersions(t *testing.T) {
	shard := newLockShard(t)
	shard.putLocked(shard.newRetention(modeCompliance, day))
	for _, expectedCount := range []int{1, 0} {
		removal := &shardpb.RemoveBucket{BucketId: uint64(testBucket), WallUnixNanos: shard.wallTime.UnixNano()}
		_, err := Propose(t.Context(), shard, &shardpb.Command{Command: &shardpb.Command_RemoveBucket{RemoveBucket: removal}})
		shard.expectError(err, nil)
		if count := shard.countRows(tableObject); count != expectedCount {
			t.Fatalf("the shard has %d objects, expected %d", count, expectedCount)
		}
		shard.advanceBothClocks(day)
	}
}

func TestCompletionIsRepeatableAfterANewerVersion(t *testing.T) {
	shard := newLockShard(t)
	uploadID := shard.createUpload("key")
	shard.expectMutation(shard.newPart("key", uploadID, 3, &shardpb.NewContent{}), nil)
	first := shard.expectMutation(shard.addContext(shard.newCompletion("key", uploadID, 3)), nil).GetObject()
	shard.putLocked(nil)
	repeated := shard.expectMutation(shard.newCompletion("key", uploadID, 3), nil).GetObject()
	if count := shard.countRows(tableObject, tableArchive); repeated.GetVersionId() != first.GetVersionId() || count != 2 {
		t.Errorf("the repetition gave version %q and %d versions, expected %q and 2", repeated.GetVersionId(), count, first.GetVersionId())
	}
	shard.expectDeletion(first.GetVersionId(), false, outcomeDeleted)
	shard.expectMutation(shard.newCompletion("key", uploadID, 3), objecterror.ErrUploadNotFound)
}

func TestDeleteMarkerFailsTheConditionOfADeletion(t *testing.T) {
	shard := newLockShard(t)
	for _, expected := range []metadatapb.DeleteOutcome{
		metadatapb.DeleteOutcome_DELETE_OUTCOME_NOT_FOUND, metadatapb.DeleteOutcome_DELETE_OUTCOME_PRECONDITION_FAILED,
	} {
		mutation := shard.addContext(shard.newDelete("key"))
		mutation.GetDeleteObjects().Targets[0].Conditions = &metadatapb.Conditions{IfMatch: "*"}
		if actual := metadatapb.DeleteOutcome(shard.expectMutation(mutation, nil).GetOutcomes()[0]); actual != expected {
			t.Errorf("the deletion has %s, expected %s", actual, expected)
		}
		shard.expectDeletion("", false, outcomeDeleted)
	}
}
