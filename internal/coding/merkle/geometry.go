package merkle

import (
	"errors"
	"fmt"
)

const (
	// MaxStripeCount is the number of stripes in a segment of ids.MaxSegmentSize.
	MaxStripeCount = 566
	// MaxShareSize is the share size of the current format in bytes.
	MaxShareSize = 4096
	// MaxPieceLength bounds the length of a piece in bytes.
	MaxPieceLength = MaxStripeCount * MaxShareSize
)

// ErrInvalidGeometry is returned for a piece length, share size, piece number
// or stripe range that is out of bounds.
var ErrInvalidGeometry = errors.New("invalid piece geometry")

// Geometry describes how a piece divides into shares. Every share has ShareSize
// bytes, except that the last may be shorter. Methods other than Validate and
// ValidateRange require a valid Geometry and a valid range.
type Geometry struct {
	PieceLength int
	ShareSize   int
}

// StripeRange is Count consecutive stripes starting at index First.
type StripeRange struct {
	First int
	Count int
}

// GetEnd returns the index after the last stripe of the range.
func (stripes StripeRange) GetEnd() int { return stripes.First + stripes.Count }

// NewGeometry returns a validated Geometry.
func NewGeometry(pieceLength, shareSize int) (Geometry, error) {
	geometry := Geometry{PieceLength: pieceLength, ShareSize: shareSize}
	return geometry, geometry.Validate()
}

// Validate returns ErrInvalidGeometry unless the geometry is within
// MaxShareSize and MaxStripeCount.
func (geometry Geometry) Validate() error {
	if geometry.ShareSize < 1 || geometry.ShareSize > MaxShareSize {
		return fmt.Errorf("share size is %d, expected 1 to %d: %w",
			geometry.ShareSize, MaxShareSize, ErrInvalidGeometry)
	}
	if limit := geometry.ShareSize * MaxStripeCount; geometry.PieceLength < 1 || geometry.PieceLength > limit {
		return fmt.Errorf("piece length is %d, expected 1 to %d: %w", geometry.PieceLength, limit, ErrInvalidGeometry)
	}
	return nil
}

// ValidateRange returns ErrInvalidGeometry unless the geometry is valid and
// stripes is a non-empty range inside the piece.
func (geometry Geometry) ValidateRange(stripes StripeRange) error {
	if err := geometry.Validate(); err != nil {
		return err
	}
	stripeCount := geometry.GetStripeCount()
	if stripes.First < 0 || stripes.Count < 1 || stripes.Count > stripeCount-stripes.First {
		return fmt.Errorf("%d stripes from index %d are outside a piece of %d stripes: %w",
			stripes.Count, stripes.First, stripeCount, ErrInvalidGeometry)
	}
	return nil
}

// GetStripeCount returns the number of shares in the piece.
func (geometry Geometry) GetStripeCount() int {
	return (geometry.PieceLength + geometry.ShareSize - 1) / geometry.ShareSize
}

// GetFullRange returns the range of all stripes.
func (geometry Geometry) GetFullRange() StripeRange {
	return StripeRange{Count: geometry.GetStripeCount()}
}

// GetByteRange returns the position of the shares of stripes within the piece.
func (geometry Geometry) GetByteRange(stripes StripeRange) (offset, length int) {
	offset = stripes.First * geometry.ShareSize
	return offset, min(stripes.GetEnd()*geometry.ShareSize, geometry.PieceLength) - offset
}

// GetLeavesSize returns the size of the piece's concatenated leaf hashes in bytes.
func (geometry Geometry) GetLeavesSize() int { return geometry.GetStripeCount() * HashSize }
