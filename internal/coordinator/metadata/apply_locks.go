package metadata

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// The lock in a version's row decides whether it may be destroyed. The bucket's configuration decides only
// whether a lock may be set, so no loss or change of that configuration releases a version.

const (
	modeNone       = metadatapb.RetentionMode_RETENTION_MODE_NONE
	modeGovernance = metadatapb.RetentionMode_RETENTION_MODE_GOVERNANCE
	modeCompliance = metadatapb.RetentionMode_RETENTION_MODE_COMPLIANCE
	legalHoldOn    = metadatapb.LegalHold_LEGAL_HOLD_ON
)

// getLock accepts a nil row.
func getLock(row *shardpb.ObjectRow) *metadatapb.Lock {
	return row.GetObject().GetAttributes().GetLock()
}

// isRetentionActive reports whether row has a retention that one of the clocks has not passed.
func isRetentionActive(row *shardpb.ObjectRow, now instant) bool {
	retention := getLock(row).GetRetention()
	end := instant{retention.GetUntilUnixMillis(), row.GetRetentionEndMillis()}
	return retention.GetMode() != modeNone && now.getMillisUntil(end) > 0
}

func isRetentionBinding(row *shardpb.ObjectRow, now instant, bypassesGovernance bool) bool {
	isBypassed := bypassesGovernance && getLock(row).GetRetention().GetMode() == modeGovernance
	return !isBypassed && isRetentionActive(row, now)
}

// isLocked reports whether row, which may be nil, must not be destroyed.
func isLocked(row *shardpb.ObjectRow, now instant, bypassesGovernance bool) bool {
	return getLock(row).GetLegalHold() == legalHoldOn || isRetentionBinding(row, now, bypassesGovernance)
}

func (writer *versionWriter) getNow() instant {
	return newInstant(writer.apply.clock, writer.mutation.GetWallUnixNanos(), writer.apply.now)
}

// getConfirmedNow returns the time that decides whether a retention has ended.
func (writer *versionWriter) getConfirmedNow() instant {
	if writer.mutation.ConfirmedUnixNanos == nil {
		return writer.getNow()
	}
	return newInstant(writer.apply.clock, writer.mutation.GetConfirmedUnixNanos(), writer.apply.now)
}

// findOverwritten returns the version that addVersion would destroy, or nil.
func (writer *versionWriter) findOverwritten() (*shardpb.ObjectRow, error) {
	switch writer.configuration.GetVersioning() {
	case metadatapb.Versioning_VERSIONING_UNVERSIONED:
		return writer.current, nil
	case metadatapb.Versioning_VERSIONING_SUSPENDED:
		return writer.findVersion(versionid.Null)
	default:
		return nil, nil
	}
}

// checkOverwrite returns a rejection unless the mutation may destroy or modify row, which may be nil.
func (writer *versionWriter) checkOverwrite(row *shardpb.ObjectRow) error {
	switch {
	case row == nil, row.GetObject().GetIsDeleteMarker():
		return nil
	case isLocked(row, writer.getConfirmedNow(), false):
		return reject(shardpb.Rejection_REJECTION_OBJECT_LOCKED, "the write would destroy a locked version")
	case writer.mutation.GetForbidsDestruction():
		return reject(shardpb.Rejection_REJECTION_DESTRUCTION_FORBIDDEN,
			"the write would destroy a version, and the access key may not delete")
	default:
		return nil
	}
}

// checkCommit returns a rejection unless commitVersion may add a version with attributes.
func (writer *versionWriter) checkCommit(attributes *metadatapb.Attributes) error {
	if attributes.GetLock() != nil && writer.configuration.GetObjectLock() == nil {
		return rejectDisabledLock(writer.bucket)
	}
	overwritten, err := writer.findOverwritten()
	if err != nil {
		return err
	}
	return writer.checkOverwrite(overwritten)
}

// checkLockEnabled returns a rejection unless the versions in the bucket of mutation may have locks.
func (apply *applier) checkLockEnabled(mutation *shardpb.Mutation) error {
	configuration, err := apply.mergeConfiguration(getBucket(mutation), mutation.GetBucketConfiguration())
	if err == nil && configuration.GetObjectLock() == nil {
		return rejectDisabledLock(getBucket(mutation))
	}
	return err
}

