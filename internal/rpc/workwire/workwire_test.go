package workwire

import (
	"bytes"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestReplacementRoundTrips(t *testing.T) {
	expected := Replacement{
		Slot:       Slot{Number: 79, Alias: 70_000, Generation: 300},
		Target:     80_000,
		KeyVersion: 258,
		MAC:        [16]byte{1, 15: 2},
	}
	parsed, err := ParseReplacements(nil, AppendReplacement(nil, expected))
	if err != nil || len(parsed) != 1 || parsed[0] != expected {
		t.Fatalf("ParseReplacements returned %+v and %v, expected %+v", parsed, err, expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(AppendSlot(nil, Slot{Number: 3, Alias: 9}))
	f.Add(AppendSlot(nil, Slot{Number: ids.TotalPieces}))
	f.Add(AppendReplacement(nil, Replacement{Target: 5}))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if slots, err := ParseSlots(nil, encoded); err == nil {
			var reencoded []byte
			for _, slot := range slots {
				if slot.Number >= ids.TotalPieces {
					t.Fatalf("piece number is %d, expected less than %d", slot.Number, ids.TotalPieces)
				}
				reencoded = AppendSlot(reencoded, slot)
			}
			if !bytes.Equal(reencoded, encoded) {
				t.Fatalf("slots encode as %x, expected %x", reencoded, encoded)
			}
		}
		if replacements, err := ParseReplacements(nil, encoded); err == nil {
			var reencoded []byte
			for _, replacement := range replacements {
				reencoded = AppendReplacement(reencoded, replacement)
			}
			if !bytes.Equal(reencoded, encoded) {
				t.Fatalf("replacements encode as %x, expected %x", reencoded, encoded)
			}
		}
	})
}
