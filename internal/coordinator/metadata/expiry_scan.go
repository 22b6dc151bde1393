package metadata

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/lifecycle"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// ExpiryScan finds what the lifecycle rules of one bucket expire in one shard, in pages that may use different views.
type ExpiryScan struct {
	bucket ids.BucketID
	policy lifecycle.Policy
	// tables are those that remain, and cursor is the next row key in the first of them, or nil.
	tables []table
	cursor []byte

	// These describe the versions of archivedKey that are newer than the next row of tableArchive.
	archivedKey string
	scannedAt   clustertime.Time
	successor   *shardpb.ObjectRow
	// newerCount counts the noncurrent ones that stay and are not delete markers.
	newerCount uint32
}

// NewExpiryScan returns a scan of the tables and the keys to which policy can apply.
func NewExpiryScan(bucket ids.BucketID, policy lifecycle.Policy) *ExpiryScan {
	scan := &ExpiryScan{bucket: bucket, policy: policy}
	if policy.ExpiresArchivedVersions() {
		scan.tables = append(scan.tables, tableArchive)
	}
	if policy.ExpiresCurrentVersions() {
		scan.tables = append(scan.tables, tableObject)
	}
	scan.tables = append(scan.tables, tableUpload)
	return scan
}

// IsDone reports whether ScanPage has read every row.
func (scan *ExpiryScan) IsDone() bool { return len(scan.tables) == 0 }

// expiryView is one view of a shard with its time.
type expiryView struct {
	store     kv.Reader
	clock     *shardpb.ClockRow
	shardTime clustertime.Time
	now       instant
}

// ScanPage reads up to rowLimit rows of one table of store, which is a view at the shard time now.
func (scan *ExpiryScan) ScanPage(store kv.Reader, now clustertime.Time, rowLimit int,
) (targets []*shardpb.ExpireVersions_Target, rowCount int, err error) {
	clock, err := readClock(store)
	if err != nil {
		return nil, 0, err
	}
	view := expiryView{store: store, clock: clock, shardTime: now, now: newInstant(clock, scan.policy.WallTime.UnixNano(), now)}
	prefix := makeNamePrefix(scan.tables[0], scan.bucket, scan.policy.GetCommonPrefix())
	if scan.cursor == nil {
		scan.cursor = prefix
	}
	rows, hasMore, err := readRange(store, scan.cursor, kv.PrefixEnd(prefix), rowLimit)
	if err != nil {
		return nil, 0, err
	}
	for _, row := range rows {
		target, err := scan.evaluateRow(view, row)
		if err != nil {
			return nil, 0, err
		}
		if target != nil {
			targets = append(targets, target)
		}
		scan.cursor = append(row.key, 0)
	}
	if !hasMore {
		scan.tables = scan.tables[1:]
		scan.cursor = nil
	}
	return targets, len(rows), nil
}

// getIDTime returns the shard time at which ids.NewSegmentID made id, or 0 for an empty one.
func getIDTime(id []byte) clustertime.Time {
	if len(id) != idSize {
		return 0
	}
	return clustertime.Time(binary.BigEndian.Uint64(id)&(1<<48-1)) * clustertime.Time(time.Millisecond)
}

func (view expiryView) getAge(wallUnixNanos int64, shardTime clustertime.Time) lifecycle.Age {
	elapsedMillis := view.now.elapsedMillis - toElapsedMillis(view.clock, shardTime)
	return lifecycle.Age{Since: time.Unix(0, wallUnixNanos), Elapsed: time.Duration(elapsedMillis) * time.Millisecond}
}

func (view expiryView) getVersionAge(row *shardpb.ObjectRow) lifecycle.Age {
	return view.getAge(row.GetObject().GetModifiedUnixNanos(), getModifiedAt(row))
}

