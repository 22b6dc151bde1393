package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/lifecycle"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// scanExpiries uses pages of two rows, so that the versions of a key span pages.
func (shard *lockShard) scanExpiries(rules ...*metadatapb.LifecycleRule) (targets []*shardpb.ExpireVersions_Target) {
	policy := lifecycle.Policy{Rules: rules, Day: day, WallTime: shard.wallTime, ControlTime: shard.GetTime()}
	for scan := NewExpiryScan(testBucket, policy); !scan.IsDone(); {
		page, _, err := scan.ScanPage(shard.CloneStore(), shard.GetTime(), 2)
		shard.expectError(err, nil)
		targets = append(targets, page...)
	}
	return targets
}

func (shard *lockShard) newExpiry(targets []*shardpb.ExpireVersions_Target) *shardpb.Mutation {
	operation := &shardpb.Mutation_ExpireVersions{ExpireVersions: &shardpb.ExpireVersions{Targets: targets}}
	return shard.addContext(shard.newMutation("", &shardpb.Mutation{Operation: operation}))
}

func (shard *lockShard) expectExpiredCount(mutation *shardpb.Mutation, expected uint32) {
	shard.t.Helper()
	if actual := shard.expectMutation(mutation, nil).GetExpiredCount(); actual != expected {
		shard.t.Fatalf("the entry expired %d targets, expected %d", actual, expected)
	}
}

func (shard *lockShard) expectExpiries(expected uint32, rules ...*metadatapb.LifecycleRule) {
	shard.t.Helper()
	shard.expectExpiredCount(shard.newExpiry(shard.scanExpiries(rules...)), expected)
}

func TestExpiryOfCurrentVersionsNeedsEveryCondition(t *testing.T) {
	shard := newLockShard(t)
	shard.configuration = nil
	tagged := &metadatapb.Attributes{Tags: map[string]string{"class": "", "other": "tag"}}
	shard.putVersion("logs/tagged", tagged, nil)
	shard.putVersion("logs/untagged", nil, nil)
	shard.putVersion("other", tagged, nil)
	rule := &metadatapb.LifecycleRule{Prefix: "logs/", Tags: []*metadatapb.Tag{{Name: "class"}}, ExpirationDays: 2}

	shard.advanceBothClocks(2*day + 11*time.Hour)
	shard.expectExpiries(0, rule) // The following midnight is an hour away.
	shard.advanceBothClocks(time.Hour)
	shard.expectExpiries(0,
		&metadatapb.LifecycleRule{ExpirationDays: 1, IsDisabled: true},
		&metadatapb.LifecycleRule{ExpirationDays: 1, SizeGreaterThan: new(int64(100))},
		&metadatapb.LifecycleRule{ExpirationDays: 1, SizeLessThan: new(int64(100))},
		&metadatapb.LifecycleRule{ExpirationUnixSeconds: shard.wallTime.Unix() + 1},
		&metadatapb.LifecycleRule{ExpirationUnixSeconds: 1, ExpirationControlSeconds: shard.GetTime().ToUTC().Unix() + 1},
	)
	if targets := shard.scanExpiries(rule); len(targets) != 1 || targets[0].GetKey() != "logs/tagged" {
		t.Fatalf("the targets are %v, expected logs/tagged", targets)
	}
	shard.expectExpiries(1, rule)
	shard.expectExpiries(2, &metadatapb.LifecycleRule{ExpirationUnixSeconds: shard.wallTime.Unix()})
	shard.sweepAfter(2 * day)
	shard.expectNoDataRows()
}

func TestLifecycleAgeNeedsBothClocks(t *testing.T) {
	rule := &metadatapb.LifecycleRule{ExpirationDays: 1, NoncurrentDays: 1, AbortUploadDays: 1}
	for _, advanceOneClock := range []func(*lockShard){
		func(shard *lockShard) { shard.wallTime = shard.wallTime.Add(1000 * day) },
		func(shard *lockShard) { shard.AdvanceTime(1000 * day) },
	} {
		shard := newLockShard(t)
		shard.putLocked(nil)
		shard.putLocked(nil)
		creation := &shardpb.Mutation_CreateUpload{CreateUpload: &shardpb.CreateUpload{}}
		shard.expectMutation(shard.addContext(shard.newMutation("key", &shardpb.Mutation{Operation: creation})), nil)
		advanceOneClock(shard)
		shard.expectExpiries(0, rule)
		shard.advanceBothClocks(2 * day)
		shard.expectExpiries(3, rule)
	}
}

