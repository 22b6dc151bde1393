package metadata

import (
	"cmp"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// The event that starts a lifecycle age stores both clocks in the row of its version.

// getModifiedAt returns the shard time of the Object.ModifiedUnixNanos of row. In a row from before
// feature.Version5 without a sequence number, it is that of the commit's ticket.
func getModifiedAt(row *shardpb.ObjectRow) clustertime.Time {
	object := row.GetObject()
	return max(getIDTime(object.GetVersion()), clustertime.Time(object.GetSequence()), clustertime.Time(row.GetModifiedAt()))
}

// recordModification spares the field in a row whose other fields give the time within the shortest lifecycle.day.
func (apply *applier) recordModification(row *shardpb.ObjectRow) {
	if apply.featureVersion >= feature.Version5 && apply.now.Sub(getModifiedAt(row)) >= time.Second {
		row.ModifiedAt = int64(apply.now)
	}
}

// markNoncurrent takes a row that a newer version follows from now on, and reports whether it has changed it.
func (writer *versionWriter) markNoncurrent(row *shardpb.ObjectRow) (isChanged bool) {
	if writer.apply.featureVersion < feature.Version5 || row == nil || row.GetNoncurrentAt() != 0 {
		return false
	}
	row.NoncurrentUnixNanos = writer.mutation.GetWallUnixNanos()
	row.NoncurrentAt = int64(writer.apply.now)
	return true
}

// markLatest reverses markNoncurrent.
func markLatest(row *shardpb.ObjectRow) (isChanged bool) {
	isChanged = row.GetNoncurrentAt() != 0
	row.NoncurrentUnixNanos = 0
	row.NoncurrentAt = 0
	return isChanged
}

// maxDateCorrection exceeds the delay of a proposal plus the difference between the clocks of two leaders that agree
// with the majority. A version that was dated by a wrong clock does not pass a larger error on.
const maxDateCorrection = 10 * time.Second

// orderDate raises the date of object above that of previous, its key's latest version, which may be nil. Clients
// order and name versions by their milliseconds. Two delete markers may share one, so that a batch adds no drift.
func (apply *applier) orderDate(object, previous *metadatapb.Object) {
	if apply.featureVersion < feature.Version5 || previous == nil {
		return
	}
	earliestUnixNanos := getDateUnixNanos(previous)
	if !object.GetIsDeleteMarker() || !previous.GetIsDeleteMarker() {
		earliestUnixNanos = time.Unix(0, earliestUnixNanos).Truncate(time.Millisecond).Add(time.Millisecond).UnixNano()
	}
	switch correction := time.Duration(earliestUnixNanos - getDateUnixNanos(object)); {
	case correction <= 0 || correction > maxDateCorrection:
	case earliestUnixNanos < object.GetModifiedUnixNanos():
		object.UploadDateUnixNanos = earliestUnixNanos
	default:
		object.ModifiedUnixNanos = earliestUnixNanos
		object.UploadDateUnixNanos = 0
	}
}

// getDateUnixNanos returns the date of object in S3.
func getDateUnixNanos(object *metadatapb.Object) int64 {
	return cmp.Or(object.GetUploadDateUnixNanos(), object.GetModifiedUnixNanos())
}
