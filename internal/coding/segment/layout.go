// Package segment converts between the plaintext of a segment and its pieces:
// stripe layout, encryption, erasure coding and the Merkle commitment. It
// performs no I/O and reads no clock. docs/formats.md specifies the format.
//
// Verification of shares and construction of proofs are in package merkle, and
// error location is in package erasure.
package segment

import (
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// ShareSize is the size of a share in every stripe but the last, in bytes.
	// It is the share size of every piece's geometry, also for a piece that is
	// shorter.
	ShareSize = merkle.MaxShareSize
	// StripePlaintextSize is the plaintext size of every stripe but the last.
	StripePlaintextSize = stripeSize - tagSize

	stripeSize = ids.RequiredPieces * ShareSize
	// shareAlignment is the vector size of the coding kernels.
	shareAlignment = 64
)

// ErrInvalidSize is returned for a plaintext size outside 1 to ids.MaxSegmentSize.
var ErrInvalidSize = errors.New("invalid segment size")

// Layout describes the stripes and pieces of a segment. The embedded Geometry
// applies to each of its pieces.
type Layout struct {
	merkle.Geometry
	PlaintextSize int
}

// NewLayout returns the layout of a segment of plaintextSize bytes.
func NewLayout(plaintextSize int) (Layout, error) {
	if plaintextSize < 1 || plaintextSize > ids.MaxSegmentSize {
		return Layout{}, fmt.Errorf("plaintext size is %d, expected 1 to %d: %w",
			plaintextSize, ids.MaxSegmentSize, ErrInvalidSize)
	}
	const alignedStripeUnit = ids.RequiredPieces * shareAlignment
	fullStripeCount := (plaintextSize - 1) / StripePlaintextSize
	lastCiphertextSize := plaintextSize - fullStripeCount*StripePlaintextSize + tagSize
	lastShareSize := (lastCiphertextSize + alignedStripeUnit - 1) / alignedStripeUnit * shareAlignment
	return Layout{
		Geometry:      merkle.Geometry{PieceLength: fullStripeCount*ShareSize + lastShareSize, ShareSize: ShareSize},
		PlaintextSize: plaintextSize,
	}, nil
}

// FindStripes returns the stripes that contain length plaintext bytes from
// offset. The byte range must be non-empty and inside the segment.
func (layout Layout) FindStripes(offset, length int) merkle.StripeRange {
	first := offset / StripePlaintextSize
	return merkle.StripeRange{First: first, Count: (offset+length-1)/StripePlaintextSize - first + 1}
}

// GetPlaintextRange returns the position of the plaintext of stripes within the segment.
func (layout Layout) GetPlaintextRange(stripes merkle.StripeRange) (offset, length int) {
	offset = stripes.First * StripePlaintextSize
	return offset, min(stripes.GetEnd()*StripePlaintextSize, layout.PlaintextSize) - offset
}
