package metadata

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// ListingIndex has the rows that listings iterate over.
var ListingIndex = &kv.Index{
	Format:      "listing 1",
	Tables:      []byte{tableSeal, tableObject, tableUpload, tableArchive},
	AppendValue: appendListedFields,
}

// appendListedFields reduces a shardpb.ObjectRow to its object, without the attributes.
func appendListedFields(buffer, key, value []byte) []byte {
	if key[0] != tableObject && key[0] != tableArchive {
		return append(buffer, value...)
	}
	_, objectRecord, _ := cutField(value, objectField)
	object := parseMessageRecord(objectRecord)
	if object == nil {
		return append(buffer, value...) // A listing reports the malformed row.
	}
	before, _, after := cutField(object, attributesField)
	return appendObjectRecord(buffer, before, after)
}

// MergeShards returns the store of a listing of several shards, out of shardCount. It iterates only
// over the tables of ListingIndex, and gets only the rows that belong to an object key.
func MergeShards(shards kv.ShardsReader, shardCount int) kv.Reader {
	return mergedShards{ShardsReader: shards, shardCount: shardCount}
}

type mergedShards struct {
	kv.ShardsReader
	shardCount int
}

func (shards mergedShards) Get(rowKey []byte) (value []byte, found bool, err error) {
	bucket, key := parseName(rowKey)
	store := shards.GetShard(ids.LocateShard(bucket, key, shards.shardCount))
	if store == nil {
		return nil, false, nil
	}
	return store.Get(rowKey)
}

// checkAllUnsealed is checkUnsealed for a store that may have the seal rows of several shards.
func checkAllUnsealed(store kv.Reader, bucket ids.BucketID) error {
	return kv.ScanPrefix(store, makeSealKey(bucket), func(key, value []byte) error {
		row, err := decodeRow[shardpb.SealRow](key, value)
		if row.GetIsSealed() {
			return fmt.Errorf("bucket ID %d: %w", bucket, objecterror.ErrBucketSealed)
		}
		return err
	})
}
