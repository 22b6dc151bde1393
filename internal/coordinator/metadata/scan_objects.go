package metadata

import (
	"bytes"
	"context"
	"slices"

	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// archiveCursorPrefix starts a cursor in tableArchive. One in tableObject starts with a bucket ID, and so with 0.
var archiveCursorPrefix = []byte{tableArchive}

// ScanObjects calls visit for up to limit versions of all buckets: first the current ones, then the others
// except delete markers. cursor is empty at first, and nextCursor after the last version.
func ScanObjects(store kv.Reader, cursor []byte, limit int, visit func(Object) error) (nextCursor []byte, err error) {
	position, isInArchive := bytes.CutPrefix(cursor, archiveCursorPrefix)
	if !isInArchive {
		rows, hasMore, err := readRange(store, makeIDKey(tableObject, position), []byte{tableObject + 1}, limit)
		if err != nil {
			return nil, err
		}
		if err := visitObjectRows(store, rows, visit); err != nil {
			return nil, err
		}
		if hasMore {
			return append(rows[len(rows)-1].key[1:], 0), nil
		}
		position = nil
		limit -= len(rows)
	}
	rows, hasMore, err := readRange(store, makeIDKey(tableArchive, position), []byte{tableArchive + 1}, limit)
	if err != nil {
		return nil, err
	}
	if len(rows) > 0 {
		position = append(rows[len(rows)-1].key[1:], 0)
	}
	if hasMore {
		nextCursor = slices.Concat(archiveCursorPrefix, position)
	}
	return nextCursor, visitObjectRows(store, rows, visit)
}

func visitObjectRows(store kv.Reader, rows []rawRow, visit func(Object) error) error {
	for _, raw := range rows {
		row, err := decodeRow[shardpb.ObjectRow](raw.key, raw.value)
		if err != nil {
			return err
		}
		if row.GetObject().GetIsDeleteMarker() {
			continue
		}
		row.Object.IsNoncurrent = raw.key[0] == tableArchive
		bucket, key := parseName(raw.key)
		if err := visit(newObject(store, bucket, key, row)); err != nil {
			return err
		}
	}
	return nil
}

// CountObjects counts all versions except delete markers, at the priority of yielder.
func CountObjects(ctx context.Context, store kv.Reader, yielder *processlimit.Yielder) (objectCount uint64, err error) {
	err = kv.ScanPrefix(store, []byte{tableObject}, func(_, _ []byte) error {
		objectCount++
		return yielder.CountRow(ctx)
	})
	if err != nil {
		return 0, err
	}
	err = kv.ScanPrefix(store, []byte{tableArchive}, func(key, value []byte) error {
		row, err := decodeObjectWithoutAttributes(key, value)
		if err != nil {
			return err
		}
		if !row.GetObject().GetIsDeleteMarker() {
			objectCount++
		}
		return yielder.CountRow(ctx)
	})
	return objectCount, err
}
