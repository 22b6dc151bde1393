package metadata

import (
	"encoding/binary"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// versionWriter changes the versions of one key. addVersion and deleteVersion keep the invariants of keyVersions.
// Their callers check the lock of the version that they destroy, because a rejection must precede every write.
type versionWriter struct {
	keyVersions
	apply    *applier
	mutation *shardpb.Mutation
	// configuration is nil for a bucket that was never configured.
	configuration *metadatapb.BucketConfiguration
}

func (apply *applier) newVersionWriter(mutation *shardpb.Mutation, key string) (*versionWriter, error) {
	configuration, err := apply.mergeConfiguration(getBucket(mutation), mutation.GetBucketConfiguration())
	if err != nil {
		return nil, err
	}
	versions := keyVersions{
		store: apply.store, bucket: getBucket(mutation), key: key, hasOpaqueMaps: apply.featureVersion >= feature.Version5,
	}
	writer := &versionWriter{keyVersions: versions, apply: apply, mutation: mutation, configuration: configuration}
	return writer, writer.loadCurrent()
}

func (writer *versionWriter) isVersioned() bool {
	return writer.configuration.GetVersioning() != metadatapb.Versioning_VERSIONING_UNVERSIONED
}

func (writer *versionWriter) isVersioningEnabled() bool {
	return writer.configuration.GetVersioning() == metadatapb.Versioning_VERSIONING_ENABLED
}

// isDestroyedByOverwrite reports whether addVersion would destroy row.
func (writer *versionWriter) isDestroyedByOverwrite(row *shardpb.ObjectRow) bool {
	return !writer.isVersioningEnabled() && hasVersionID(row, versionid.Null)
}

// addVersion makes row, which may be a delete marker, the latest version. In a versioned bucket it assigns
// a sequence number, and a generated ID or else that of the null version, which it then replaces.
func (writer *versionWriter) addVersion(row *shardpb.ObjectRow, generatesID bool) error {
	if !writer.isVersioned() {
		writer.apply.recordModification(row)
		if err := writer.apply.releaseContent(writer.bucket, writer.current); err != nil {
			return err
		}
		return writer.writeCurrent(row)
	}
	latest, err := writer.findVersion("")
	if err != nil {
		return err
	}
	writer.assignID(row.GetObject(), latest.GetObject(), generatesID)
	writer.apply.orderDate(row.GetObject(), latest.GetObject())
	if hasVersionID(row, versionid.Null) {
		if err := writer.destroyNullVersion(); err != nil {
			return err
		}
		if latest, err = writer.findVersion(""); err != nil {
			return err
		}
	}
	if err := writer.supersedeVersion(latest); err != nil {
		return err
	}
	if !row.GetObject().GetIsDeleteMarker() {
		return writer.writeCurrent(row)
	}
	if err := writer.removeCurrent(); err != nil {
		return err
	}
	return writer.archiveRow(row)
}

// supersedeVersion stores the key's newest remaining version, which may be nil, as a noncurrent one.
func (writer *versionWriter) supersedeVersion(row *shardpb.ObjectRow) error {
	switch isChanged := writer.markNoncurrent(row); {
	case writer.current != nil:
		return writer.archiveRow(row)
	case isChanged:
		return writer.rewriteVersion(row)
	default:
		return nil
	}
}

// assignID derives the sequence number from the shard's time, so that it does not fall after a deletion.
func (writer *versionWriter) assignID(object, latest *metadatapb.Object, generatesID bool) {
	object.Sequence = max(uint64(writer.apply.now), latest.GetSequence()+1)
	object.VersionId = versionid.Null
	if generatesID {
		randomBytes := writer.mutation.GetId()[idSize-8:]
		object.VersionId = versionid.Format(object.GetSequence(), binary.BigEndian.Uint64(randomBytes))
	}
}

// deleteVersion destroys row, a result of findVersion. If it was the latest version, the next one takes its place.
func (writer *versionWriter) deleteVersion(row *shardpb.ObjectRow) error {
	if err := writer.destroyVersion(row); err != nil || !writer.isVersioned() {
		return err
	}
	if err := writer.recordReordering(); err != nil || writer.current != nil {
		return err
	}
	latest, err := writer.findVersion("")
	if err != nil || latest == nil {
		return err
	}
	wasNoncurrent := markLatest(latest)
	if latest.GetObject().GetIsDeleteMarker() {
		if !wasNoncurrent {
			return nil
		}
		return writer.rewriteVersion(latest)
	}
	if err := writer.removeArchived(latest); err != nil {
		return err
	}
	return writer.writeCurrent(latest)
}

// rewriteVersion stores a changed result of findVersion.
func (writer *versionWriter) rewriteVersion(row *shardpb.ObjectRow) error {
	if row == writer.current {
		return writer.writeCurrent(row)
	}
	return writeRow(writer.apply.store, makeArchiveKey(writer.bucket, writer.key, row.GetObject().GetSequence()), row)
}

func (writer *versionWriter) destroyNullVersion() error {
	row, err := writer.findVersion(versionid.Null)
	if err != nil || row == nil {
		return err
	}
	if row != writer.current {
		if err := writer.recordReordering(); err != nil {
			return err
		}
	}
	return writer.destroyVersion(row)
}

// recordReordering voids the expiries of the key's noncurrent versions that a scan has already selected.
// A scan accounts for its own deletions.
func (writer *versionWriter) recordReordering() error {
	if writer.mutation.GetExpireVersions() != nil {
		return nil
	}
	index, err := writer.readIndex()
	if err != nil || index == nil {
		return err
	}
	index.ReorderedAt = int64(writer.apply.now)
	return writeRow(writer.apply.store, makeArchiveIndexKey(writer.bucket, writer.key), index)
}

func (writer *versionWriter) destroyVersion(row *shardpb.ObjectRow) error {
	if err := writer.apply.releaseContent(writer.bucket, row); err != nil {
		return err
	}
	if row == writer.current {
		return writer.removeCurrent()
	}
	return writer.removeArchived(row)
}

func (writer *versionWriter) writeCurrent(row *shardpb.ObjectRow) error {
	writer.current = row
	return writeRow(writer.apply.store, makeObjectKey(writer.bucket, writer.key), row)
}

// removeCurrent leaves a tombstone even without a current row, so that no later version is dated before a
// delete marker.
func (writer *versionWriter) removeCurrent() error {
	removed := writer.current.GetObject()
	if removed != nil {
		writer.apply.store.Delete(makeObjectKey(writer.bucket, writer.key))
	}
	writer.current = nil
	return writer.apply.writeTombstone(writer.mutation, writer.key, removed)
}

// archiveRow takes a row that is newer than all archived ones.
func (writer *versionWriter) archiveRow(row *shardpb.ObjectRow) error {
	index, err := writer.readIndex()
	if err != nil {
		return err
	}
	if index == nil {
		index = &shardpb.ArchiveIndexRow{ReorderedAt: int64(writer.apply.now)}
	}
	sequence := row.GetObject().GetSequence()
	index.NewestSequence = sequence
	if hasVersionID(row, versionid.Null) {
		index.NullSequence = sequence
	}
	if err := writeRow(writer.apply.store, makeArchiveIndexKey(writer.bucket, writer.key), index); err != nil {
		return err
	}
	return writeRow(writer.apply.store, makeArchiveKey(writer.bucket, writer.key, sequence), row)
}

// removeArchived seeks from the removed row, and only if it was the newest. A seek from the start of the key would
// pass the store's deletion marker of every version removed before, which is quadratic in their number.
func (writer *versionWriter) removeArchived(row *shardpb.ObjectRow) error {
	store := writer.apply.store
	rowKey := makeArchiveKey(writer.bucket, writer.key, row.GetObject().GetSequence())
	store.Delete(rowKey)
	index, err := writer.readIndex()
	if err != nil || index == nil || index.GetNewestSequence() != row.GetObject().GetSequence() {
		return err
	}
	olderRows, _, err := readRange(store, rowKey, kv.PrefixEnd(makeArchivePrefix(writer.bucket, writer.key)), 1)
	if err != nil {
		return err
	}
	indexKey := makeArchiveIndexKey(writer.bucket, writer.key)
	if len(olderRows) == 0 {
		store.Delete(indexKey)
		return nil
	}
	index.NewestSequence = parseArchiveSequence(olderRows[0].key)
	return writeRow(store, indexKey, index)
}
