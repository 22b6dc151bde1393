package metadata

import (
	"encoding/binary"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// table is the first byte of a store key. Integers in keys are big-endian.
// docs/formats.md describes each table.
type table = byte

const (
	tableConfiguration   table = 'a'
	tableSeal            table = 'b'
	tableCompletedPart   table = 'c'
	tableTrash           table = 'd'
	tableExtent          table = 'e'
	tableTombstone       table = 'g'
	tableArchiveIndex    table = 'i'
	tableLockSummary     table = 'k'
	tableSingleton       table = 'm'
	tableNode            table = 'n'
	tableObject          table = 'o'
	tablePendingPart     table = 'p'
	tableStream          table = 'r'
	tableSegment         table = 's'
	tableTimer           table = 't'
	tableUpload          table = 'u'
	tableArchive         table = 'v'
	tableRetained        table = 'w'
	tableRetainedSegment table = 'x'
)

const (
	// idSize is the size of a segment, stream, upload or mutation ID.
	idSize = len(ids.SegmentID{})
	// bucketPrefixSize is the size of a table byte and a bucket ID.
	bucketPrefixSize = 1 + 8
	// nameTerminator follows an encoded object key and sorts below all of its bytes.
	nameTerminator = 0x00
)

var (
	clockKey          = []byte{tableSingleton, 'c'}
	fleetKey          = []byte{tableSingleton, 'f'}
	historyKey        = []byte{tableSingleton, 'h'}
	reconciliationKey = []byte{tableSingleton, 'i'}
	repairCountersKey = []byte{tableSingleton, 'r'}
	timerCursorKey    = []byte{tableSingleton, 't'}
)

func makeIDKey(table table, id []byte) []byte {
	return append(append(make([]byte, 0, 1+len(id)+8), table), id...)
}

func makeSegmentKey(id ids.SegmentID) []byte { return makeIDKey(tableSegment, id[:]) }

func makeRetainedSegmentKey(id ids.SegmentID) []byte { return makeIDKey(tableRetainedSegment, id[:]) }

func makeRetainedKey(bucket ids.BucketID, version []byte) []byte {
	return append(makeNamePrefix(tableRetained, bucket, ""), version...)
}

func makeSealKey(bucket ids.BucketID) []byte { return makeNamePrefix(tableSeal, bucket, "") }

func makeConfigurationKey(bucket ids.BucketID) []byte {
	return makeNamePrefix(tableConfiguration, bucket, "")
}

func makeLockSummaryKey(bucket ids.BucketID) []byte {
	return makeNamePrefix(tableLockSummary, bucket, "")
}

func makeNodeKey(alias ids.NodeAlias) []byte {
	return binary.BigEndian.AppendUint32([]byte{tableNode}, uint32(alias))
}

// makeExtentKey orders a stream's extents by their end offset, so that one forward
// seek finds the extent that covers an offset.
func makeExtentKey(streamID []byte, endOffset uint64) []byte {
	return binary.BigEndian.AppendUint64(makeIDKey(tableExtent, streamID), endOffset)
}

func makePartKey(table table, uploadID []byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(makeIDKey(table, uploadID), number)
}

// makeNamePrefix returns the common prefix of the rows whose object key starts with
// prefix. Each byte is stored plus one. That preserves order, cannot overflow in
// UTF-8, and frees 0 for nameTerminator although object keys may contain U+0000.
func makeNamePrefix(table table, bucket ids.BucketID, prefix string) []byte {
	key := make([]byte, 0, bucketPrefixSize+len(prefix)+1+idSize)
	key = binary.BigEndian.AppendUint64(append(key, table), uint64(bucket))
	for index := range len(prefix) {
		key = append(key, prefix[index]+1)
	}
	return key
}

func makeObjectKey(bucket ids.BucketID, key string) []byte {
	return append(makeNamePrefix(tableObject, bucket, key), nameTerminator)
}

func makeArchiveIndexKey(bucket ids.BucketID, key string) []byte {
	return append(makeNamePrefix(tableArchiveIndex, bucket, key), nameTerminator)
}

func makeArchivePrefix(bucket ids.BucketID, key string) []byte {
	return append(makeNamePrefix(tableArchive, bucket, key), nameTerminator)
}

// makeArchiveKey orders the versions of a key from the newest to the oldest.
func makeArchiveKey(bucket ids.BucketID, key string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(makeArchivePrefix(bucket, key), ^sequence)
}

func parseArchiveSequence(rowKey []byte) uint64 {
	return ^binary.BigEndian.Uint64(rowKey[len(rowKey)-8:])
}

func makeTombstoneKey(bucket ids.BucketID, key string) []byte {
	return append(makeNamePrefix(tableTombstone, bucket, key), nameTerminator)
}

func makeUploadKey(bucket ids.BucketID, key string, uploadID []byte) []byte {
	return append(append(makeNamePrefix(tableUpload, bucket, key), nameTerminator), uploadID...)
}

// parseName returns the bucket and the object key in a row key that starts with a result of makeNamePrefix.
func parseName(rowKey []byte) (ids.BucketID, string) {
	name := make([]byte, 0, len(rowKey)-bucketPrefixSize)
	for _, encoded := range rowKey[bucketPrefixSize:] {
		if encoded == nameTerminator {
			break
		}
		name = append(name, encoded-1)
	}
	return ids.BucketID(binary.BigEndian.Uint64(rowKey[1:])), string(name)
}

// timerPrefixSize is the size of the table byte and the due time of a timer key.
const timerPrefixSize = 1 + 8

func makeTimerPrefix(due clustertime.Time) []byte {
	key := append(make([]byte, 0, timerPrefixSize+1+idSize), tableTimer)
	return binary.BigEndian.AppendUint64(key, uint64(due))
}

func makeTimerKey(due clustertime.Time, kind timerKind, id []byte) []byte {
	return append(append(makeTimerPrefix(due), byte(kind)), id...)
}

func parseTimerKey(key []byte) (kind timerKind, id []byte) {
	return timerKind(key[timerPrefixSize]), key[timerPrefixSize+1:]
}
