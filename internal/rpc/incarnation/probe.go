package incarnation

import (
	"encoding/binary"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// probeOffset is that of the incarnation in the segment ID of a probe. The bytes before it are 0, which is a creation
// time that no segment has.
const probeOffset = 8

// NewProbePiece returns the piece for which a coordinator of incarnation value asks a node, to extend its fleet lease.
// A node that has seen a higher incarnation refuses the order. Releases up to v0.4.0 ask for that of incarnation 0.
func NewProbePiece(value ids.Incarnation) (piece ids.PieceID) {
	binary.BigEndian.PutUint64(piece.Segment[probeOffset:], uint64(value))
	return piece
}

// ParseProbePiece is the inverse of NewProbePiece.
func ParseProbePiece(piece ids.PieceID) (value ids.Incarnation, isProbe bool) {
	value = ids.Incarnation(binary.BigEndian.Uint64(piece.Segment[probeOffset:]))
	return value, piece == NewProbePiece(value)
}
