package metadata

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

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

// The field numbers of shardpb.ObjectRow.Object and metadatapb.Object.Attributes.
const (
	objectField     protowire.Number = 1
	attributesField protowire.Number = 7
)

// appendListedFields reduces a shardpb.ObjectRow to its object, without the attributes.
func appendListedFields(buffer, key, value []byte) []byte {
	if key[0] != tableObject && key[0] != tableArchive {
		return append(buffer, value...)
	}
	_, objectRecord, _ := cutField(value, objectField)
	_, _, tagSize := protowire.ConsumeTag(objectRecord)
	object, objectSize := protowire.ConsumeBytes(objectRecord[max(tagSize, 0):])
	if objectSize < 0 {
		return append(buffer, value...) // A listing reports the malformed row.
	}
	before, _, after := cutField(object, attributesField)
	buffer = protowire.AppendTag(buffer, objectField, protowire.BytesType)
	buffer = protowire.AppendVarint(buffer, uint64(len(before)+len(after)))
	return append(append(buffer, before...), after...)
}

// cutField slices message around the first record of field. Without one, before is message.
func cutField(message []byte, field protowire.Number) (before, record, after []byte) {
	for offset := 0; offset < len(message); {
		number, _, size := protowire.ConsumeField(message[offset:])
		if size < 0 {
			break
		}
		if number == field {
			return message[:offset], message[offset : offset+size], message[offset+size:]
		}
		offset += size
	}
	return message, nil, nil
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
