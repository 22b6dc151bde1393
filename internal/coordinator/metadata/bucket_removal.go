package metadata

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// RemovalAttempt is the attempt of the seal that RemoveBucket writes. It is above that of every deletion.
const RemovalAttempt = math.MaxUint64

// removeBucket deletes all rows of a bucket. The seal is last, because it refuses the
// writes that were authorized before the bucket's deletion.
func (apply *applier) removeBucket(command *shardpb.RemoveBucket) error {
	bucket := ids.BucketID(command.GetBucketId())
	isLocked, err := apply.hasLockedVersions(bucket, command.GetWallUnixNanos())
	if err != nil {
		return err
	}
	if isLocked {
		return apply.writeSeal(bucket, 0, true) // The leader repeats the command for a seal of any other attempt.
	}
	if err := apply.writeSeal(bucket, RemovalAttempt, true); err != nil {
		return err
	}
	id := encodeBucketID(command.GetBucketId())
	sealExpiry := apply.addTimeout(time.Duration(command.GetSealRetentionNanos()))
	apply.store.Set(makeTimerKey(sealExpiry, timerDeleteSeal, id), nil)
	return apply.startBucketDeletion(id)
}

// startBucketDeletion deletes the objects and uploads of the sealed bucket id, in this and later entries.
// Its caller has found that hasLockedVersions is false.
func (apply *applier) startBucketDeletion(id []byte) error {
	apply.deleteLockSummary(id)
	if err := apply.startDeletion(timerDeleteObjects, id); err != nil {
		return err
	}
	return apply.startBucketPurge(id)
}

// startBucketPurge deletes the rows that a sealed bucket without objects can have.
func (apply *applier) startBucketPurge(id []byte) error {
	if apply.featureVersion >= feature.Version4 {
		apply.store.Delete(makeConfigurationKey(decodeBucketID(id)))
		apply.deleteLockSummary(id)
		if err := apply.startDeletion(timerDeleteRetained, id); err != nil {
			return err
		}
	}
	return apply.startDeletion(timerDeleteUploads, id)
}

func (apply *applier) deleteLockSummary(id []byte) {
	if apply.featureVersion >= feature.Version4 {
		apply.store.Delete(makeLockSummaryKey(decodeBucketID(id)))
	}
}

func (apply *applier) deleteBucketObjects(bucket ids.BucketID) (isDone bool, err error) {
	_, hasNewLocks, err := apply.store.Get(makeLockSummaryKey(bucket))
	if err != nil || hasNewLocks || !apply.sealedBuckets[bucket] {
		return true, err // An override has revived the bucket, which may have new objects.
	}
	// The archive is first, so that the current versions outlast it.
	for _, table := range []table{tableArchive, tableObject} {
		isDone, err = apply.deleteRows(makeNamePrefix(table, bucket, ""), apply.purgeVersion)
		if err != nil || !isDone {
			return false, err
		}
	}
	return true, nil
}

// purgeVersion deletes a row of tableObject or tableArchive, and its content without retention. It keeps the
// archive's index exact, because an override can end the purge at any row.
func (apply *applier) purgeVersion(raw rawRow) error {
	row, err := decodeObjectWithoutAttributes(raw.key, raw.value)
	if err != nil {
		return err
	}
	if err := apply.deleteContent(row.GetContent()); err != nil {
		return err
	}
	if raw.key[0] == tableObject {
		apply.store.Delete(raw.key)
		return nil
	}
	bucket, key := parseName(raw.key)
	writer := versionWriter{apply: apply, keyVersions: keyVersions{store: apply.store, bucket: bucket, key: key}}
	return writer.removeArchived(row)
}

// deleteRemovalSeal deletes the seal of bucket if removeBucket wrote it.
func (apply *applier) deleteRemovalSeal(bucket ids.BucketID) error {
	row, err := readRow[shardpb.SealRow](apply.store, makeSealKey(bucket))
	if row.GetAttempt() == RemovalAttempt {
		apply.store.Delete(makeSealKey(bucket))
		delete(apply.sealedBuckets, bucket)
	}
	return err
}

// ReadSeals returns the seal row of each bucket that has one in store.
func ReadSeals(store kv.Reader) (map[ids.BucketID]*shardpb.SealRow, error) {
	seals := map[ids.BucketID]*shardpb.SealRow{}
	err := kv.ScanPrefix(store, []byte{tableSeal}, func(key, value []byte) (err error) {
		bucket, _ := parseName(key)
		seals[bucket], err = decodeRow[shardpb.SealRow](key, value)
		return err
	})
	return seals, err
}

// IsReconciled reports whether the last shardpb.RecordReconciliation in store has incarnation.
func IsReconciled(store kv.Reader, incarnation ids.Incarnation) (bool, error) {
	row, err := readRow[shardpb.RecordReconciliation](store, reconciliationKey)
	return row != nil && ids.Incarnation(row.Incarnation) == incarnation, err
}

// ListOccupiedBuckets returns the buckets with objects, uploads, archived versions or a configuration, once for
// each of these. It costs one seek each.
func ListOccupiedBuckets(store kv.Reader) (buckets []ids.BucketID, err error) {
	for _, table := range []table{tableObject, tableUpload, tableArchive, tableConfiguration} {
		iterator, err := store.NewIterator([]byte{table}, []byte{table + 1})
		if err != nil {
			return nil, err
		}
		for isValid := iterator.First(); isValid; {
			prefix := iterator.Key()[:bucketPrefixSize]
			buckets = append(buckets, decodeBucketID(prefix[1:]))
			isValid = iterator.SeekGE(kv.PrefixEnd(prefix))
		}
		if err := iterator.Close(); err != nil {
			return nil, err
		}
	}
	return buckets, nil
}

func decodeBucketID(id []byte) ids.BucketID { return ids.BucketID(binary.BigEndian.Uint64(id)) }
