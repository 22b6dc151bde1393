package order

import (
	"encoding/binary"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// ReceiptSize is the size of an encoded Receipt in bytes.
	ReceiptSize = receiptFieldsSize + MACSize

	receiptFieldsSize = 32 + 16 + 1 + 32 + 4 + 4 + 8 + 2
)

// Receipt is a node's statement that it verified a piece against Root and made
// it durable.
type Receipt struct {
	Node  ids.NodeID
	Piece ids.PieceID
	// Root is the segment root.
	Root ids.Hash
	// Length is the exact size of the piece in bytes.
	Length    uint32
	ShareSize uint32
	// CommitDeadline and KeyVersion are those of the put order.
	CommitDeadline clustertime.Time
	KeyVersion     uint16
	MAC            MAC
}

// Append appends the ReceiptSize bytes that encode receipt to destination.
func (receipt *Receipt) Append(destination []byte) []byte {
	return append(receipt.appendFields(destination), receipt.MAC[:]...)
}

// appendMessage appends the bytes that MAC authenticates.
func (receipt *Receipt) appendMessage(destination []byte) []byte {
	return receipt.appendFields(append(destination, receiptDomain))
}

func (receipt *Receipt) appendFields(destination []byte) []byte {
	destination = append(destination, receipt.Node[:]...)
	destination = append(destination, receipt.Piece.Segment[:]...)
	destination = append(destination, byte(receipt.Piece.Number))
	destination = append(destination, receipt.Root[:]...)
	destination = binary.BigEndian.AppendUint32(destination, receipt.Length)
	destination = binary.BigEndian.AppendUint32(destination, receipt.ShareSize)
	destination = binary.BigEndian.AppendUint64(destination, uint64(receipt.CommitDeadline))
	return binary.BigEndian.AppendUint16(destination, receipt.KeyVersion)
}

// ParseReceipt decodes exactly ReceiptSize bytes. It checks only the length; use
// Keyring.VerifyReceipt before trusting any field.
func ParseReceipt(encoded []byte) (Receipt, error) {
	if len(encoded) != ReceiptSize {
		return Receipt{}, fmt.Errorf("receipt has %d bytes, expected %d: %w", len(encoded), ReceiptSize, ErrMalformed)
	}
	return Receipt{
		Node:           ids.NodeID(encoded[:32]),
		Piece:          ids.PieceID{Segment: ids.SegmentID(encoded[32:48]), Number: ids.PieceNumber(encoded[48])},
		Root:           ids.Hash(encoded[49:81]),
		Length:         binary.BigEndian.Uint32(encoded[81:]),
		ShareSize:      binary.BigEndian.Uint32(encoded[85:]),
		CommitDeadline: clustertime.Time(binary.BigEndian.Uint64(encoded[89:])),
		KeyVersion:     binary.BigEndian.Uint16(encoded[97:]),
		MAC:            MAC(encoded[receiptFieldsSize:]),
	}, nil
}
