package metadata

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func (machine *StateMachine) loadSeals(store kv.Reader) error {
	machine.sealedBuckets = map[ids.BucketID]bool{}
	return kv.ScanPrefix(store, []byte{tableSeal}, func(key, value []byte) error {
		row, err := decodeRow[shardpb.SealRow](key, value)
		if row.GetIsSealed() {
			bucket, _ := parseName(key)
			machine.sealedBuckets[bucket] = true
		}
		return err
	})
}

// setSeal orders seals and unseals by their attempt. Within one attempt an unseal
// or a refused seal is final, so a delayed command cannot undo a later one.
func (apply *applier) setSeal(command *shardpb.SetSeal) error {
	bucket := ids.BucketID(command.GetBucketId())
	attempt := command.GetAttempt()
	row, err := readRow[shardpb.SealRow](apply.store, makeSealKey(bucket))
	if err != nil {
		return err
	}
	switch command.GetAction() {
	case shardpb.SetSeal_ACTION_UNSEAL:
		if attempt == RemovalAttempt {
			return apply.deleteRemovalSeal(bucket)
		}
		if attempt < row.GetAttempt() {
			return nil
		}
		return apply.writeSeal(bucket, attempt, false)
	case shardpb.SetSeal_ACTION_SEAL:
		return apply.sealBucket(bucket, attempt, row)
	case shardpb.SetSeal_ACTION_PURGE:
		if !row.GetIsSealed() || attempt != row.GetAttempt() {
			return reject(
				shardpb.Rejection_REJECTION_STALE_ATTEMPT, "bucket ID %d is not sealed by attempt %d", bucket, attempt,
			)
		}
		return apply.startBucketPurge(encodeBucketID(uint64(bucket)))
	case shardpb.SetSeal_ACTION_REMOVE:
		isLocked, err := apply.hasLockedVersions(bucket, command.GetWallUnixNanos())
		if err != nil {
			return err
		}
		if isLocked {
			return reject(shardpb.Rejection_REJECTION_OBJECT_LOCKED, "bucket ID %d", bucket)
		}
		if err := apply.writeSeal(bucket, max(attempt, row.GetAttempt()), true); err != nil {
			return err
		}
		return apply.startBucketDeletion(encodeBucketID(uint64(bucket)))
	default:
		return reject(shardpb.Rejection_REJECTION_MALFORMED, "unknown seal action %d", command.GetAction())
	}
}

func (apply *applier) sealBucket(bucket ids.BucketID, attempt uint64, row *shardpb.SealRow) error {
	hasObjects, err := hasVersions(apply.store, bucket)
	if err != nil {
		return err
	}
	hasEnded := row != nil && (attempt < row.GetAttempt() || attempt == row.GetAttempt() && !row.GetIsSealed())
	if !hasEnded {
		if err := apply.writeSeal(bucket, attempt, !hasObjects); err != nil {
			return err
		}
	}
	switch {
	case hasObjects:
		return reject(shardpb.Rejection_REJECTION_BUCKET_NOT_EMPTY, "bucket ID %d", bucket)
	case hasEnded:
		return reject(shardpb.Rejection_REJECTION_STALE_ATTEMPT, "attempt %d on bucket ID %d", attempt, bucket)
	}
	return nil
}

// hasVersions counts delete markers too, as S3 does.
func hasVersions(store kv.Reader, bucket ids.BucketID) (bool, error) {
	_, hasCurrent, err := readPrefix(store, makeNamePrefix(tableObject, bucket, ""), 0)
	if err != nil || hasCurrent {
		return hasCurrent, err
	}
	_, hasArchived, err := readPrefix(store, makeNamePrefix(tableArchive, bucket, ""), 0)
	return hasArchived, err
}

func (apply *applier) writeSeal(bucket ids.BucketID, attempt uint64, isSealed bool) error {
	if isSealed {
		apply.sealedBuckets[bucket] = true
	} else {
		delete(apply.sealedBuckets, bucket)
	}
	return writeRow(apply.store, makeSealKey(bucket), &shardpb.SealRow{Attempt: attempt, IsSealed: isSealed})
}

// checkUnsealed returns objecterror.ErrBucketSealed if bucket is sealed in store.
func checkUnsealed(store kv.Reader, bucket ids.BucketID) error {
	row, err := readRow[shardpb.SealRow](store, makeSealKey(bucket))
	if row.GetIsSealed() {
		return fmt.Errorf("bucket ID %d: %w", bucket, objecterror.ErrBucketSealed)
	}
	return err
}