func TestNoncurrentExpirySparesRecentAndLockedVersions(t *testing.T) {
	shard := newLockShard(t)
	held := shard.putLocked(&metadatapb.Lock{LegalHold: legalHoldOn})
	var ids []string
	for range 4 {
		ids = append(ids, shard.putLocked(nil))
	}
	shard.advanceBothClocks(10 * day)
	shard.expectDeletion("", false, outcomeDeleted) // ids[3] is old, but noncurrent only from now.
	getTargetIDs := func(rule *metadatapb.LifecycleRule) (targetIDs []string) {
		for _, target := range slices.Backward(shard.scanExpiries(rule)) {
			targetIDs = append(targetIDs, target.GetVersionId())
		}
		return targetIDs
	}
	for keptCount, expected := range map[uint32][]string{0: ids[:3], 2: ids[:2], 4: nil} {
		rule := &metadatapb.LifecycleRule{NoncurrentDays: 1, KeptNoncurrentCount: keptCount, RemovesDeleteMarkers: new(true)}
		if actual := getTargetIDs(rule); !slices.Equal(actual, expected) {
			t.Errorf("a rule that keeps %d versions expires %v, expected %v", keptCount, actual, expected)
		}
	}
	rule := &metadatapb.LifecycleRule{NoncurrentDays: 1, RemovesDeleteMarkers: new(true)}
	shard.advanceBothClocks(2 * day)
	shard.expectExpiries(4, rule)
	shard.expectExpiries(0, rule) // Without the marker, the held version would become current.
	marker, err := ReadVersion(shard.CloneStore(), testBucket, "key", "")
	shard.expectError(err, nil)
	markerTarget := newExpiryTarget(shardpb.ExpireVersions_ACTION_DELETE_MARKER, marker.Info)
	shard.expectExpiredCount(shard.newExpiry([]*shardpb.ExpireVersions_Target{markerTarget}), 0)
	shard.expectError(shard.changeLock(held, &metadatapb.Lock{LegalHold: metadatapb.LegalHold_LEGAL_HOLD_OFF}, false), nil)
	shard.expectExpiries(1, rule)
	shard.expectExpiries(1, rule)
	if count := shard.countRows(tableObject, tableArchive, tableArchiveIndex); count != 0 {
		t.Errorf("%d rows of versions remain, expected 0", count)
	}
}

func TestExpirySkipsWhatChangedAfterTheScan(t *testing.T) {
	retag := func(shard *lockShard, versionID string) {
		update := &shardpb.Mutation_UpdateObject{UpdateObject: &shardpb.UpdateObject{ReplaceTags: true, VersionId: versionID}}
		shard.expectMutation(shard.newMutation("key", &shardpb.Mutation{Operation: update}), nil)
	}
	current := &metadatapb.LifecycleRule{ExpirationDays: 1}
	noncurrent := &metadatapb.LifecycleRule{NoncurrentDays: 1}
	for name, test := range map[string]struct {
		rule   *metadatapb.LifecycleRule
		change func(shard *lockShard, olderID, newerID string)
	}{
		"overwritten":  {current, func(shard *lockShard, _, _ string) { shard.putLocked(nil) }},
		"tagged":       {current, func(shard *lockShard, _, newerID string) { retag(shard, newerID) }},
		"rule removed": {current, func(shard *lockShard, _, _ string) { shard.configureBucket(2, enabled) }},
		"made current": {noncurrent, func(shard *lockShard, _, newerID string) {
			shard.expectDeletion(newerID, false, outcomeDeleted)
		}},
		"locked": {noncurrent, func(shard *lockShard, olderID, _ string) {
			shard.expectError(shard.changeLock(olderID, shard.newRetention(modeGovernance, day), false), nil)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newLockShard(t)
			olderID := shard.putLocked(nil)
			newerID := shard.putLocked(nil)
			shard.advanceBothClocks(2 * day)
			targets := shard.scanExpiries(test.rule)
			if len(targets) != 1 {
				t.Fatalf("the scan has %d targets, expected 1", len(targets))
			}
			test.change(shard, olderID, newerID)
			shard.expectExpiredCount(shard.newExpiry(targets), 0)
		})
	}
}
