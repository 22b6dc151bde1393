package metadata

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// An object's date in S3 is the start of its upload, so that a sync detects a source that changed meanwhile.
// The key's previous version, replaced or deleted, gives it a lower bound, so that readers detect the overwrite.
// journal/bugs/requests-2-late-last-modified-hides-change.md shows where the two conflict.

// tombstoneLifetime bounds how far the date of a put precedes its commit. The tombstone of a key with
// an unfinished multipart upload lasts longer.
const tombstoneLifetime = time.Hour

// computePutDate returns Object.UploadDateUnixNanos for the CommitObject of mutation. replaced may be nil.
func (apply *applier) computePutDate(mutation *shardpb.Mutation, replaced *metadatapb.Object) (int64, error) {
	startedUnixNanos := mutation.GetCommitObject().GetStartedUnixNanos()
	if startedUnixNanos == 0 || replaced != nil {
		return 0, nil // A sync may have copied replaced at any time before the commit.
	}
	return apply.boundDate(mutation, max(startedUnixNanos, mutation.GetWallUnixNanos()-int64(tombstoneLifetime)))
}

// computeMultipartDate is computePutDate for the completion of upload. As at Amazon, an overwrite
// has the date of its initiation too.
func (apply *applier) computeMultipartDate(
	mutation *shardpb.Mutation, upload *metadatapb.Upload, replaced *metadatapb.Object,
) (int64, error) {
	return apply.boundDate(mutation, max(upload.GetCreatedUnixNanos(), getSecondAfterCommit(replaced)))
}

// getSecondAfterCommit returns the first time that date conditions distinguish from every date of object.
func getSecondAfterCommit(object *metadatapb.Object) (unixNanos int64) {
	return time.Unix(0, object.GetModifiedUnixNanos()).Truncate(time.Second).Add(time.Second).UnixNano()
}

// boundDate raises dateUnixNanos to the bound in the tombstone of mutation's key. It returns 0 unless
// the result precedes the commit.
func (apply *applier) boundDate(mutation *shardpb.Mutation, dateUnixNanos int64) (int64, error) {
	rowKey := makeTombstoneKey(getBucket(mutation), mutation.GetKey())
	tombstone, err := readRow[shardpb.TombstoneRow](apply.store, rowKey)
	dateUnixNanos = max(dateUnixNanos, tombstone.GetEarliestDateUnixNanos())
	if err != nil || dateUnixNanos >= mutation.GetWallUnixNanos() {
		return 0, err
	}
	return dateUnixNanos, nil
}

// writeTombstone records that mutation has removed deleted from key, or has found it absent if deleted is nil.
func (apply *applier) writeTombstone(mutation *shardpb.Mutation, key string, deleted *metadatapb.Object) error {
	if apply.featureVersion < feature.Version3 {
		return nil
	}
	rowKey := makeTombstoneKey(getBucket(mutation), key)
	earliestDateUnixNanos := getSecondAfterCommit(deleted)
	if deleted == nil {
		previous, err := readRow[shardpb.TombstoneRow](apply.store, rowKey)
		if err != nil {
			return err
		}
		earliestDateUnixNanos = previous.GetEarliestDateUnixNanos()
	}
	expiresAt := apply.addTimeout(tombstoneLifetime)
	apply.store.Set(makeTimerKey(expiresAt, timerTombstoneExpiry, rowKey), nil)
	return writeRow(apply.store, rowKey, &shardpb.TombstoneRow{
		EarliestDateUnixNanos: max(mutation.GetWallUnixNanos(), earliestDateUnixNanos),
		ExpiresAt:             int64(expiresAt),
	})
}

// expireTombstone runs the timer of the tombstone with rowKey.
func (apply *applier) expireTombstone(timer rawRow, rowKey []byte) error {
	tombstone, err := readRow[shardpb.TombstoneRow](apply.store, rowKey)
	if err != nil || tombstone == nil {
		return err
	}
	if clustertime.Time(tombstone.GetExpiresAt()) >= apply.now {
		return nil // A later deletion has its own timer.
	}
	bucket, key := parseName(rowKey)
	_, hasUploads, err := readPrefix(apply.store, makeUploadKey(bucket, key, nil), 0)
	if err != nil {
		return err
	}
	if hasUploads {
		apply.postponeTimer(timer, int64(apply.addTimeout(tombstoneLifetime)))
	} else {
		apply.store.Delete(rowKey)
	}
	return nil
}
