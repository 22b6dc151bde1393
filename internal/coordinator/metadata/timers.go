package metadata

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// timerKind is the action of a timer row. A timer is due once the shard's time is
// above the time in its key, and is never created with a time in the past. The
// values are part of the stored format.
type timerKind byte

const (
	// timerResult holds the Result of a mutation and has no action.
	timerResult timerKind = iota + 1
	timerStreamExpiry
	// timerUploadExpiry holds the key of the upload's row.
	timerUploadExpiry
	timerDeleteStream
	timerDeletePendingParts
	timerDeleteCompletedParts
	// The next three have a bucket ID as their ID.
	timerDeleteUploads
	// timerTrashExpiry has the key of a trash row as its ID.
	timerTrashExpiry
	timerDeleteObjects
	timerDeleteSeal
	// timerTombstoneExpiry has the key of a tombstone as its ID.
	timerTombstoneExpiry
	// The next two have the key of a shardpb.RetainedRow as their ID.
	timerRetainSegments
	timerRetainedExpiry
	// timerDeleteRetained has a bucket ID as its ID.
	timerDeleteRetained
)

// addTimeout returns the time at which timeout ends. Overflow and negative values
// give the current time, since no timer may precede the sweep's cursor.
func (apply *applier) addTimeout(timeout time.Duration) clustertime.Time {
	return max(apply.now, apply.now.Add(timeout))
}

// readTimerCursor returns a lower bound of the timers' keys, so that the store does not iterate
// over the deletion markers of the timers that have already run.
func readTimerCursor(store kv.Reader) ([]byte, error) {
	cursor, found, err := store.Get(timerCursorKey)
	if !found {
		return makeTimerPrefix(0), err
	}
	return cursor, err
}

func readDueTimers(store kv.Reader, now clustertime.Time, limit int) (timers []rawRow, hasMore bool, err error) {
	cursor, err := readTimerCursor(store)
	if err != nil {
		return nil, false, err
	}
	return readRange(store, cursor, makeTimerPrefix(now), limit)
}

func (apply *applier) sweepTimers(rowLimit int) (*shardpb.Result, error) {
	apply.deleteBudget = rowLimit
	timers, hasMore, err := readDueTimers(apply.store, apply.now, rowLimit)
	if err != nil {
		return nil, err
	}
	result := &shardpb.Result{HasMore: hasMore}
	var cursor []byte
	for index, timer := range timers {
		cursor = timer.key
		isDone, err := apply.runTimer(timer)
		if err != nil {
			return nil, err
		}
		if !isDone {
			result.HasMore = true
			if apply.sweep.GetRequiresBucketGrace() {
				result.UploadBucketIds = listUploadBuckets(timers[index:])
			}
			break
		}
		apply.store.Delete(timer.key)
		apply.deleteBudget--
	}
	if cursor != nil {
		apply.store.Set(timerCursorKey, cursor)
	}
	return result, nil
}

func listUploadBuckets(timers []rawRow) (bucketIDs []uint64) {
	for _, timer := range timers {
		if kind, _ := parseTimerKey(timer.key); kind == timerUploadExpiry {
			bucket, _ := parseName(timer.value)
			bucketIDs = append(bucketIDs, uint64(bucket))
		}
	}
	slices.Sort(bucketIDs)
	return slices.Compact(bucketIDs)
}

func (apply *applier) runTimer(timer rawRow) (isDone bool, err error) {
	kind, id := parseTimerKey(timer.key)
	switch kind {
	case timerResult:
		return true, nil
	case timerDeleteSeal:
		return true, apply.deleteRemovalSeal(decodeBucketID(id))
	case timerTrashExpiry:
		apply.store.Delete(id)
		return true, nil
	case timerTombstoneExpiry:
		return true, apply.expireTombstone(timer, id)
	case timerRetainSegments:
		return apply.continueRetention(id)
	case timerRetainedExpiry:
		return true, apply.expireRetained(timer, id)
	case timerStreamExpiry:
		stream, err := readRow[shardpb.StreamRow](apply.store, makeIDKey(tableStream, id))
		expiresAt := extendExpiry(stream.GetExpiresAt(), stream.GetActiveAt(), apply.sweep.GetStreamGraceNanos())
		if err != nil || stream == nil || stream.GetIsClosed() || apply.postponeTimer(timer, expiresAt) {
			return true, err
		}
		return true, apply.abortStream(id)
	case timerUploadExpiry:
		return apply.expireUpload(timer)
	default:
		return apply.continueDeletion(kind, id)
	}
}

func (apply *applier) expireUpload(timer rawRow) (isDone bool, err error) {
	value, found, err := apply.store.Get(timer.value)
	if err != nil || !found {
		return true, err
	}
	upload, err := decodeUploadWithoutAttributes(timer.value, value)
	expiresAt := extendExpiry(upload.GetExpiresAt(), upload.GetActiveAt(), apply.sweep.GetUploadGraceNanos())
	expiresAt = max(expiresAt, int64(apply.uploadGraceEnd))
	if err != nil || apply.postponeTimer(timer, expiresAt) {
		return true, err
	}
	bucket, _ := parseName(timer.value)
	graceNanos, isListed := apply.sweep.GetBucketGraceNanos()[uint64(bucket)]
	switch {
	case !isListed && apply.sweep.GetRequiresBucketGrace():
		return false, nil
	case graceNanos > 0:
		apply.postponeTimer(timer, int64(apply.addTimeout(time.Duration(graceNanos))))
		return true, nil
	default:
		return true, apply.deleteUpload(timer.value)
	}
}

