package reconciliation

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// fixture has one account and one shard.
type fixture struct {
	*Server
	t     *testing.T
	shard *replicationtest.Group
}

func newFixture(t *testing.T) fixture {
	state := control.NewState()
	groups := replicationtest.NewGroups(1, func(id ids.GroupID) replication.StateMachine {
		if id == ids.ControlGroup {
			return state
		}
		return metadata.NewStateMachine(metadata.StateMachineConfig{})
	})
	synchronize := func(context.Context) error { return nil }
	server := &Server{Groups: groups, Control: state,
		GetSupersedingIncarnation: func() ids.Incarnation { return 0 },
		SynchronizeControl:        synchronize, Logger: slog.Default()}
	f := fixture{Server: server, t: t, shard: groups.GetGroup(1).(*replicationtest.Group)}
	account := &controlpb.OperatorCommand_CreateAccount{CreateAccount: &controlpb.CreateAccount{Name: "customer"}}
	f.proposeControl(
		&controlpb.Command{
			Operation: &controlpb.Command_Operator{Operator: &controlpb.OperatorCommand{Operation: account}},
		},
	)
	return f
}

func (f fixture) proposeControl(command *controlpb.Command) uint64 {
	id, err := control.ProposeCore(f.t.Context(), f.Groups.GetGroup(ids.ControlGroup), command)
	testcheck.RequireNoError(f.t, err)
	return id
}

func (f fixture) proposeShard(command *shardpb.Command) {
	_, err := metadata.Propose(f.t.Context(), f.shard, command)
	testcheck.RequireNoError(f.t, err)
}

func (f fixture) createBucket(name string) uint64 {
	creation := &controlpb.CreateBucket{AccountId: 1, Name: name}
	return f.proposeControl(&controlpb.Command{Operation: &controlpb.Command_CreateBucket{CreateBucket: creation}})
}

func (f fixture) advanceDeletion(bucket, attempt uint64, step controlpb.DeletionStep) {
	advance := &controlpb.AdvanceBucketDeletion{BucketId: bucket, ExpectedAttempt: attempt, Step: step}
	f.proposeControl(
		&controlpb.Command{Operation: &controlpb.Command_AdvanceBucketDeletion{AdvanceBucketDeletion: advance}},
	)
}

func (f fixture) sealBucket(bucket uint64) {
	seal := &shardpb.SetSeal{BucketId: bucket, Attempt: 1, Action: shardpb.SetSeal_ACTION_SEAL}
	f.proposeShard(&shardpb.Command{Command: &shardpb.Command_SetSeal{SetSeal: seal}})
}

func (f fixture) readSeals() map[ids.BucketID]*shardpb.SealRow {
	seals, err := metadata.ReadSeals(f.shard.CloneStore())
	testcheck.RequireNoError(f.t, err)
	return seals
}

func TestSealsOfDeletedBucketsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		go func() { _ = f.Run(t.Context()) }() // Run returns only nil.
		synctest.Wait()
		for range 700 {
			bucket := f.createBucket("recreated")
			f.advanceDeletion(bucket, 0, controlpb.DeletionStep_DELETION_STEP_BEGIN)
			f.sealBucket(bucket)
			f.advanceDeletion(bucket, 1, controlpb.DeletionStep_DELETION_STEP_COMMIT)
			f.advanceDeletion(bucket, 1, controlpb.DeletionStep_DELETION_STEP_REMOVE)
		}
		inDeletion := f.createBucket("in-deletion")
		f.advanceDeletion(inDeletion, 0, controlpb.DeletionStep_DELETION_STEP_BEGIN)
		f.sealBucket(inDeletion)

		time.Sleep(2 * sealScanInterval)
		f.shard.AdvanceTime(time.Hour)
		f.proposeShard(&shardpb.Command{Command: &shardpb.Command_Sweep{Sweep: &shardpb.Sweep{RowLimit: 1024}}})
		if seals := f.readSeals(); len(seals) != 1 || !seals[ids.BucketID(inDeletion)].GetIsSealed() {
			t.Errorf("buckets %v have a seal, expected only %d", slices.Sorted(maps.Keys(seals)), inDeletion)
		}
	})
}

func TestBucketThatALaggingReplicaLacksIsNotRemoved(t *testing.T) {
	f := newFixture(t)
	f.sealBucket(1)
	f.SynchronizeControl = func(context.Context) error {
		f.createBucket("created")
		return nil
	}
	testcheck.RequireNoError(t, f.reconcileSeals(t.Context(), f.shard))
	if seal := f.readSeals()[1]; seal.GetIsSealed() || seal.GetAttempt() != 1 {
		t.Errorf("the seal is %v, expected the abandoned attempt 1 to be unsealed", seal)
	}
}

func (f fixture) createUpload(bucket uint64) {
	now := f.shard.GetTime()
	id := ids.NewSegmentID(0, now)
	f.proposeShard(&shardpb.Command{Command: &shardpb.Command_Mutation{Mutation: &shardpb.Mutation{
		Id: id[:], Deadline: int64(now.Add(time.Minute)), BucketId: bucket, Key: "key",
		Operation: &shardpb.Mutation_CreateUpload{CreateUpload: &shardpb.CreateUpload{}},
	}}})
}

// Only the lost entries had the bucket's name.
func TestShardKeepsTheRowsOfABucketWhoseCreationAnOverrideHasLost(t *testing.T) {
	const lostBucket = 1
	f := newFixture(t)
	f.createUpload(lostBucket)
	testcheck.RequireNoError(t, f.reconcileObjects(t.Context(), f.shard, 1))
	bug := testcheck.KnownBug{Name: "history-7", ExpectedError: errors.New("the shard removes the bucket")}
	testcheck.ExpectFailure(t, bug, func() error {
		if f.readSeals()[lostBucket].GetAttempt() == metadata.RemovalAttempt {
			return bug.ExpectedError
		}
		return nil
	})
}

func TestObjectPassRunsOncePerIncarnation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		checkTerm := func(expectedRemovals ...ids.BucketID) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), sealScanInterval)
			defer cancel()
			testcheck.RequireNoError(t, f.Run(ctx))
			if removals := slices.Sorted(maps.Keys(f.readSeals())); !slices.Equal(removals, expectedRemovals) {
				t.Errorf("buckets %v are removed, expected %v", removals, expectedRemovals)
			}
		}
		for _, bucket := range []uint64{f.createBucket("existing"), 7, 7, 8} {
			f.createUpload(bucket)
		}
		checkTerm(7, 8)
		f.createUpload(9)
		checkTerm(7, 8)
		start := &restorepb.Command_StartIncarnation{StartIncarnation: &restorepb.Incarnation{Number: 1}}
		_, err := f.ExecuteCommand(t.Context(), &restorepb.Command{Operation: start})
		testcheck.RequireNoError(t, err)
		checkTerm(7, 8, 9)
	})
}

func TestDeletionOfTheControlReplicaRemovesNoBucket(t *testing.T) {
	f := newFixture(t)
	f.createUpload(f.createBucket("existing"))
	f.SynchronizeControl = func(context.Context) error {
		return f.Control.Load(kv.NewMemory()) // The replica is deleted directly after it has caught up.
	}
	err := f.reconcileObjects(t.Context(), f.shard, 0)
	if seals := f.readSeals(); err == nil || len(seals) > 0 {
		t.Errorf("the pass returned %v and left the seals %v, expected an error and no removal", err, seals)
	}
}
