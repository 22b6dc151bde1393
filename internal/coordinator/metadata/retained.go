package metadata

import (
	"cmp"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// The content of a destroyed version is retained for objectlimit.GetRetentionPeriod and while a gateway renews that,
// so that the downloads in progress finish.
// Its segment records move to tableRetainedSegment, which no scan reads: repair, audits, charges
// and garbage collection treat them as deleted, and the nodes serve the pieces from their trash. Its part, stream
// and extent rows stay in their tables. The shardpb.RetainedRow owns all of these rows.

// releaseContent disposes of the content of row, which the entry has removed from its table. row may be nil.
func (apply *applier) releaseContent(bucket ids.BucketID, row *shardpb.ObjectRow) error {
	object := row.GetObject()
	isSmallSegment := len(row.GetContent().GetSegmentId()) > 0 && object.GetSize() <= objectlimit.MaxUnretainedSize
	if apply.featureVersion < feature.Version4 || object.GetSize() == 0 || isSmallSegment {
		return apply.deleteContent(row.GetContent())
	}
	rowKey := makeRetainedKey(bucket, object.GetVersion())
	expiresAt := apply.addTimeout(objectlimit.GetRetentionPeriod(object.GetSize()))
	apply.store.Set(makeTimerKey(expiresAt, timerRetainedExpiry, rowKey), nil)
	retained := &shardpb.RetainedRow{Content: row.GetContent(), Size: object.GetSize(), PartCount: object.GetPartCount()}
	if apply.featureVersion >= feature.Version5 {
		retained.RetainedAt = int64(apply.now)
	}
	isDone, err := apply.retainSegments(rowKey, retained)
	if err == nil && !isDone {
		apply.store.Set(makeTimerKey(apply.now, timerRetainSegments, rowKey), nil)
	}
	return err
}

// continueRetention runs a timerRetainSegments.
func (apply *applier) continueRetention(rowKey []byte) (isDone bool, err error) {
	row, err := readRow[shardpb.RetainedRow](apply.store, rowKey)
	if err != nil || row == nil {
		return true, err
	}
	return apply.retainSegments(rowKey, row)
}

// retainSegments moves the records of row from its cursor on, within deleteBudget, and stores row.
func (apply *applier) retainSegments(rowKey []byte, row *shardpb.RetainedRow) (isDone bool, err error) {
	partCount := max(1, row.GetPartCount())
	for row.GetMovedPartCount() < partCount && apply.deleteBudget > 0 {
		if err := apply.retainNextPart(row); err != nil {
			return false, err
		}
	}
	return row.GetMovedPartCount() == partCount, writeRow(apply.store, rowKey, row)
}

// retainNextPart advances the cursor of row, to the next part if deleteBudget allows.
func (apply *applier) retainNextPart(row *shardpb.RetainedRow) error {
	content := row.GetContent()
	if row.GetPartCount() > 0 {
		part, err := Object{store: apply.store, content: content}.readPartRow(row.GetMovedPartCount() + 1)
		if err != nil {
			return err
		}
		content = part.GetContent()
		apply.deleteBudget--
	}
	if len(content.GetSegmentId()) > 0 {
		row.MovedPartCount++
		return apply.retainSegment(ids.SegmentID(content.GetSegmentId()))
	}
	if streamID := content.GetStreamId(); len(streamID) > 0 {
		hasMore, err := apply.retainExtents(streamID, row)
		if err != nil || hasMore {
			return err
		}
	}
	row.MovedPartCount++
	row.MovedOffset = 0
	return nil
}

func (apply *applier) retainExtents(streamID []byte, row *shardpb.RetainedRow) (hasMore bool, err error) {
	lower := makeExtentKey(streamID, row.GetMovedOffset()+1)
	upper := kv.PrefixEnd(makeIDKey(tableExtent, streamID))
	extentRows, hasMore, err := readRange(apply.store, lower, upper, apply.deleteBudget)
	if err != nil {
		return false, err
	}
	apply.deleteBudget -= len(extentRows)
	for _, extentRow := range extentRows {
		moved, err := decodeExtent(extentRow.key, extentRow.value)
		if err != nil {
			return false, err
		}
		if err := apply.retainSegment(moved.segmentID); err != nil {
			return false, err
		}
		row.MovedOffset = moved.getEndOffset()
	}
	return hasMore, nil
}

func (apply *applier) retainSegment(id ids.SegmentID) error {
	encoded, found, err := apply.store.Get(makeSegmentKey(id))
	if err != nil || !found {
		return err
	}
	apply.store.Set(makeRetainedSegmentKey(id), encoded)
	return apply.trashSegment(id, encoded)
}

// renewRetention has no effect once the nodes are expected to have purged the pieces, so that no reader delays an
// exit for longer.
func (apply *applier) renewRetention(command *shardpb.RenewRetention) error {
	rowKey := makeRetainedKey(ids.BucketID(command.GetBucketId()), command.GetVersion())
	row, err := readRow[shardpb.RetainedRow](apply.store, rowKey)
	if err != nil || row == nil {
		return err
	}
	row.RetainedAt = cmp.Or(row.GetRetainedAt(), int64(apply.now)) // A row of feature version 4 lacks it.
	if apply.now.Sub(clustertime.Time(row.GetRetainedAt())) > apply.trashLifetime {
		return nil
	}
	row.RenewedAt = int64(apply.now)
	return writeRow(apply.store, rowKey, row)
}

// expireRetained runs a timerRetainedExpiry. A renewal lasts for the shortest retention period.
func (apply *applier) expireRetained(timer rawRow, rowKey []byte) error {
	row, err := readRow[shardpb.RetainedRow](apply.store, rowKey)
	if err != nil {
		return err
	}
	if row.GetRenewedAt() != 0 && apply.postponeTimer(timer, row.GetRenewedAt()+int64(objectlimit.GetRetentionPeriod(0))) {
		return nil
	}
	return apply.deleteRetained(rowKey)
}

// downloadTimeout is the time after a destruction or a renewal in which a download renews the retention, even if
// one call fails.
const downloadTimeout = 3 * objectlimit.RetentionRenewalInterval

// ScanDownloadedSegments calls visit with each retained segment that a download may be reading at the time now of store.
func ScanDownloadedSegments(store kv.Reader, now clustertime.Time, visit func(record.View) error) error {
	return kv.ScanPrefix(store, []byte{tableRetained}, func(key, value []byte) error {
		row, err := decodeRow[shardpb.RetainedRow](key, value)
		if err != nil || now.Sub(clustertime.Time(max(row.GetRetainedAt(), row.GetRenewedAt()))) > downloadTimeout {
			return err
		}
		return visitContentSegments(retainedReader{store}, row.GetContent(), visit)
	})
}

// deleteRetained deletes the row with rowKey, if it exists, and its content.
func (apply *applier) deleteRetained(rowKey []byte) error {
	row, err := readRow[shardpb.RetainedRow](apply.store, rowKey)
	if err != nil || row == nil {
		return err
	}
	apply.store.Delete(rowKey)
	return apply.deleteContent(row.GetContent())
}

// ReadRetainedObject returns the retained content with the Object.version version, or objecterror.ErrObjectChanged.
// Its Info has only the version, the size and the part count.
func ReadRetainedObject(store kv.Reader, bucket ids.BucketID, version []byte) (Object, error) {
	row, err := readRow[shardpb.RetainedRow](store, makeRetainedKey(bucket, version))
	if err != nil {
		return Object{}, err
	}
	if row == nil {
		return Object{}, fmt.Errorf("version %x is not retained: %w", version, objecterror.ErrObjectChanged)
	}
	info := &metadatapb.Object{Version: version, Size: row.GetSize(), PartCount: row.GetPartCount()}
	return Object{
		Bucket: bucket, Info: info, IsRetained: true, store: retainedReader{store}, content: row.GetContent(),
	}, nil
}

// ReadRetainedSegment is ReadSegmentView that also finds the segments of retained content.
func ReadRetainedSegment(store kv.Reader, id ids.SegmentID) (record.View, error) {
	return ReadSegmentView(retainedReader{store}, id)
}

// retainedReader finds a segment record in either table, because large content moves in several entries.
type retainedReader struct{ kv.Reader }

func (reader retainedReader) Get(key []byte) (value []byte, found bool, err error) {
	value, found, err = reader.Reader.Get(key)
	if err != nil || found || key[0] != tableSegment {
		return value, found, err
	}
	return reader.Reader.Get(makeIDKey(tableRetainedSegment, key[1:]))
}
