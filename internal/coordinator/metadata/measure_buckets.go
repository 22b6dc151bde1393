package metadata

import (
	"context"

	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// MeasureBuckets returns, by bucket ID, the size of the rows of versions, multipart uploads and their pending
// parts. These are the rows whose number the stored content does not bound. It omits empty buckets, and runs
// at a lower priority than requests.
func MeasureBuckets(ctx context.Context, store kv.Reader, bucketIDs []uint64) (map[uint64]uint64, error) {
	bytesByBucket := map[uint64]uint64{}
	yielder := processlimit.NewYielder()
	for _, id := range bucketIDs {
		countRow := func(key, value []byte) error {
			bytesByBucket[id] += uint64(len(key) + len(value))
			return yielder.CountRow(ctx)
		}
		countUpload := func(key, value []byte) error {
			if err := countRow(key, value); err != nil {
				return err
			}
			return kv.ScanPrefix(store, makeIDKey(tablePendingPart, key[len(key)-idSize:]), countRow)
		}
		for _, table := range []table{tableObject, tableArchive, tableArchiveIndex} {
			if err := kv.ScanPrefix(store, makeNamePrefix(table, ids.BucketID(id), ""), countRow); err != nil {
				return nil, err
			}
		}
		if err := kv.ScanPrefix(store, makeNamePrefix(tableUpload, ids.BucketID(id), ""), countUpload); err != nil {
			return nil, err
		}
		// The seeks in an empty bucket count as a row.
		if err := yielder.CountRow(ctx); err != nil {
			return nil, err
		}
	}
	return bytesByBucket, nil
}
