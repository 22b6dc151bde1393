// Package addressnotice is the request by which coordinators send their addresses to a node that
// sends no heartbeats. It is a put of the piece protocol with a reserved piece number, so a node
// of an earlier release refuses it as an invalid piece.
package addressnotice

import (
	"crypto/sha256"
	"strings"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// reservedNumber is above the number of every piece, so no order for a customer has it.
	reservedNumber ids.PieceNumber = 254
	separator                      = "\n"
)

// NewItem returns the notice of addresses. The caller completes and signs its order.
func NewItem(addresses []string) piecerpc.PutItem {
	data := []byte(strings.Join(addresses, separator))
	return piecerpc.PutItem{
		Order: order.Order{Action: order.ActionPut, Piece: derivePieceID(data), SizeLimit: uint32(len(data))},
		Data:  data,
	}
}

// derivePieceID makes the MAC of the order cover data.
func derivePieceID(data []byte) ids.PieceID {
	digest := sha256.Sum256(data)
	return ids.PieceID{Segment: ids.SegmentID(digest[:]), Number: reservedNumber}
}

// ParseItem returns the addresses of a notice, or nil if item is none or its data differs from
// that of its order. The caller verifies the order.
func ParseItem(item *piecerpc.PutItem) []string {
	if item.Order.Piece.Number != reservedNumber || item.Order.Piece != derivePieceID(item.Data) {
		return nil
	}
	return strings.Split(string(item.Data), separator)
}
