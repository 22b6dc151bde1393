package metadata

import (
	"cmp"
	"testing"
	"time"

	"github.com/nimbara/nimbara/proto/shardpb"
)

// applyAt proposes mutation with the wall time wallTime, and returns the date of the resulting object in S3.
func (shard *testShard) applyAt(wallTime time.Duration, mutation *shardpb.Mutation) (date time.Duration) {
	shard.t.Helper()
	mutation.WallUnixNanos = int64(wallTime)
	object := shard.expectMutation(mutation, nil).GetObject()
	return time.Duration(cmp.Or(object.GetUploadDateUnixNanos(), object.GetModifiedUnixNanos()))
}

func (shard *testShard) newStartedPut(key string, startedAt time.Duration) *shardpb.Mutation {
	mutation := shard.newPut(key, nil)
	mutation.GetCommitObject().StartedUnixNanos = int64(startedAt)
	return mutation
}

func TestPutDateIsItsStartUnlessAnotherVersionWasReadableLater(t *testing.T) {
	const commit = 10 * time.Hour
	const start = commit - time.Minute
	for name, test := range map[string]struct {
		previousKey                                   string
		startedAt, writtenAt, deletedAt, expectedDate time.Duration
	}{
		"deletion of another key":      {"other", start, start, start + 5*time.Second, start},
		"overwrite":                    {"key", start, time.Hour, 0, commit},
		"earlier deletion":             {"key", start, time.Hour, start - time.Second, start},
		"deletion during the upload":   {"key", start, time.Hour, start + 5*time.Second, start + 5*time.Second},
		"deletion in the first second": {"key", start + 2, start, start + 1, start + time.Second},
		"start before the tombstones":  {"other", time.Hour, start, 0, commit - tombstoneLifetime},
		"start after the commit":       {"other", commit + time.Hour, start, 0, commit},
	} {
		shard := newTestShard(t)
		shard.applyAt(test.writtenAt, shard.newPut(test.previousKey, nil))
		if test.deletedAt != 0 {
			shard.applyAt(test.deletedAt, shard.newDelete(test.previousKey))
		}
		if date := shard.applyAt(commit, shard.newStartedPut("key", test.startedAt)); date != test.expectedDate {
			t.Errorf("%s: the date is %s, expected %s", name, date, test.expectedDate)
		}
	}
}

func TestTombstoneOutlastsTheTimerOfAnEarlierDeletion(t *testing.T) {
	shard := newTestShard(t)
	for range 2 {
		shard.expectMutation(shard.newPut("key", nil), nil)
		shard.expectMutation(shard.newDelete("key"), nil)
		shard.sweepAfter(tombstoneLifetime * 3 / 4)
	}
	if count := shard.countRows(tableTombstone); count != 1 {
		t.Errorf("the shard has %d tombstones, expected 1", count)
	}
	shard.sweepAfter(tombstoneLifetime / 4)
	if count := shard.countRows(tableTombstone, tableTimer); count != 0 {
		t.Errorf("the shard has %d tombstones and timers, expected 0", count)
	}
}

func TestTombstoneLastsUntilTheCompletionOfAnUpload(t *testing.T) {
	const deletedAt = time.Minute
	shard := newTestShard(t)
	uploadID := shard.createUpload("key")
	shard.applyAt(0, shard.newPut("key", nil))
	shard.applyAt(deletedAt, shard.newDelete("key"))
	for range 5 {
		shard.expectMutation(shard.newPart("key", uploadID, 1, nil), nil)
		shard.sweepAfter(tombstoneLifetime / 2)
	}
	if date := shard.applyAt(3*tombstoneLifetime, shard.newCompletion("key", uploadID, 1)); date != deletedAt {
		t.Errorf("the date is %s, expected that of the deletion, %s", date, deletedAt)
	}
	shard.sweepAfter(tombstoneLifetime)
	if count := shard.countRows(tableTombstone); count != 0 {
		t.Errorf("the shard has %d tombstones, expected 0", count)
	}
}
