package expiry

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const day = 24 * time.Hour

// fixture has one shard with one object, whose wall-clock date is in 1970. So only the groups' times protect it.
type fixture struct {
	*replicationtest.Groups
	t         *testing.T
	service   *Service
	completed []progress
	account   *controlpb.Account
	bucket    *controlpb.Bucket
	// clockError is the distance by which the confirmed wall time is behind the groups' wall time.
	clockError time.Duration
}

func newFixture(t *testing.T, rule *metadatapb.LifecycleRule) *fixture {
	groups := replicationtest.NewGroups(1, func(ids.GroupID) replication.StateMachine {
		return metadata.NewStateMachine(metadata.StateMachineConfig{})
	})
	now := replicationtest.StartTime
	f := &fixture{Groups: groups, t: t, completed: make([]progress, 1), account: &controlpb.Account{}, bucket: &controlpb.Bucket{
		Id: 1, Configuration: &metadatapb.BucketConfiguration{Revision: 1 << 63},
		Properties: &metadatapb.BucketProperties{Lifecycle: &metadatapb.Lifecycle{Rules: []*metadatapb.LifecycleRule{rule}}},
	}}
	f.service = &Service{
		Groups: f, Control: f, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		SynchronizeControl: func(context.Context) error { return nil }, CheckWritable: func() error { return nil },
	}
	id := ids.NewSegmentID(0, now)
	_, err := metadata.Propose(t.Context(), f.GetGroup(ids.ShardID(0).Group()), &shardpb.Command{
		Command: &shardpb.Command_Mutation{Mutation: &shardpb.Mutation{
			Id: id[:], Deadline: int64(now), BucketId: 1, Key: "key",
			Operation: &shardpb.Mutation_CommitObject{CommitObject: &shardpb.CommitObject{}},
		}},
	})
	testcheck.RequireNoError(t, err)
	return f
}

func (f *fixture) GetView() (fleet.View, <-chan struct{}) { return fleet.View{}, nil }
func (f *fixture) ListBucketsWithLifecycle() []*controlpb.Bucket {
	return []*controlpb.Bucket{f.bucket}
}
func (f *fixture) GetAccount(ids.AccountID) *controlpb.Account { return f.account }

// ToWallTime maps the time of the object's commit to its date.
func (f *fixture) ToWallTime(controlTime int64) int64 {
	return controlTime - int64(replicationtest.StartTime)
}

func (f *fixture) GetGroup(id ids.GroupID) replication.Group {
	return unconfirmedGroup{f.Groups.GetGroup(id), f.clockError}
}

type unconfirmedGroup struct {
	replication.Group
	clockError time.Duration
}

func (group unconfirmedGroup) GetConfirmedWallTime() time.Time {
	return group.GetWallTime().Add(-group.clockError)
}

func (f *fixture) readAfterPasses() error {
	f.service.runDuePasses(f.t.Context(), f.completed)
	return f.GetGroup(ids.ShardID(0).Group()).Read(f.t.Context(), func(store kv.Reader, _ clustertime.Time) error {
		_, err := metadata.ReadVersion(store, 1, "key", "")
		return err
	})
}

func (f *fixture) requireAfterPasses(expected error) {
	f.t.Helper()
	if err := f.readAfterPasses(); !errors.Is(err, expected) {
		f.t.Fatalf("the read returned the error %v, expected %v", err, expected)
	}
}

// newDateRule returns a rule whose date has passed by the wall clock, and passes by the control time after delay.
func newDateRule(delay time.Duration) *metadatapb.LifecycleRule {
	return &metadatapb.LifecycleRule{
		ExpirationUnixSeconds: time.Now().Unix(), ExpirationControlSeconds: replicationtest.StartTime.Add(delay).ToUTC().Unix(),
		DateWrittenAt: int64(replicationtest.StartTime),
	}
}

func TestDateAppliesOnceTheControlTimeReachesIt(t *testing.T) {
	f := newFixture(t, newDateRule(time.Second))
	f.requireAfterPasses(nil)
	f.AdvanceTime(time.Second)
	f.requireAfterPasses(objecterror.ErrObjectNotFound)
}

func TestDateNeedsTheConfirmedWallTime(t *testing.T) {
	f := newFixture(t, newDateRule(0))
	f.clockError = time.Hour
	f.requireAfterPasses(nil)
	f.clockError = 0
	f.requireAfterPasses(objecterror.ErrObjectNotFound)
}

func TestSuspensionStopsAPassThatHasBegun(t *testing.T) {
	f := newFixture(t, newDateRule(0))
	callCount := 0
	f.service.SynchronizeControl = func(context.Context) error {
		callCount++
		f.account.Suspended = callCount > 1
		return nil
	}
	f.requireAfterPasses(nil)
}

func TestSuspendedTimeCountsTowardNoRule(t *testing.T) {
	for _, rule := range []*metadatapb.LifecycleRule{{ExpirationDays: 5}, newDateRule(5 * day)} {
		f := newFixture(t, rule)
		start := replicationtest.StartTime
		f.account.Suspensions = []*controlpb.Suspension{
			{StartedAt: int64(start.Add(-2 * day)), EndedAt: int64(start.Add(-day))},
			{StartedAt: int64(start.Add(day)), EndedAt: int64(start.Add(10 * day))},
		}
		f.AdvanceTime(14*day - time.Minute)
		f.requireAfterPasses(nil)
		f.AdvanceTime(time.Minute)
		clear(f.completed) // The next day begins.
		f.requireAfterPasses(objecterror.ErrObjectNotFound)
	}
}

// Only the control time counts the time between a backup and its restore.
func TestSuspensionBeforeARestoreCountsTowardNoAge(t *testing.T) {
	f := newFixture(t, &metadatapb.LifecycleRule{ExpirationDays: 5})
	start := replicationtest.StartTime
	f.account.Suspensions = []*controlpb.Suspension{
		{StartedAt: int64(start.Add(-2 * day)), EndedAt: int64(start.Add(-day))},
		{StartedAt: int64(start.Add(day)), EndedAt: int64(start.Add(10 * day))},
	}
	f.AdvanceTime(11 * day)
	f.GetTestGroup(ids.ControlGroup).AdvanceTime(20 * day)
	f.AdvanceTime(3*day - time.Minute)
	f.requireAfterPasses(nil)
	f.AdvanceTime(time.Minute)
	clear(f.completed) // The next day begins.
	f.requireAfterPasses(objecterror.ErrObjectNotFound)
}
