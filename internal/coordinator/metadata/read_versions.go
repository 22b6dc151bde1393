package metadata

import (
	"cmp"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// keyVersions finds the versions of one key by point lookups.
//
// The latest version is the current row, in tableObject, unless it is a delete marker. All other versions, and
// all delete markers, are archived in tableArchive. So reads and listings of current objects never meet them.
// Invariants:
//   - The current row has a higher sequence number than every archived one.
//   - Without a current row, the newest archived one is a delete marker.
//   - The key has a shardpb.ArchiveIndexRow exactly if it has archived rows.
type keyVersions struct {
	store  kv.Reader
	bucket ids.BucketID
	key    string
	// current is nil if the key has no current row.
	current *shardpb.ObjectRow
	// hasOpaqueMaps selects decodeObjectWithOpaqueMaps.
	hasOpaqueMaps bool
	// readSize sums the version rows that have been read.
	readSize int
}

func readKeyVersions(store kv.Reader, bucket ids.BucketID, key string) (keyVersions, error) {
	versions := keyVersions{store: store, bucket: bucket, key: key}
	err := versions.loadCurrent()
	return versions, err
}

func (versions *keyVersions) loadCurrent() (err error) {
	versions.current, err = versions.readVersionRow(makeObjectKey(versions.bucket, versions.key))
	return err
}

func (versions *keyVersions) readVersionRow(rowKey []byte) (*shardpb.ObjectRow, error) {
	value, found, err := versions.store.Get(rowKey)
	versions.readSize += len(value)
	switch {
	case err != nil || !found:
		return nil, err
	case versions.hasOpaqueMaps:
		return decodeObjectWithOpaqueMaps(rowKey, value)
	default:
		return decodeRow[shardpb.ObjectRow](rowKey, value)
	}
}

// hasVersionID accepts a nil row. A version from before its bucket was versioned stores no ID.
func hasVersionID(row *shardpb.ObjectRow, id string) bool {
	return row != nil && cmp.Or(row.GetObject().GetVersionId(), versionid.Null) == id
}

// findVersion returns the version or the delete marker with id, the latest one if id is empty, or nil.
func (versions *keyVersions) findVersion(id string) (*shardpb.ObjectRow, error) {
	if id == "" && versions.current != nil || hasVersionID(versions.current, id) {
		return versions.current, nil
	}
	sequence, isArchived, err := versions.locateArchived(id)
	if err != nil || !isArchived {
		return nil, err
	}
	row, err := versions.readVersionRow(makeArchiveKey(versions.bucket, versions.key, sequence))
	if id != "" && !hasVersionID(row, id) {
		return nil, err
	}
	return row, err
}

// locateArchived returns the only sequence number that the archived row for id can have.
func (versions *keyVersions) locateArchived(id string) (sequence uint64, mayExist bool, err error) {
	switch id {
	case "":
		index, err := versions.readIndex()
		return index.GetNewestSequence(), index != nil, err
	case versionid.Null:
		index, err := versions.readIndex()
		return index.GetNullSequence(), index != nil, err
	default:
		sequence, mayExist = versionid.ParseSequence(id)
		return sequence, mayExist, nil
	}
}

func (versions *keyVersions) readIndex() (*shardpb.ArchiveIndexRow, error) {
	return readRow[shardpb.ArchiveIndexRow](versions.store, makeArchiveIndexKey(versions.bucket, versions.key))
}

// hasOlderVersion reports whether an archived row has a lower sequence number than sequence.
func (versions *keyVersions) hasOlderVersion(sequence uint64) (bool, error) {
	lower := append(makeArchiveKey(versions.bucket, versions.key, sequence), 0)
	_, hasOlder, err := readRange(versions.store, lower, kv.PrefixEnd(makeArchivePrefix(versions.bucket, versions.key)), 0)
	return hasOlder, err
}
