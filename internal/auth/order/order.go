// Package order defines the authenticated messages between coordinators and
// storage nodes: an Order authorizes one put or get, and a Receipt confirms that
// a piece is durable. Both carry an HMAC-SHA-256 tag, truncated to 16 bytes,
// under a key that only the cluster and that node know.
//
// The package performs no I/O and reads no clock.
package order

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// MACSize is the size of a MAC in bytes.
	MACSize = 16
	// OrderSize is the size of an encoded Order in bytes.
	OrderSize = orderFieldsSize + MACSize
	// TransferLifetime is the same for downloads, audits and repair, so that a node cannot
	// distinguish them by it. It lets a 64 MiB segment be read at 20 KB/s.
	TransferLifetime = time.Hour
	// PreviousKeyLifetime exceeds the life of every order signed before the rotation of a node's key.
	PreviousKeyLifetime = 24 * time.Hour

	orderFieldsSize = 1 + 16 + 1 + 4 + 8 + 8 + 2
)

var (
	// ErrMalformed is returned for bytes that do not encode an order or a receipt.
	ErrMalformed = errors.New("malformed encoding")
	// ErrInvalid is returned for an order with an incorrect MAC or action.
	ErrInvalid = errors.New("invalid order")
	// ErrExpired is returned for an authentic order whose Expiry has passed.
	ErrExpired = errors.New("expired order")
)

// MAC authenticates all other fields of an Order or a Receipt. A message that
// shares those fields between many pieces may transmit only the MACs.
type MAC [MACSize]byte

// Action is the operation that an order authorizes.
type Action uint8

// The values are part of the wire format. The first authenticated byte of a
// receipt is receiptDomain, so no order has the MAC of a receipt.
const (
	ActionPut Action = 1
	ActionGet Action = 2

	receiptDomain = 0x80
)

// Order authorizes its bearer to put or get one piece on the node whose key
// signed it. It can be used repeatedly until it expires.
type Order struct {
	Action Action
	Piece  ids.PieceID
	// SizeLimit is the largest number of piece bytes, proofs excluded, that one
	// put stores or one get returns. It is normally the size of the piece.
	SizeLimit uint32
	// Expiry is in the control group's time.
	Expiry clustertime.Time
	// CommitDeadline is in the time of the segment's shard. For the get of a piece, it
	// is zero or UnreportedRead.
	CommitDeadline clustertime.Time
	KeyVersion     uint16
	MAC            MAC
}

// UnreportedRead marks a get whose bearer does not report how nodes serve it. It is a value of
// Order.CommitDeadline, which the first release authenticates and ignores in a get.
const UnreportedRead clustertime.Time = 1

// IsUnreported reports whether a get order has UnreportedRead.
func (order *Order) IsUnreported() bool { return order.CommitDeadline == UnreportedRead }

// Append appends the OrderSize bytes that encode order to destination.
func (order *Order) Append(destination []byte) []byte {
	return append(order.appendFields(destination), order.MAC[:]...)
}

func (order *Order) appendFields(destination []byte) []byte {
	destination = append(destination, byte(order.Action))
	destination = append(destination, order.Piece.Segment[:]...)
	destination = append(destination, byte(order.Piece.Number))
	destination = binary.BigEndian.AppendUint32(destination, order.SizeLimit)
	destination = binary.BigEndian.AppendUint64(destination, uint64(order.Expiry))
	destination = binary.BigEndian.AppendUint64(destination, uint64(order.CommitDeadline))
	return binary.BigEndian.AppendUint16(destination, order.KeyVersion)
}

// ParseOrder decodes exactly OrderSize bytes. It checks only the length; use
// Key.CheckOrder before trusting any field.
func ParseOrder(encoded []byte) (Order, error) {
	if len(encoded) != OrderSize {
		return Order{}, fmt.Errorf("order has %d bytes, expected %d: %w", len(encoded), OrderSize, ErrMalformed)
	}
	return Order{
		Action:         Action(encoded[0]),
		Piece:          ids.PieceID{Segment: ids.SegmentID(encoded[1:17]), Number: ids.PieceNumber(encoded[17])},
		SizeLimit:      binary.BigEndian.Uint32(encoded[18:]),
		Expiry:         clustertime.Time(binary.BigEndian.Uint64(encoded[22:])),
		CommitDeadline: clustertime.Time(binary.BigEndian.Uint64(encoded[30:])),
		KeyVersion:     binary.BigEndian.Uint16(encoded[38:]),
		MAC:            MAC(encoded[orderFieldsSize:]),
	}, nil
}
