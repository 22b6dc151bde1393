package metadata

import (
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

// ErrInvalidReceipt is returned by VerifyReceipt.
var ErrInvalidReceipt = errors.New("invalid receipt")

// NewExpectedReceipt returns the fields that node's receipt for piece number of
// segment must have. The caller adds CommitDeadline, KeyVersion and MAC.
func NewExpectedReceipt(segment *record.Segment, number ids.PieceNumber, node *fleet.Node) order.Receipt {
	return order.Receipt{
		Node:      node.ID,
		Piece:     ids.PieceID{Segment: segment.ID, Number: number},
		Root:      segment.Root,
		Length:    segment.PieceSize,
		ShareSize: segment.ShareSize,
	}
}

// VerifyReceipt returns nil if node issued receipt for a piece of segment, under its current key or,
// within order.PreviousKeyLifetime, its previous one. The state machine checks the commit deadline.
func VerifyReceipt(
	keys *order.Keyring, segment *record.Segment, node *fleet.Node, receipt *order.Receipt,
	controlTime clustertime.Time,
) error {
	expected := NewExpectedReceipt(segment, receipt.Piece.Number, node)
	expected.CommitDeadline = receipt.CommitDeadline
	expected.KeyVersion = receipt.KeyVersion
	expected.MAC = receipt.MAC
	// The next version is accepted because this process's fleet view may lag the issuer's.
	// The distance omits the generation, which keys accepts or refuses.
	versionDistance := int8(receipt.KeyVersion - node.KeyVersion)
	switch {
	case receipt.Piece.Number >= ids.TotalPieces || *receipt != expected:
		return fmt.Errorf("receipt for piece %s differs from the record of segment %s or from node %s: %w",
			receipt.Piece, segment.ID, node.ID, ErrInvalidReceipt)
	case versionDistance < -1 || versionDistance > 1:
		return fmt.Errorf("receipt for piece %s has key version %d, expected %d: %w",
			receipt.Piece, receipt.KeyVersion, node.KeyVersion, ErrInvalidReceipt)
	case versionDistance < 0 && controlTime.Sub(node.KeyRotatedAt) >= order.PreviousKeyLifetime:
		return fmt.Errorf("receipt for piece %s has the expired key version %d, expected %d: %w",
			receipt.Piece, receipt.KeyVersion, node.KeyVersion, ErrInvalidReceipt)
	case !keys.VerifyReceipt(receipt):
		return fmt.Errorf("receipt for piece %s has an incorrect MAC: %w", receipt.Piece, ErrInvalidReceipt)
	}
	return nil
}
