package record

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// View reads an encoded record without copying it. It is valid as long as the
// bytes given to NewView are.
type View struct {
	id      ids.SegmentID
	encoded []byte
}

// NewView checks the header and the length of encoded, and returns its view.
func NewView(id ids.SegmentID, encoded []byte) (View, error) {
	if len(encoded) < offsetWrappedKey || len(encoded) != offsetWrappedKey+int(encoded[offsetWrappedKeySize]) {
		return View{}, fmt.Errorf("segment %s: invalid record length %d: %w", id, len(encoded), ErrMalformed)
	}
	version := encoded[offsetVersion]
	required := encoded[offsetRequiredPieces]
	total := encoded[offsetTotalPieces]
	if version != FormatVersion || required != ids.RequiredPieces || total != ids.TotalPieces {
		return View{}, fmt.Errorf("segment %s: format version %d with %d-of-%d coding, expected %d with %d-of-%d: %w",
			id, version, required, total, FormatVersion, ids.RequiredPieces, ids.TotalPieces, ErrMalformed)
	}
	view := View{id: id, encoded: encoded}
	size := view.GetPlaintextSize()
	if size == 0 || size > ids.MaxSegmentSize || view.GetPieceSize() == 0 || view.GetShareSize() == 0 {
		return View{}, fmt.Errorf("segment %s: plaintext size %d, piece size %d or share size %d is out of range: %w",
			id, size, view.GetPieceSize(), view.GetShareSize(), ErrMalformed)
	}
	return view, nil
}

// GetID returns the segment's ID.
func (view View) GetID() ids.SegmentID { return view.id }

// GetBytes returns the encoded record, which aliases the view.
func (view View) GetBytes() []byte { return view.encoded }

// CopyTo appends the record to buffer, and returns the view of that copy.
func (view View) CopyTo(buffer []byte) (copied View, extended []byte) {
	extended = append(buffer, view.encoded...)
	return View{id: view.id, encoded: slices.Clip(extended[len(buffer):])}, extended
}

// GetFlags returns Segment.Flags.
func (view View) GetFlags() Flags { return Flags(view.encoded[offsetFlags]) }

// GetShareSize returns Segment.ShareSize.
func (view View) GetShareSize() uint32 {
	return binary.LittleEndian.Uint32(view.encoded[offsetShareSize:])
}

// GetPlaintextSize returns Segment.PlaintextSize.
func (view View) GetPlaintextSize() uint32 {
	return binary.LittleEndian.Uint32(view.encoded[offsetPlaintextSize:])
}

// GetPieceSize returns Segment.PieceSize.
func (view View) GetPieceSize() uint32 {
	return binary.LittleEndian.Uint32(view.encoded[offsetPieceSize:])
}

// GetAccount returns Segment.Account.
func (view View) GetAccount() ids.AccountID {
	return ids.AccountID(binary.LittleEndian.Uint64(view.encoded[offsetAccount:]))
}

// GetBucket returns Segment.Bucket.
func (view View) GetBucket() ids.BucketID {
	return ids.BucketID(binary.LittleEndian.Uint64(view.encoded[offsetBucket:]))
}

// GetRoot returns Segment.Root.
func (view View) GetRoot() ids.Hash { return ids.Hash(view.encoded[offsetRoot:]) }

// GetWrappedKey returns Segment.WrappedKey, which aliases the view.
func (view View) GetWrappedKey() []byte { return view.encoded[offsetWrappedKey:] }

// EncodeWithoutKey returns a copy of the record with an empty wrapped key, for
// readers that only verify or rebuild pieces.
func (view View) EncodeWithoutKey() []byte { return view.EncodeWithKey(nil) }

// EncodeWithKey returns a copy of the record with wrappedKey, which has at most MaxWrappedKeySize bytes.
func (view View) EncodeWithKey(wrappedKey []byte) []byte {
	return slices.Concat(view.encoded[:offsetWrappedKeySize], []byte{byte(len(wrappedKey))}, wrappedKey)
}

// GetSlot returns the slot of piece number, which must be below ids.TotalPieces.
func (view View) GetSlot(number ids.PieceNumber) Slot {
	return decodeSlot(view.getSlots(), int(number))
}

func decodeSlot(slots *[slotsSize]byte, number int) Slot {
	field := slots[number*slotSize : (number+1)*slotSize]
	word := binary.LittleEndian.Uint32(field)
	return Slot{
		Alias:      ids.NodeAlias(word) & MaxAlias,
		Generation: Generation(binary.LittleEndian.Uint16(field[3:]) >> 1),
		Lost:       word&lostBit != 0,
	}
}

// getSlots returns an array, so that loops over it need no bounds checks.
func (view View) getSlots() *[slotsSize]byte { return (*[slotsSize]byte)(view.encoded[offsetSlots:]) }

// ToSegment returns a decoded copy that does not alias the view.
func (view View) ToSegment() *Segment {
	segment := &Segment{}
	view.DecodeInto(segment)
	return segment
}

// DecodeInto is ToSegment that overwrites segment, and reuses the memory of its WrappedKey.
func (view View) DecodeInto(segment *Segment) {
	segment.ID = view.id
	segment.Flags = view.GetFlags()
	segment.ShareSize = view.GetShareSize()
	segment.PlaintextSize = view.GetPlaintextSize()
	segment.PieceSize = view.GetPieceSize()
	segment.Account = view.GetAccount()
	segment.Bucket = view.GetBucket()
	segment.Root = view.GetRoot()
	if segment.WrappedKey == nil {
		segment.WrappedKey = []byte{}
	}
	segment.WrappedKey = append(segment.WrappedKey[:0], view.GetWrappedKey()...)
	slots := view.getSlots()
	for number := range segment.Slots {
		segment.Slots[number] = decodeSlot(slots, number)
	}
}
