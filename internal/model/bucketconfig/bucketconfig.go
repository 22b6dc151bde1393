// Package bucketconfig combines the configurations of one bucket, which the control group and each shard store.
package bucketconfig

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/proto/metadatapb"
)

// Merge returns a copy of the configuration with the higher revision, or of stored if they are equal. That copy
// is versioned and has object lock if either has. No request undoes those, but a group can lose the request,
// and a shard that has versions or locks must keep treating them as such. At most one argument is nil.
func Merge(stored, other *metadatapb.BucketConfiguration) *metadatapb.BucketConfiguration {
	newer, older := stored, other
	if stored == nil || other.GetRevision() > stored.GetRevision() {
		newer, older = other, stored
	}
	merged := proto.CloneOf(newer)
	if merged.GetVersioning() == metadatapb.Versioning_VERSIONING_UNVERSIONED {
		merged.Versioning = older.GetVersioning()
	}
	merged.ObjectLock = cmp.Or(merged.GetObjectLock(), older.GetObjectLock())
	if merged.GetObjectLock() != nil {
		merged.Versioning = metadatapb.Versioning_VERSIONING_ENABLED
	}
	return merged
}

// IsCovered reports whether merging other into stored changes nothing.
func IsCovered(stored, other *metadatapb.BucketConfiguration) bool {
	return other == nil || stored != nil && proto.Equal(Merge(stored, other), stored)
}

// GetCommonLock returns the strongest default retention that a version gets under both locks. It is nil
// unless both enable object lock.
func GetCommonLock(left, right *metadatapb.ObjectLock) *metadatapb.ObjectLock {
	if left == nil || right == nil {
		return nil
	}
	mode := min(left.GetDefaultMode(), right.GetDefaultMode()) // The values ascend by strength.
	switch {
	case mode == metadatapb.RetentionMode_RETENTION_MODE_NONE:
		return &metadatapb.ObjectLock{}
	case left.GetDefaultYears() > 0 && right.GetDefaultYears() > 0:
		return &metadatapb.ObjectLock{DefaultMode: mode, DefaultYears: min(left.GetDefaultYears(), right.GetDefaultYears())}
	default:
		return &metadatapb.ObjectLock{DefaultMode: mode, DefaultDays: min(getMinDays(left), getMinDays(right))}
	}
}

func getMinDays(lock *metadatapb.ObjectLock) uint32 {
	const minDaysPerYear = 365
	return lock.GetDefaultDays() + minDaysPerYear*lock.GetDefaultYears()
}
