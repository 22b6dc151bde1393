package metadata

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// The attributes of a row can have over 5,000 map entries, whose decoding and sorted encoding take milliseconds.
// So apply, and the reads that visit many rows, use the functions of this file, which decode no map.

// The field numbers of shardpb.ObjectRow.Object and shardpb.UploadRow.Upload, of the attributes in each of those two,
// and of the fields of metadatapb.Attributes.
const (
	objectField           protowire.Number = 1
	attributesField       protowire.Number = 7
	uploadAttributesField protowire.Number = 4
	contentHeadersField   protowire.Number = 1
	userMetadataField     protowire.Number = 2
	tagsField             protowire.Number = 3
	lockField             protowire.Number = 4
)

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

// parseMessageRecord returns the message in a record from cutField, or nil if that is absent or malformed.
func parseMessageRecord(record []byte) []byte {
	_, _, tagSize := protowire.ConsumeTag(record)
	message, _ := protowire.ConsumeBytes(record[max(tagSize, 0):])
	return message
}

// appendObjectRecord appends the record of objectField whose message consists of before and after.
func appendObjectRecord(buffer, before, after []byte) []byte {
	buffer = protowire.AppendTag(buffer, objectField, protowire.BytesType)
	buffer = protowire.AppendVarint(buffer, uint64(len(before)+len(after)))
	return append(append(buffer, before...), after...)
}

// cutAttributes separates an encoded row from the message in field of its object or upload. Without one, remainder is row.
func cutAttributes(row []byte, field protowire.Number) (remainder, attributes []byte) {
	rowStart, objectRecord, rowEnd := cutField(row, objectField)
	objectStart, attributesRecord, objectEnd := cutField(parseMessageRecord(objectRecord), field)
	attributes = parseMessageRecord(attributesRecord)
	if attributes == nil {
		return row, nil
	}
	return append(appendObjectRecord(slices.Clone(rowStart), objectStart, objectEnd), rowEnd...), attributes
}

func decodeObjectWithoutAttributes(key, value []byte) (*shardpb.ObjectRow, error) {
	remainder, _ := cutAttributes(value, attributesField)
	return decodeRow[shardpb.ObjectRow](key, remainder)
}

func decodeUploadWithoutAttributes(key, value []byte) (*shardpb.UploadRow, error) {
	remainder, _ := cutAttributes(value, uploadAttributesField)
	return decodeRow[shardpb.UploadRow](key, remainder)
}

// decodeOpaqueAttributes decodes only the lock. The maps become unknown fields that share the
// memory of encoded, so writeRow keeps them. It encodes them after the lock, unlike the maps of a result of decodeRow.
func decodeOpaqueAttributes(key, encoded []byte) (*metadatapb.Attributes, error) {
	encodedMaps, lockRecord, afterLock := cutField(encoded, lockField)
	if len(afterLock) > 0 {
		encodedMaps = slices.Concat(encodedMaps, afterLock)
	}
	attributes, err := decodeRow[metadatapb.Attributes](key, lockRecord)
	if err == nil {
		attributes.ProtoReflect().SetUnknown(encodedMaps)
	}
	return attributes, err
}

func decodeObjectWithOpaqueMaps(key, value []byte) (*shardpb.ObjectRow, error) {
	remainder, encoded := cutAttributes(value, attributesField)
	row, err := decodeRow[shardpb.ObjectRow](key, remainder)
	if err == nil && encoded != nil {
		row.Object.Attributes, err = decodeOpaqueAttributes(key, encoded)
	}
	return row, err
}

func decodeUploadWithOpaqueMaps(key, value []byte) (*shardpb.UploadRow, error) {
	remainder, encoded := cutAttributes(value, uploadAttributesField)
	row, err := decodeRow[shardpb.UploadRow](key, remainder)
	if err == nil && encoded != nil {
		row.Upload.Attributes, err = decodeOpaqueAttributes(key, encoded)
	}
	return row, err
}

// dropOpaqueMaps precedes the replacement of the maps with the numbers fields. Their opaque entries would remain otherwise.
func dropOpaqueMaps(attributes *metadatapb.Attributes, fields ...protowire.Number) {
	var kept []byte
	for encoded := attributes.ProtoReflect().GetUnknown(); len(encoded) > 0; {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 0 {
			size = len(encoded) // A read reports the malformed row.
		}
		if !slices.Contains(fields, number) {
			kept = append(kept, encoded[:size]...)
		}
		encoded = encoded[size:]
	}
	attributes.ProtoReflect().SetUnknown(kept)
}
