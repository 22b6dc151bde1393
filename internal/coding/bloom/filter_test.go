package bloom

import (
	"encoding/binary"
	"encoding/hex"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// newPieceID returns IDs that differ in few bits, the hardest case for the hash.
func newPieceID(serial int) (id ids.PieceID) {
	binary.BigEndian.PutUint32(id.Segment[4:], uint32(serial/4))
	id.Segment[15], id.Number = byte(serial&2), ids.PieceNumber(serial&1)
	return id
}

func TestErrorRates(t *testing.T) {
	const pieceCount = 100_000
	for _, rate := range []float64{0.1, 0.01} {
		var filters [2]*Filter
		for seed := range filters {
			built := New(uint64(seed), pieceCount, rate)
			for serial := range pieceCount {
				built.Add(newPieceID(serial))
			}
			var err error
			if filters[seed], err = Decode(built.Encode()); err != nil {
				t.Fatal(err)
			}
		}
		var inFirstCount, inBothCount float64
		for serial := range pieceCount {
			if !filters[0].Contains(newPieceID(serial)) {
				t.Fatalf("piece %d is a false negative", serial)
			}
			if absent := newPieceID(pieceCount + serial); filters[0].Contains(absent) {
				if inFirstCount++; filters[1].Contains(absent) {
					inBothCount++
				}
			}
		}
		if inFirstCount > 1.15*rate*pieceCount || inBothCount > 2*rate*inFirstCount {
			t.Errorf(
				"%v of %d pieces are false positives, %v of them also under another seed; expected a rate of %v each time",
				inFirstCount, pieceCount, inBothCount, rate,
			)
		}
	}
}

// A coordinator and a node of different versions must set the same bits, or the node
// trashes live pieces.
func TestBitLayoutIsStable(t *testing.T) {
	const expected = "d6cc6c2a4a167a77c58c"
	filter := New(42, 8, 0.01)
	for serial := range 8 {
		filter.Add(newPieceID(serial))
	}
	if _, _, bitArray := filter.Encode(); hex.EncodeToString(bitArray) != expected {
		t.Fatalf("bits are %x, expected %s", bitArray, expected)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(uint64(1), uint32(3), []byte{0})
	f.Add(uint64(1), uint32(0), []byte{0})
	f.Add(uint64(1), uint32(3), []byte{})
	f.Fuzz(func(t *testing.T, seed uint64, hashCount uint32, bitArray []byte) {
		filter, err := Decode(seed, hashCount, append([]byte(nil), bitArray...))
		if isValid := hashCount >= 1 && hashCount <= MaxHashCount && len(bitArray) > 0; isValid != (err == nil) {
			t.Fatalf("Decode with %d hashes and %d bytes returned %v", hashCount, len(bitArray), err)
		}
		if err == nil {
			if filter.Add(newPieceID(7)); !filter.Contains(newPieceID(7)) {
				t.Fatal("an added piece is absent")
			}
		}
	})
}
