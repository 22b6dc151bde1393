package metadata

import (
	"encoding/binary"
	"math"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// RemoveSeals amends the restored backup of a shard: it unseals each bucket that the
// control group, which was dumped at another time, still has.
func RemoveSeals(store kv.Transaction, bucketExists func(ids.BucketID) bool) error {
	var buckets []ids.BucketID
	err := kv.ScanPrefix(store, []byte{tableSeal}, func(key, _ []byte) error {
		if bucket, _ := parseName(key); bucketExists(bucket) {
			buckets = append(buckets, bucket)
		}
		return nil
	})
	for _, bucket := range buckets {
		store.Delete(makeSealKey(bucket))
	}
	return err
}

// PurgeDeletedBuckets amends the restored backup of a shard: it deletes the objects and
// uploads of each bucket that the control group lacks. The control group is dumped last,
// so such a bucket was emptied and deleted during the backup.
func PurgeDeletedBuckets(store kv.Transaction, bucketExists func(ids.BucketID) bool) error {
	// An unlimited budget deletes all content at once and creates no timer.
	apply := &applier{store: store, deleteBudget: math.MaxInt}
	for _, table := range []table{tableObject, tableUpload} {
		for lower := []byte{table}; ; {
			first, _, err := readRange(store, lower, []byte{table + 1}, 1)
			if err != nil {
				return err
			}
			if len(first) == 0 {
				break
			}
			prefix := first[0].key[:bucketPrefixSize]
			if !bucketExists(ids.BucketID(binary.BigEndian.Uint64(prefix[1:]))) {
				if _, err := apply.deleteRows(prefix, apply.deleteNamedRow); err != nil {
					return err
				}
			}
			lower = kv.PrefixEnd(prefix)
		}
	}
	return nil
}

// deleteNamedRow deletes an object or an upload with its content.
func (apply *applier) deleteNamedRow(row rawRow) error {
	if row.key[0] == tableUpload {
		return apply.deleteUpload(row.key)
	}
	_, err := apply.deleteObject(row.key, nil)
	return err
}