func rejectDisabledLock(bucket ids.BucketID) error {
	return reject(shardpb.Rejection_REJECTION_OBJECT_LOCK_DISABLED, "bucket ID %d", bucket)
}

// lockNewVersion gives row the lock that its attributes request, or the bucket's default retention.
func (writer *versionWriter) lockNewVersion(row *shardpb.ObjectRow) error {
	requested := getLock(row)
	defaults := writer.configuration.GetObjectLock()
	if requested == nil && defaults.GetDefaultMode() == modeNone {
		return nil
	}
	change := &metadatapb.Lock{Retention: requested.GetRetention(), LegalHold: requested.GetLegalHold()}
	if change.GetRetention().GetMode() == modeNone {
		now := time.Unix(0, writer.mutation.GetWallUnixNanos()).UTC()
		until := now.AddDate(int(defaults.GetDefaultYears()), 0, int(defaults.GetDefaultDays()))
		change.Retention = &metadatapb.Retention{Mode: defaults.GetDefaultMode(), UntilUnixMillis: until.UnixMilli()}
	}
	if requested != nil {
		row.Object.Attributes.Lock = nil
	}
	return writer.changeLock(row, change)
}

func isExtension(present, requested *metadatapb.Retention) bool {
	return requested.GetMode() == present.GetMode() && requested.GetUntilUnixMillis() >= present.GetUntilUnixMillis()
}

// changeLock applies the fields that change has to row, which the caller stores, and to the bucket's summary.
func (writer *versionWriter) changeLock(row *shardpb.ObjectRow, change *metadatapb.Lock) error {
	previous := getLock(row)
	lock := &metadatapb.Lock{Retention: previous.GetRetention(), LegalHold: previous.GetLegalHold()}
	if change.GetLegalHold() != metadatapb.LegalHold_LEGAL_HOLD_UNSET {
		lock.LegalHold = change.GetLegalHold()
	}
	switch retention := change.GetRetention(); {
	case retention == nil:
	case retention.GetMode() == modeNone:
		lock.Retention = nil
		row.RetentionEndMillis = 0
	default:
		now := writer.getNow()
		endMillis := now.elapsedMillis + retention.GetUntilUnixMillis() - now.wallUnixMillis
		// A wall clock that is ahead must not shorten a retention by extending it.
		if isExtension(previous.GetRetention(), retention) {
			endMillis = max(endMillis, row.GetRetentionEndMillis())
		}
		lock.Retention = retention
		row.RetentionEndMillis = endMillis
	}
	if row.GetObject().GetAttributes() == nil {
		row.Object.Attributes = &metadatapb.Attributes{}
	}
	row.Object.Attributes.Lock = lock
	return writer.updateLockSummary(row, previous.GetLegalHold() == legalHoldOn)
}

// updateLockSummary follows each change of the lock of row. The summary is exact, because no compliance
// retention is shortened, and no version is destroyed during one or during a legal hold.
func (writer *versionWriter) updateLockSummary(row *shardpb.ObjectRow, hadLegalHold bool) error {
	retention := getLock(row).GetRetention()
	hasLegalHold := getLock(row).GetLegalHold() == legalHoldOn
	if retention.GetMode() != modeCompliance && hasLegalHold == hadLegalHold {
		return nil
	}
	rowKey := makeLockSummaryKey(writer.bucket)
	summary, err := readRow[shardpb.LockSummaryRow](writer.apply.store, rowKey)
	if err != nil {
		return err
	}
	if summary == nil {
		summary = &shardpb.LockSummaryRow{}
	}
	if retention.GetMode() == modeCompliance {
		summary.UntilUnixMillis = max(summary.GetUntilUnixMillis(), retention.GetUntilUnixMillis())
		summary.RetentionEndMillis = max(summary.GetRetentionEndMillis(), row.GetRetentionEndMillis())
	}
	if hasLegalHold {
		summary.LegalHoldCount++
	}
	if hadLegalHold {
		summary.LegalHoldCount--
	}
	return writeRow(writer.apply.store, rowKey, summary)
}

