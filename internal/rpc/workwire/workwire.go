// Package workwire encodes the per-slot entries of repairpb.SegmentResult. They are
// concatenated fixed-size entries because a batch has tens of thousands of them.
package workwire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

const (
	// SlotSize is the encoded size of a Slot: number, alias, generation.
	SlotSize = 1 + 4 + 2
	// ReplacementSize is the encoded size of a Replacement: Slot, target, key version, MAC.
	ReplacementSize = SlotSize + 4 + 2 + order.MACSize
)

// ErrMalformed is returned for bytes that are not a list of entries.
var ErrMalformed = errors.New("malformed slot list")

// Slot is a slot as the worker read it, which is the condition of a change.
type Slot struct {
	Number     ids.PieceNumber
	Alias      ids.NodeAlias
	Generation record.Generation
}

// Replacement moves a slot to Target. The other fields of Target's receipt come from
// the segment record and the request, so a receipt that differs fails its MAC.
type Replacement struct {
	Slot
	Target     ids.NodeAlias
	KeyVersion uint16
	MAC        order.MAC
}

// AppendSlot appends the encoding of slot to encoded.
func AppendSlot(encoded []byte, slot Slot) []byte {
	encoded = append(encoded, byte(slot.Number))
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(slot.Alias))
	return binary.LittleEndian.AppendUint16(encoded, uint16(slot.Generation))
}

// AppendReplacement appends the encoding of replacement to encoded.
func AppendReplacement(encoded []byte, replacement Replacement) []byte {
	encoded = AppendSlot(encoded, replacement.Slot)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(replacement.Target))
	encoded = binary.LittleEndian.AppendUint16(encoded, replacement.KeyVersion)
	return append(encoded, replacement.MAC[:]...)
}

// ParseSlots appends the entries of encoded to slots.
func ParseSlots(slots []Slot, encoded []byte) ([]Slot, error) {
	return parseEntries(slots, encoded, SlotSize, parseSlot)
}

// ParseReplacements appends the entries of encoded to replacements.
func ParseReplacements(replacements []Replacement, encoded []byte) ([]Replacement, error) {
	return parseEntries(replacements, encoded, ReplacementSize, func(entry []byte) Replacement {
		return Replacement{
			Slot:       parseSlot(entry),
			Target:     ids.NodeAlias(binary.LittleEndian.Uint32(entry[SlotSize:])),
			KeyVersion: binary.LittleEndian.Uint16(entry[SlotSize+4:]),
			MAC:        order.MAC(entry[SlotSize+6:]),
		}
	})
}

func parseSlot(entry []byte) Slot {
	return Slot{
		Number:     ids.PieceNumber(entry[0]),
		Alias:      ids.NodeAlias(binary.LittleEndian.Uint32(entry[1:])),
		Generation: record.Generation(binary.LittleEndian.Uint16(entry[5:])),
	}
}

func parseEntries[T any](entries []T, encoded []byte, entrySize int, parse func([]byte) T) ([]T, error) {
	if len(encoded)%entrySize != 0 || len(encoded) > ids.TotalPieces*entrySize {
		return nil, fmt.Errorf("list has %d bytes, expected at most %d entries of %d bytes: %w",
			len(encoded), ids.TotalPieces, entrySize, ErrMalformed)
	}
	for ; len(encoded) > 0; encoded = encoded[entrySize:] {
		if encoded[0] >= ids.TotalPieces {
			return nil, fmt.Errorf("piece number is %d, expected less than %d: %w",
				encoded[0], ids.TotalPieces, ErrMalformed)
		}
		entries = append(entries, parse(encoded[:entrySize]))
	}
	return entries, nil
}
