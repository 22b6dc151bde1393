// Package piecerpc implements the piece protocol: multi-piece gets and puts,
// multiplexed over one TLS 1.3 connection per storage node.
//
// A Pool is the client and a Server is the node's side. Proofs and paths are
// opaque here: the node verifies what it stores, and the caller verifies what it
// reads. docs/formats.md specifies the wire format.
package piecerpc

import (
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// MaxItems is the largest number of pieces in one call.
	MaxItems = 1024
	// MaxMessageSize is the largest encoded request or response in bytes.
	MaxMessageSize = 8 << 20
	// MaxBatchBytes is the number of data, path and proof bytes that always fits
	// in one message with up to MaxItems items: three of the largest pieces.
	MaxBatchBytes = MaxMessageSize - MaxItems*putItemHeaderSize
	// MaxProofSize is the largest proof or path of one item in bytes. It holds a
	// 32-byte hash for every share of the largest piece.
	MaxProofSize = 32 << 10
	// MaxCallsPerConnection is the largest number of unanswered calls from one
	// pool to one node. Further calls fail with ErrBusy.
	MaxCallsPerConnection = 1024
)

// A failed call has an error that matches exactly one of these, or the error of
// its context. Only ErrProtocol is evidence that the node misbehaved.
var (
	// ErrTimeout means that the dial, the handshake or all outstanding calls made
	// no progress in time. A call whose context passes its deadline matches both
	// ErrTimeout and context.DeadlineExceeded.
	ErrTimeout = errors.New("node timed out")
	// ErrRefused means that the node's address refused the connection, was
	// unreachable, or did not complete a handshake with the node's key.
	ErrRefused = errors.New("node refused the connection")
	// ErrConnectionLost means that the connection broke twice during the call.
	ErrConnectionLost = errors.New("connection to node lost")
	// ErrProtocol means that the authenticated peer sent a malformed message.
	ErrProtocol = errors.New("piece protocol violation")
	// ErrBusy means that the node had no memory or link capacity for the request, or has
	// MaxCallsPerConnection unanswered calls.
	ErrBusy = errors.New("node is busy")
	// ErrLocal means that this process could not send the call: it exceeds a
	// limit, no descriptor is available, or the pool is closed.
	ErrLocal = errors.New("call not sent")
	// ErrConnectionLimit is the ErrLocal of a pool whose connections are all in use, or of a process without a descriptor.
	ErrConnectionLimit = fmt.Errorf("no connection is available: %w", ErrLocal)
)

// Status is the outcome of one item. The values are part of the wire format.
type Status uint8

const (
	// StatusOK means that the result has data and proof, or a receipt.
	StatusOK Status = iota + 1
	// StatusNotFound means that the node does not hold the piece.
	StatusNotFound
	// StatusInvalidOrder means an incorrect MAC or action, or an unknown key version.
	StatusInvalidOrder
	// StatusExpiredOrder means that the order is authentic but has expired.
	StatusExpiredOrder
	// StatusInvalidRange means that the stripe range is outside the piece.
	StatusInvalidRange
	// StatusInvalidPiece means that the data of a put does not match its root.
	StatusInvalidPiece
	// StatusConflict means that the node holds the piece under another root.
	StatusConflict
	// StatusTooLarge means that the data exceeds the order's SizeLimit, or that
	// the response would exceed MaxMessageSize.
	StatusTooLarge
	// StatusFull means that the node has no space for the piece.
	StatusFull
	// StatusUnavailable means that the node cannot serve the item now, for example
	// before its first heartbeat or while it is overloaded.
	StatusUnavailable
	// StatusCorrupt means that the node's copy failed its own checksum.
	StatusCorrupt
	// StatusInternal is any other failure on the node, such as an I/O error.
	StatusInternal
)

var statusNames = [...]string{
	StatusOK:           "ok",
	StatusNotFound:     "not found",
	StatusInvalidOrder: "invalid order",
	StatusExpiredOrder: "expired order",
	StatusInvalidRange: "invalid range",
	StatusInvalidPiece: "invalid piece",
	StatusConflict:     "conflicting root",
	StatusTooLarge:     "too large",
	StatusFull:         "full",
	StatusUnavailable:  "unavailable",
	StatusCorrupt:      "corrupt",
	StatusInternal:     "internal error",
}

func (status Status) isValid() bool { return status >= StatusOK && int(status) < len(statusNames) }

func (status Status) String() string {
	if !status.isValid() {
		return fmt.Sprintf("status %d", uint8(status))
	}
	return statusNames[status]
}

// Priority orders large transfers on a connection, and work on the node.
type Priority uint8

const (
	// Foreground is for customer traffic, audits and urgent repair.
	Foreground Priority = iota
	// Background yields to Foreground but keeps a guaranteed share.
	Background
)

// Node identifies the target of a call. The TLS handshake pins ID.
type Node struct {
	ID ids.NodeID
	// Address is host:port.
	Address string
}

// GetItem requests the shares of one piece in a range of stripes.
type GetItem struct {
	Order       order.Order
	FirstStripe uint32
	// StripeCount is 0 for all stripes from FirstStripe on, so an item with only
	// an Order requests the whole piece.
	StripeCount uint32
	// ReadAheadCount is the number of following stripes that the reader plans to request. A node receives the largest
	// value of the call, rounded up, or 0 in version 1 of the protocol.
	ReadAheadCount uint32
}

// GetResult answers a GetItem. Data and Proof are set only with StatusOK, and
// are unverified.
type GetResult struct {
	Status Status
	Data   []byte
	Proof  []byte
}

// PutItem stores one whole piece.
type PutItem struct {
	Order order.Order
	// Root is the segment root, and Path leads from the piece's root to it.
	Root      ids.Hash
	ShareSize uint32
	Path      []byte
	Data      []byte
	// Blocks continue Data, for a sender whose piece is not contiguous in memory. A Handler
	// receives the whole piece in Data.
	Blocks [][]byte
}

func (item *PutItem) getDataSize() int {
	size := len(item.Data)
	for _, block := range item.Blocks {
		size += len(block)
	}
	return size
}

// PutResult answers a PutItem. Receipt is set only with StatusOK, and is
// unverified.
type PutResult struct {
	Status  Status
	Receipt order.Receipt
}
