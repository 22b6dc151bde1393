// Package piecelist is the request by which reconciliation asks a node which pieces it
// holds. It is a get of the piece protocol with a reserved piece number, so a node of an
// earlier release answers that it lacks the piece.
package piecelist

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// PageLength is the number of entries in every page but the last. One page of each of
	// 20,000 nodes takes 530 MB.
	PageLength = 1024

	// reservedNumber is above the number of every piece, so no order for a customer has it.
	reservedNumber ids.PieceNumber = 255
	idSize                         = len(ids.SegmentID{})
	bitmapSize                     = ids.TotalPieces / 8
	entrySize                      = idSize + bitmapSize
)

// NewOrder returns the unsigned order for the pieces with a commit deadline at or after
// minDeadline, in the segments of firstSegment's shard from firstSegment on.
func NewOrder(firstSegment ids.SegmentID, minDeadline clustertime.Time) order.Order {
	return order.Order{
		Action:         order.ActionGet,
		Piece:          ids.PieceID{Segment: firstSegment, Number: reservedNumber},
		SizeLimit:      uint32(PageLength * entrySize),
		CommitDeadline: minDeadline,
	}
}

// IsListOrder reports whether NewOrder made request.
func IsListOrder(request *order.Order) bool { return request.Piece.Number == reservedNumber }

// Entry has the pieces of one segment.
type Entry struct {
	Segment ids.SegmentID
	bitmap  [bitmapSize]byte
}

// ListNumbers returns the piece numbers in ascending order.
func (entry Entry) ListNumbers() (numbers []ids.PieceNumber) {
	for number := range ids.PieceNumber(ids.TotalPieces) {
		if entry.bitmap[number/8]&(1<<(number%8)) != 0 {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// CompareSegments is the order of the entries of a page.
func CompareSegments(left, right ids.SegmentID) int { return bytes.Compare(left[:], right[:]) }

// EncodePage returns the page of the first PageLength segments of pieces, which it sorts.
func EncodePage(pieces []ids.PieceID) []byte {
	slices.SortFunc(pieces, func(left, right ids.PieceID) int { return CompareSegments(left.Segment, right.Segment) })
	var page []byte
	for index, piece := range pieces {
		if index == 0 || piece.Segment != pieces[index-1].Segment {
			if len(page) == PageLength*entrySize {
				break
			}
			page = append(page, piece.Segment[:]...)
			page = append(page, make([]byte, bitmapSize)...)
		}
		if piece.Number < ids.TotalPieces {
			page[len(page)-bitmapSize+int(piece.Number/8)] |= 1 << (piece.Number % 8)
		}
	}
	return page
}

// ParsePage decodes a node's answer to the order for firstSegment.
func ParsePage(page []byte, firstSegment ids.SegmentID) ([]Entry, error) {
	if len(page)%entrySize != 0 || len(page) > PageLength*entrySize {
		return nil, fmt.Errorf("piece list has %d bytes, expected at most %d entries of %d",
			len(page), PageLength, entrySize)
	}
	entries := make([]Entry, 0, len(page)/entrySize)
	previous := firstSegment
	for encoded := range slices.Chunk(page, entrySize) {
		entry := Entry{Segment: ids.SegmentID(encoded), bitmap: [bitmapSize]byte(encoded[idSize:])}
		isRepeated := len(entries) > 0 && entry.Segment == previous
		if isRepeated || CompareSegments(entry.Segment, previous) < 0 || entry.Segment.Shard() != firstSegment.Shard() {
			return nil, fmt.Errorf("piece list has segment %s after %s, expected ascending IDs of one shard",
				entry.Segment, previous)
		}
		previous = entry.Segment
		entries = append(entries, entry)
	}
	return entries, nil
}
