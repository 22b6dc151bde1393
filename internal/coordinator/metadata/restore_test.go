package metadata

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestPurgeDeletedBucketsKeepsOnlyExistingBuckets(t *testing.T) {
	const keptBucket = testBucket + 1
	shard := newTestShard(t)
	for _, bucket := range []ids.BucketID{testBucket - 1, keptBucket, keptBucket + 1} {
		put := shard.newPut("small", &shardpb.NewContent{Record: shard.encodeRecord(100, 40)})
		put.BucketId = uint64(bucket)
		shard.expectMutation(put, nil)
	}
	stream, _ := shard.createStream(2*inlineDeleteRows, 100)
	shard.expectMutation(shard.newPut("large", stream), nil)
	shard.expectMutation(shard.newPart("pending", shard.createUpload("pending"), 1, &shardpb.NewContent{Record: shard.encodeRecord(100, 40)}), nil)

	store := shard.CloneStore()
	shard.expectError(PurgeDeletedBuckets(store, func(bucket ids.BucketID) bool { return bucket == keptBucket }), nil)
	for table, expectedCount := range map[table]int{tableObject: 1, tableSegment: 1, tableStream: 0, tableExtent: 0, tableUpload: 0, tablePendingPart: 0} {
		rowCount := 0
		shard.expectError(kv.ScanPrefix(store, []byte{table}, func(_, _ []byte) error { rowCount++; return nil }), nil)
		if rowCount != expectedCount {
			t.Errorf("table %c has %d rows, expected %d", table, rowCount, expectedCount)
		}
	}
	object, err := ReadObject(store, keptBucket, "small")
	shard.expectError(err, nil)
	_, _, err = object.FindSegment(0)
	shard.expectError(err, nil)
}