func (apply *applier) lockObject(mutation *shardpb.Mutation, command *shardpb.LockObject) (*shardpb.Result, error) {
	writer, err := apply.newVersionWriter(mutation, mutation.GetKey())
	if err != nil {
		return nil, err
	}
	if writer.configuration.GetObjectLock() == nil {
		return nil, rejectDisabledLock(writer.bucket)
	}
	if err := checkRetentionDate(command.GetLock().GetRetention(), mutation.GetWallUnixNanos()); err != nil {
		return nil, err
	}
	row, err := writer.findLockTarget(command)
	if err != nil {
		return nil, err
	}
	if err := writer.changeLock(row, command.GetLock()); err != nil {
		return nil, err
	}
	if err := writer.rewriteVersion(row); err != nil {
		return nil, err
	}
	return summarizeObject(row), nil
}

// checkNewRetention takes the attributes of an upload that began at startedUnixNanos.
func (apply *applier) checkNewRetention(attributes *metadatapb.Attributes, startedUnixNanos int64) error {
	if apply.featureVersion < feature.Version5 {
		return nil
	}
	return checkRetentionDate(attributes.GetLock().GetRetention(), startedUnixNanos)
}

func checkRetentionDate(retention *metadatapb.Retention, wallUnixNanos int64) error {
	if retention.GetMode() != modeNone && retention.GetUntilUnixMillis() <= wallUnixNanos/int64(time.Millisecond) {
		return reject(shardpb.Rejection_REJECTION_MALFORMED,
			"the retention ends at %s, expected a date in the future", formatRetentionEnd(retention))
	}
	return nil
}

func formatRetentionEnd(retention *metadatapb.Retention) string {
	return time.UnixMilli(retention.GetUntilUnixMillis()).UTC().Format(time.RFC3339)
}

// findLockTarget returns the version that command names, provided that its retention permits the change.
func (writer *versionWriter) findLockTarget(command *shardpb.LockObject) (*shardpb.ObjectRow, error) {
	row, err := writer.findVersion(command.GetVersionId())
	present := getLock(row).GetRetention()
	requested := command.GetLock().GetRetention()
	switch {
	case err != nil:
		return nil, err
	case row == nil && command.GetVersionId() == "":
		return nil, reject(shardpb.Rejection_REJECTION_OBJECT_NOT_FOUND, "no object to lock")
	case row == nil:
		return nil, reject(shardpb.Rejection_REJECTION_VERSION_NOT_FOUND, "version ID %q", command.GetVersionId())
	case row.GetObject().GetIsDeleteMarker():
		return nil, reject(
			shardpb.Rejection_REJECTION_VERSION_IS_DELETE_MARKER, "version ID %q", row.GetObject().GetVersionId(),
		)
	case requested != nil && !isExtension(present, requested) &&
		isRetentionBinding(row, writer.getConfirmedNow(), command.GetBypassesGovernance()):
		return nil, reject(shardpb.Rejection_REJECTION_OBJECT_LOCKED,
			"the retention until %s can only be extended in its mode", formatRetentionEnd(present))
	default:
		return row, nil
	}
}

// LockDuration states how long the locks that nobody can bypass keep a bucket from being removed.
type LockDuration struct {
	RetentionMillis int64
	HasLegalHold    bool
}

// ReadLockDuration returns the zero value if bucket may be removed from store, a shard's view at the time now.
func ReadLockDuration(store kv.Reader, bucket ids.BucketID, wallUnixNanos int64, now clustertime.Time,
) (LockDuration, error) {
	summary, err := readRow[shardpb.LockSummaryRow](store, makeLockSummaryKey(bucket))
	if err != nil || summary == nil {
		return LockDuration{}, err
	}
	clock, err := readClock(store)
	end := instant{summary.GetUntilUnixMillis(), summary.GetRetentionEndMillis()}
	return LockDuration{
		RetentionMillis: newInstant(clock, wallUnixNanos, now).getMillisUntil(end),
		HasLegalHold:    summary.GetLegalHoldCount() > 0,
	}, err
}

func (apply *applier) hasLockedVersions(bucket ids.BucketID, wallUnixNanos int64) (bool, error) {
	duration, err := ReadLockDuration(apply.store, bucket, wallUnixNanos, apply.now)
	return duration != LockDuration{}, err
}