// getNoncurrentAge takes the age of successor, the next newer version, for a row from before feature.Version5.
func (view expiryView) getNoncurrentAge(row, successor *shardpb.ObjectRow) lifecycle.Age {
	if row.GetNoncurrentAt() == 0 {
		return view.getVersionAge(successor)
	}
	return view.getAge(row.GetNoncurrentUnixNanos(), clustertime.Time(row.GetNoncurrentAt()))
}

// evaluateRow returns nil for a row that stays.
func (scan *ExpiryScan) evaluateRow(view expiryView, raw rawRow) (*shardpb.ExpireVersions_Target, error) {
	_, key := parseName(raw.key)
	if raw.key[0] == tableUpload {
		row, err := decodeUploadWithoutAttributes(raw.key, raw.value)
		upload := row.GetUpload()
		age := view.getAge(upload.GetCreatedUnixNanos(), getIDTime(upload.GetUploadId()))
		if err != nil || !scan.policy.IsUploadExpired(key, age) {
			return nil, err
		}
		return &shardpb.ExpireVersions_Target{
			Action: shardpb.ExpireVersions_ACTION_ABORT_UPLOAD, Key: key, Version: upload.GetUploadId(),
		}, nil
	}
	row, err := decodeRow[shardpb.ObjectRow](raw.key, raw.value)
	if err != nil {
		return nil, err
	}
	row.Object.Key = key
	if raw.key[0] == tableArchive {
		return scan.evaluateArchived(view, row)
	}
	if !scan.policy.IsCurrentExpired(row.GetObject(), view.getVersionAge(row)) {
		return nil, nil
	}
	return newExpiryTarget(shardpb.ExpireVersions_ACTION_EXPIRE_CURRENT, row.GetObject()), nil
}

// evaluateArchived takes the rows of a key from the newest to the oldest.
func (scan *ExpiryScan) evaluateArchived(view expiryView, row *shardpb.ObjectRow,
) (*shardpb.ExpireVersions_Target, error) {
	object := row.GetObject()
	if object.GetKey() != scan.archivedKey {
		versions, err := readKeyVersions(view.store, scan.bucket, object.GetKey())
		if err != nil {
			return nil, err
		}
		scan.archivedKey = object.GetKey()
		scan.successor = versions.current
		scan.scannedAt = view.shardTime
		scan.newerCount = 0
	}
	successor := scan.successor
	scan.successor = row
	if successor == nil {
		return scan.evaluateLatestMarker(view, row)
	}
	isExpired := scan.policy.IsNoncurrentExpired(object, view.getNoncurrentAge(row, successor), scan.newerCount)
	if isExpired && !isLocked(row, view.now, false) {
		target := newExpiryTarget(shardpb.ExpireVersions_ACTION_DELETE_NONCURRENT, object)
		target.ScannedAt = int64(scan.scannedAt)
		return target, nil
	}
	if !object.GetIsDeleteMarker() {
		scan.newerCount++
	}
	return nil, nil
}

func (scan *ExpiryScan) evaluateLatestMarker(view expiryView, row *shardpb.ObjectRow,
) (*shardpb.ExpireVersions_Target, error) {
	marker := row.GetObject()
	if !scan.policy.IsMarkerExpired(marker, view.getVersionAge(row)) {
		return nil, nil
	}
	versions := keyVersions{store: view.store, bucket: scan.bucket, key: marker.GetKey()}
	hasOlder, err := versions.hasOlderVersion(marker.GetSequence())
	if err != nil || hasOlder {
		return nil, err
	}
	return newExpiryTarget(shardpb.ExpireVersions_ACTION_DELETE_MARKER, marker), nil
}

func newExpiryTarget(action shardpb.ExpireVersions_Action, object *metadatapb.Object) *shardpb.ExpireVersions_Target {
	return &shardpb.ExpireVersions_Target{
		Action: action, Key: object.GetKey(), VersionId: cmp.Or(object.GetVersionId(), versionid.Null),
		Version: object.GetVersion(), Sequence: object.GetSequence(), UpdateCount: object.GetUpdateCount(),
	}
}
