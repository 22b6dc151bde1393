package metadata

import (
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// The functions of this file let a tool write the dump of a shard directly. The keys
// of object rows sort by bucket ID and object key, and precede those of segment
// records, which sort by segment ID.

// EncodeObjectRow returns the row that a commit stores for an object of one segment.
func EncodeObjectRow(
	bucket ids.BucketID, key string, object *metadatapb.Object, segment ids.SegmentID,
) (rowKey, value []byte, err error) {
	value, err = proto.MarshalOptions{
		Deterministic: true,
	}.Marshal(&shardpb.ObjectRow{Object: object, Content: &shardpb.ContentRef{SegmentId: segment[:]}})
	return makeObjectKey(bucket, key), value, err
}

// EncodeSegmentKey returns the key of the record of segment id.
func EncodeSegmentKey(id ids.SegmentID) []byte { return makeSegmentKey(id) }