// getActivityTime returns the active_at of a stream or an upload that the entry extends.
func (apply *applier) getActivityTime() int64 {
	if apply.featureVersion < feature.Version3 {
		return 0
	}
	return int64(apply.now)
}

// extendExpiry applies a timeout that was raised after activeAt. A lowered one deletes nothing early.
func extendExpiry(expiresAt, activeAt, timeoutNanos int64) int64 {
	return max(expiresAt, activeAt+timeoutNanos)
}

// postponeTimer copies timer to expiresAt and returns true, unless that has passed.
func (apply *applier) postponeTimer(timer rawRow, expiresAt int64) bool {
	if clustertime.Time(expiresAt) < apply.now {
		return false
	}
	apply.store.Set(append(makeTimerPrefix(clustertime.Time(expiresAt)), timer.key[timerPrefixSize:]...), timer.value)
	return true
}

// deleteContent deletes the segments of an object or a part that the entry removes.
// content may be nil.
func (apply *applier) deleteContent(content *shardpb.ContentRef) error {
	switch {
	case len(content.GetSegmentId()) > 0:
		return apply.deleteSegment(ids.SegmentID(content.GetSegmentId()))
	case len(content.GetStreamId()) > 0:
		return apply.startDeletion(timerDeleteStream, content.GetStreamId())
	case len(content.GetUploadId()) > 0:
		return apply.startDeletion(timerDeleteCompletedParts, content.GetUploadId())
	}
	return nil
}

// startDeletion deletes as many rows as deleteBudget allows, and leaves a timer for
// the rest.
func (apply *applier) startDeletion(kind timerKind, id []byte) error {
	isDone, err := apply.continueDeletion(kind, id)
	if err == nil && !isDone {
		apply.store.Set(makeTimerKey(apply.now, kind, id), nil)
	}
	return err
}

// deletionTimerKinds are the kinds that startDeletion leaves.
var deletionTimerKinds = []timerKind{
	timerDeleteStream, timerDeletePendingParts, timerDeleteCompletedParts, timerDeleteObjects, timerDeleteUploads,
	timerDeleteRetained,
}

// HasPendingDeletion reports whether store, at its time now, has rows that a sweep has yet to delete.
func HasPendingDeletion(store kv.Reader, now clustertime.Time) (isPending bool, err error) {
	cursor, err := readTimerCursor(store)
	if err != nil {
		return false, err
	}
	iterator, err := store.NewIterator(cursor, makeTimerPrefix(now+1))
	if err != nil {
		return false, err
	}
	for isValid := iterator.First(); isValid && !isPending; isValid = iterator.Next() {
		isPending = slices.Contains(deletionTimerKinds, timerKind(iterator.Key()[timerPrefixSize]))
	}
	return isPending, iterator.Close()
}

func (apply *applier) continueDeletion(kind timerKind, id []byte) (isDone bool, err error) {
	switch kind {
	case timerDeleteStream:
		isDone, err = apply.deleteRows(makeIDKey(tableExtent, id), apply.deleteExtent)
		if isDone {
			apply.store.Delete(makeIDKey(tableStream, id))
		}
		return isDone, err
	case timerDeletePendingParts:
		return apply.deleteRows(makeIDKey(tablePendingPart, id), apply.deletePart)
	case timerDeleteCompletedParts:
		return apply.deleteRows(makeIDKey(tableCompletedPart, id), apply.deletePart)
	case timerDeleteObjects:
		return apply.deleteBucketObjects(decodeBucketID(id))
	case timerDeleteUploads:
		return apply.deleteRows(makeIDKey(tableUpload, id), func(row rawRow) error {
			return apply.deleteUpload(row.key)
		})
	case timerDeleteRetained:
		return apply.deleteRows(makeIDKey(tableRetained, id), func(row rawRow) error {
			return apply.deleteRetained(row.key)
		})
	default:
		return false, fmt.Errorf("timer for ID %x has unknown kind %d", id, kind)
	}
}

// deleteRows calls deleteRow for the rows with prefix, within deleteBudget.
func (apply *applier) deleteRows(prefix []byte, deleteRow func(rawRow) error) (isDone bool, err error) {
	if apply.deleteBudget <= 0 {
		return false, nil
	}
	rows, hasMore, err := readPrefix(apply.store, prefix, apply.deleteBudget)
	if err != nil {
		return false, err
	}
	apply.deleteBudget -= len(rows)
	for _, row := range rows {
		if err := deleteRow(row); err != nil {
			return false, err
		}
	}
	return !hasMore, nil
}

func (apply *applier) deleteExtent(row rawRow) error {
	deleted, err := decodeExtent(row.key, row.value)
	if err != nil {
		return err
	}
	apply.store.Delete(row.key)
	return apply.deleteSegment(deleted.segmentID)
}

func (apply *applier) deletePart(row rawRow) error {
	part, err := decodeRow[shardpb.PartRow](row.key, row.value)
	if err != nil {
		return err
	}
	apply.store.Delete(row.key)
	return apply.deleteContent(part.GetContent())
}

func encodeBucketID(bucketID uint64) []byte { return binary.BigEndian.AppendUint64(nil, bucketID) }
