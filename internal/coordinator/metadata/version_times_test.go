package metadata

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestAgeStartsAtTheCommitAndAtAnUpdateByBothClocks(t *testing.T) {
	rule := &metadatapb.LifecycleRule{ExpirationDays: 15}
	update := &shardpb.Mutation_UpdateObject{UpdateObject: &shardpb.UpdateObject{ReplaceMetadata: true}}
	for _, isUpdate := range []bool{false, true} {
		shard := newLockShard(t)
		shard.configuration = nil
		mutation := shard.newPut("key", nil)
		mutation.Deadline += int64(13 * day)
		if isUpdate {
			shard.expectMutation(shard.addContext(mutation), nil)
		}
		shard.advanceBothClocks(13 * day)
		if isUpdate {
			mutation = shard.newMutation("key", &shardpb.Mutation{Operation: update})
		}
		shard.expectMutation(shard.addContext(mutation), nil)
		shard.wallTime = shard.wallTime.Add(100 * day)
		shard.AdvanceTime(15*day - time.Minute)
		shard.expectExpiries(0, rule)
		shard.AdvanceTime(time.Minute)
		shard.expectExpiries(1, rule)
	}
}

func TestNoncurrentAgeOutlastsTheSuccessor(t *testing.T) {
	rule := &metadatapb.LifecycleRule{NoncurrentDays: 3}
	shard := newLockShard(t)
	shard.configuration = &metadatapb.BucketConfiguration{Revision: 1, Versioning: enabled}
	shard.putLocked(nil)
	shard.expectDeletion("", false, outcomeDeleted)
	shard.advanceBothClocks(2 * day)
	shard.configuration = &metadatapb.BucketConfiguration{Revision: 2, Versioning: suspended}
	for _, expiredCount := range []uint32{0, 1, 0, 1} { // The version, and two days later its delete marker.
		shard.putLocked(nil)
		shard.advanceBothClocks(day)
		shard.expectExpiries(expiredCount, rule)
	}
}

func TestNoncurrentAgeRestartsAfterAVersionWasTheLatestAgain(t *testing.T) {
	rule := &metadatapb.LifecycleRule{NoncurrentDays: 3}
	for _, isMarker := range []bool{false, true} {
		shard := newLockShard(t)
		if isMarker {
			shard.expectDeletion("", false, outcomeDeleted)
		} else {
			shard.putLocked(nil)
		}
		successorID := shard.putLocked(nil)
		shard.advanceBothClocks(10 * day)
		shard.expectDeletion(successorID, false, outcomeDeleted)
		shard.putLocked(nil)
		shard.advanceBothClocks(3 * day)
		shard.expectExpiries(0, rule)
		shard.advanceBothClocks(day)
		shard.expectExpiries(1, rule)
	}
}

func TestDatesOrderVersionsAndDeleteMarkers(t *testing.T) {
	const now = time.Hour + 100*time.Microsecond
	shard := newTestShard(t)
	shard.configureBucket(1, enabled)
	for index, step := range []struct {
		wallTime time.Duration
		mutation *shardpb.Mutation
		expected time.Duration
	}{
		{now, shard.newDelete("key"), now},
		{now + time.Minute, shard.newStartedPut("key", now-time.Minute), time.Hour + time.Millisecond},
		{2 * now, shard.newDelete("key"), 2 * now},
		{2 * now, shard.newPut("key", nil), 2*time.Hour + time.Millisecond},
		{2 * now, shard.newPut("key", nil), 2*time.Hour + 2*time.Millisecond},
		{2*now - time.Second, shard.newDelete("key"), 2*time.Hour + 3*time.Millisecond}, // The next leader's clock is behind.
		{now, shard.newPut("key", nil), now},                                            // The clocks were wrong.
	} {
		shard.applyAt(step.wallTime, step.mutation)
		latest, err := ReadVersion(shard.CloneStore(), testBucket, "key", "")
		shard.expectError(err, nil)
		if date := time.Duration(getDateUnixNanos(latest.Info)); date != step.expected {
			t.Errorf("version %d has the date %s, expected %s", index, date, step.expected)
		}
	}
}
