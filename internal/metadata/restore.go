package metadata

import (
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/kv"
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
