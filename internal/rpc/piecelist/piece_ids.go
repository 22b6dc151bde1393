package piecelist

import "github.com/nimbara/nimbara/internal/model/ids"

const (
	// PieceIDSize is the size of an entry in the piece_ids fields of package nodepb.
	PieceIDSize = idSize + 1
	// MaxFilterSize bounds nodepb.FindMissingPiecesRequest.Bits. It is half of the largest message of a node.
	MaxFilterSize = 32 << 10
)

// AppendPieceID appends the entry of piece to encoded.
func AppendPieceID(encoded []byte, piece ids.PieceID) []byte {
	return append(append(encoded, piece.Segment[:]...), byte(piece.Number))
}

// ParsePieceIDs returns the pieces of the complete entries in encoded. It does not validate them.
func ParsePieceIDs(encoded []byte) (pieces []ids.PieceID) {
	for ; len(encoded) >= PieceIDSize; encoded = encoded[PieceIDSize:] {
		pieces = append(pieces, ids.PieceID{Segment: ids.SegmentID(encoded), Number: ids.PieceNumber(encoded[idSize])})
	}
	return pieces
}
