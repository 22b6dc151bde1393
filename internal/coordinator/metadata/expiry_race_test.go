package metadata

import (
	"testing"

	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestExpirySparesVersionThatWasCurrentAfterTheScan(t *testing.T) {
	shard := newLockShard(t)
	shard.putLocked(nil)
	newerID := shard.putLocked(nil)
	shard.advanceBothClocks(2 * day)
	targets := shard.scanExpiries(&metadatapb.LifecycleRule{NoncurrentDays: 1})
	shard.expectDeletion(newerID, false, outcomeDeleted)
	shard.putLocked(nil) // The older version is noncurrent only from now.
	shard.expectExpiredCount(shard.newExpiry(targets), 0)
}

func TestExpirySparesVersionThatBecameOneOfTheKeptOnes(t *testing.T) {
	shard := newLockShard(t)
	shard.putLocked(nil)
	keptID := shard.putLocked(nil)
	shard.putLocked(nil)
	shard.advanceBothClocks(2 * day)
	targets := shard.scanExpiries(&metadatapb.LifecycleRule{NoncurrentDays: 1, KeptNoncurrentCount: 1})
	shard.expectDeletion(keptID, false, outcomeDeleted)
	shard.expectExpiredCount(shard.newExpiry(targets), 0)
}

func TestVersionThatAnotherRuleExpiresIsNotAKeptOne(t *testing.T) {
	shard := newLockShard(t)
	shard.putLocked(nil)
	shard.putVersion("key", &metadatapb.Attributes{Tags: map[string]string{"temporary": ""}}, nil)
	shard.putLocked(nil)
	shard.advanceBothClocks(2 * day)
	shard.expectExpiries(1,
		&metadatapb.LifecycleRule{NoncurrentDays: 1, Tags: []*metadatapb.Tag{{Name: "temporary"}}},
		&metadatapb.LifecycleRule{NoncurrentDays: 1, KeptNoncurrentCount: 1},
	)
}
