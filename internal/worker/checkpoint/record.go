package checkpoint

import (
	"slices"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// headerSize covers the piece number and the path, which precede the data of a record.
const headerSize = 1 + merkle.PathSize

// Record is one piece of a checkpoint. It references the content of its file.
type Record struct {
	Number     ids.PieceNumber
	Path, Data []byte
}

// AppendRecord appends a record to content. The caller fills its data, which is the last pieceLength bytes of the result.
func AppendRecord(content []byte, number ids.PieceNumber, path *[merkle.PathSize]byte, pieceLength int) []byte {
	content = append(content, byte(number))
	content = append(content, path[:]...)
	return slices.Grow(content, pieceLength)[:len(content)+pieceLength]
}

// ParseRecords returns the complete records of content that match root. It accepts any content.
func ParseRecords(content []byte, root ids.Hash, geometry merkle.Geometry) (records []Record) {
	recordSize := headerSize + geometry.PieceLength
	for ; len(content) >= recordSize; content = content[recordSize:] {
		record := Record{Number: ids.PieceNumber(content[0]), Path: content[1:headerSize], Data: content[headerSize:recordSize]}
		if _, err := merkle.VerifyPiece(nil, root, geometry, record.Number, record.Data, record.Path); err == nil {
			records = append(records, record)
		}
	}
	return records
}
