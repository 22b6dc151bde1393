// Package record defines the stored form of a segment: its coding parameters,
// its root and the holder of each piece. docs/formats.md gives the layout.
//
// Segment is the decoded, modifiable form. View reads the encoded form without
// copying it, for scans.
package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// FormatVersion is the first byte of every record that this package writes.
const FormatVersion = 1

const (
	aliasBits      = 24
	generationBits = 15

	// MaxAlias is the largest alias that a slot can hold.
	MaxAlias ids.NodeAlias = 1<<aliasBits - 1
	// MaxGeneration is the last generation of a slot. A slot that reaches it is
	// never replaced again, so a generation cannot wrap to a value that a stale
	// writer expects.
	MaxGeneration Generation = 1<<generationBits - 1
	// MaxResentGeneration is the last that a lost slot reaches without a replacement. A holder that
	// refuses every write must not make its slot irreplaceable.
	MaxResentGeneration = MaxGeneration / 2
	// MaxWrappedKeySize is the limit of Segment.WrappedKey in bytes.
	MaxWrappedKeySize = 255
	// MaxEncodedSize is the size in bytes of a record with such a key.
	MaxEncodedSize = offsetWrappedKey + MaxWrappedKeySize
)

// Byte offsets of the fields. Integers are little-endian.
const (
	offsetVersion        = 0
	offsetRequiredPieces = 1
	offsetTotalPieces    = 2
	offsetFlags          = 3
	offsetShareSize      = 4
	offsetPlaintextSize  = 8
	offsetPieceSize      = 12
	offsetAccount        = 16
	offsetBucket         = 24
	offsetRoot           = 32
	offsetSlots          = 64
	offsetWrappedKeySize = offsetSlots + slotsSize
	offsetWrappedKey     = offsetWrappedKeySize + 1

	// A slot is the alias in 3 bytes, then a uint16 of generation<<1 | lost.
	slotSize  = 5
	slotsSize = ids.TotalPieces * slotSize
	// lostBit is the lost flag within the first 4 bytes of a slot.
	lostBit = 1 << aliasBits
)

// ErrMalformed is returned for a record that violates the format.
var ErrMalformed = errors.New("malformed segment record")

// Generation counts the replacements of one slot. It is 0 in a new record.
type Generation uint16

// Flags is a set of statements about a segment.
type Flags uint8

const (
	// InconsistentCoding holds from when verified pieces have failed to rebuild the root until a repair succeeds.
	// Either the uploader stored pieces that are not one codeword, or the worker is faulty.
	InconsistentCoding Flags = 1 << iota
	// HasClearedSlot holds once the lost flag of any slot has been cleared.
	HasClearedSlot
	// ClearingDisabled holds once a slot has been marked lost while it was already lost
	// or while HasClearedSlot held. A clear in transit may answer an earlier mark, so
	// from then on only a replacement ends a slot's lost state.
	ClearingDisabled
)

// Slot names the holder of one piece.
type Slot struct {
	// Alias is 0 in an empty slot.
	Alias      ids.NodeAlias
	Generation Generation
	// Lost is set when the holder is known to lack a valid copy. An empty slot is
	// never lost.
	Lost bool
}

// IsEmpty reports whether the slot has no holder.
func (slot Slot) IsEmpty() bool { return slot.Alias == 0 }

// Slots is indexed by piece number. Invariant: no node holds two slots.
type Slots [ids.TotalPieces]Slot

// Segment is a decoded record. Only Flags and Slots change after the commit.
type Segment struct {
	// ID is the record's key and is not part of the encoding.
	ID    ids.SegmentID
	Flags Flags
	// ShareSize is the size in bytes of the shares of a full stripe.
	ShareSize     uint32
	PlaintextSize uint32
	// PieceSize is the exact length in bytes of every piece.
	PieceSize uint32
	Account   ids.AccountID
	Bucket    ids.BucketID
	Root      ids.Hash
	// WrappedKey is the segment key, encrypted under a master key, as a segment.StoredKey.
	WrappedKey []byte
	Slots      Slots
}

// Encode returns the stored form of the segment, or ErrMalformed.
func (segment *Segment) Encode() ([]byte, error) {
	view, err := segment.EncodeInto(nil)
	return view.encoded, err
}

// EncodeInto is Encode that overwrites buffer if its capacity suffices.
func (segment *Segment) EncodeInto(buffer []byte) (View, error) {
	if len(segment.WrappedKey) > MaxWrappedKeySize {
		return View{}, fmt.Errorf("segment %s: wrapped key has %d bytes, expected at most %d: %w",
			segment.ID, len(segment.WrappedKey), MaxWrappedKeySize, ErrMalformed)
	}
	if err := segment.validateSlots(); err != nil {
		return View{}, err
	}
	size := offsetWrappedKey + len(segment.WrappedKey)
	encoded := slices.Grow(buffer[:0], size)[:size]
	encoded[offsetVersion] = FormatVersion
	encoded[offsetRequiredPieces] = ids.RequiredPieces
	encoded[offsetTotalPieces] = ids.TotalPieces
	encoded[offsetFlags] = byte(segment.Flags)
	binary.LittleEndian.PutUint32(encoded[offsetShareSize:], segment.ShareSize)
	binary.LittleEndian.PutUint32(encoded[offsetPlaintextSize:], segment.PlaintextSize)
	binary.LittleEndian.PutUint32(encoded[offsetPieceSize:], segment.PieceSize)
	binary.LittleEndian.PutUint64(encoded[offsetAccount:], uint64(segment.Account))
	binary.LittleEndian.PutUint64(encoded[offsetBucket:], uint64(segment.Bucket))
	copy(encoded[offsetRoot:], segment.Root[:])
	slots := (*[slotsSize]byte)(encoded[offsetSlots:])
	for number, slot := range &segment.Slots {
		word := uint64(slot.Alias) | uint64(slot.Generation)<<(aliasBits+1)
		if slot.Lost {
			word |= lostBit
		}
		field := slots[number*slotSize : (number+1)*slotSize]
		binary.LittleEndian.PutUint32(field, uint32(word))
		field[4] = byte(word >> 32)
	}
	encoded[offsetWrappedKeySize] = byte(len(segment.WrappedKey))
	copy(encoded[offsetWrappedKey:], segment.WrappedKey)
	return NewView(segment.ID, encoded)
}

// Decode parses encoded into a Segment that does not alias it.
func Decode(id ids.SegmentID, encoded []byte) (*Segment, error) {
	view, err := NewView(id, encoded)
	if err != nil {
		return nil, err
	}
	segment := view.ToSegment()
	if err := segment.validateSlots(); err != nil {
		return nil, err
	}
	return segment, nil
}

func (segment *Segment) validateSlots() error {
	for number, slot := range &segment.Slots {
		if slot.Alias > MaxAlias || slot.Generation > MaxGeneration || (slot.IsEmpty() && slot != Slot{}) {
			return fmt.Errorf("segment %s: slot %d is %+v: %w", segment.ID, number, slot, ErrMalformed)
		}
	}
	return nil
}
