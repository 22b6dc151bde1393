package piecestore

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// recordMagic starts every record. Its last byte is the format version.
	recordMagic = "NBP\x01"
	headerSize  = 84
	// maxRecordSize is the largest length that an index entry can hold.
	maxRecordSize = 1<<24 - 1
	maxPathSize   = 1<<16 - 1
	pieceIDSize   = len(ids.SegmentID{}) + 1
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Metadata is the fixed-size part of a stored piece.
type Metadata struct {
	ID ids.PieceID
	// Root is the segment root. It never changes while the piece is stored.
	Root      ids.Hash
	ShareSize uint32
	// CommitDeadline is in the time of the segment's shard.
	CommitDeadline clustertime.Time
}

// Piece is the content of one record.
type Piece struct {
	Metadata
	// Path leads from the piece's root to Root.
	Path       []byte
	LeafHashes []byte
	Data       []byte
}

// header precedes the body of a record: path, leaf hashes, data.
type header struct {
	Metadata
	pathSize, leafHashesSize, dataSize int
	bodyChecksum                       uint32
}

func newHeader(piece *Piece) header {
	checksum := crc32.Checksum(piece.Path, checksumTable)
	checksum = crc32.Update(checksum, checksumTable, piece.LeafHashes)
	return header{
		Metadata: piece.Metadata,
		pathSize: len(piece.Path), leafHashesSize: len(piece.LeafHashes), dataSize: len(piece.Data),
		bodyChecksum: crc32.Update(checksum, checksumTable, piece.Data),
	}
}

func (h *header) getRecordSize() int { return headerSize + h.pathSize + h.leafHashesSize + h.dataSize }

func (h *header) matchesBody(body []byte) bool {
	return crc32.Checksum(body, checksumTable) == h.bodyChecksum
}

// computeHeaderChecksum binds a header to its log's secret salt and to its offset.
// Recovery searches damaged regions for headers, and must not accept one that a
// customer embedded in piece data.
func computeHeaderChecksum(encoded []byte, salt uint32, offset int64) uint32 {
	return crc32.Update(salt^uint32(offset), checksumTable, encoded[:headerSize-4])
}

func (h *header) appendEncoding(buffer []byte, salt uint32, offset int64) []byte {
	start := len(buffer)
	buffer = append(buffer, recordMagic...)
	buffer = append(appendPieceID(buffer, h.ID), 0)
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(h.pathSize))
	buffer = append(buffer, h.Root[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.CommitDeadline))
	for _, field := range [...]uint32{h.ShareSize, uint32(h.leafHashesSize), uint32(h.dataSize), h.bodyChecksum} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	return binary.LittleEndian.AppendUint32(buffer, computeHeaderChecksum(buffer[start:], salt, offset))
}

// parseHeader decodes the header at the start of encoded, which was read at offset.
func parseHeader(encoded []byte, salt uint32, offset int64) (h header, valid bool) {
	if len(encoded) < headerSize || string(encoded[:len(recordMagic)]) != recordMagic ||
		binary.LittleEndian.Uint32(encoded[80:]) != computeHeaderChecksum(encoded, salt, offset) {
		return h, false
	}
	h.ID = parsePieceID(encoded[4:])
	h.pathSize = int(binary.LittleEndian.Uint16(encoded[22:]))
	h.Root = ids.Hash(encoded[24:])
	h.CommitDeadline = clustertime.Time(binary.LittleEndian.Uint64(encoded[56:]))
	h.ShareSize = binary.LittleEndian.Uint32(encoded[64:])
	h.leafHashesSize = int(min(binary.LittleEndian.Uint32(encoded[68:]), maxRecordSize))
	h.dataSize = int(min(binary.LittleEndian.Uint32(encoded[72:]), maxRecordSize))
	h.bodyChecksum = binary.LittleEndian.Uint32(encoded[76:])
	return h, h.getRecordSize() <= maxRecordSize
}

// correctHeader decodes a header in which one byte is wrong. The result only identifies
// a damaged piece for its report: the record is never served.
func correctHeader(encoded []byte, salt uint32, offset int64) (h header, valid bool) {
	candidate := [headerSize]byte(encoded)
	for index := range candidate {
		for range 1 << 8 { // The last increment restores the byte.
			candidate[index]++
			if h, valid := parseHeader(candidate[:], salt, offset); valid {
				return h, true
			}
		}
	}
	return h, false
}

func appendPieceID(buffer []byte, id ids.PieceID) []byte {
	return append(append(buffer, id.Segment[:]...), byte(id.Number))
}

func parsePieceID(encoded []byte) ids.PieceID {
	return ids.PieceID{Segment: ids.SegmentID(encoded), Number: ids.PieceNumber(encoded[pieceIDSize-1])}
}
