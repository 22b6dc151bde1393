package segment

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestAddPiecesRejectsOnlyCorruptPieces(t *testing.T) {
	// The last size is divided among three goroutines.
	for _, size := range []int{1, 29 << 10, 1 << 20, 3 * stripesPerGoroutine * ids.RequiredPieces * ShareSize} {
		plaintext := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(plaintext)
		encoded, err := Encode(NewKey(), ids.SegmentID{}, plaintext)
		if err != nil {
			t.Fatal(err)
		}
		inputs := slices.Clone(encoded.Pieces[20 : 20+ids.RequiredPieces+3])
		inputs[0].Data = inputs[0].Data[1:]
		inputs[10].Path = inputs[11].Path
		inputs[30].Data = bytes.Clone(inputs[30].Data)
		inputs[30].Data[len(inputs[30].Data)-1] ^= 1
		var rebuilder Rebuilder
		rebuilder.Reset(encoded.Root, encoded.Layout)
		corrupt, expected := rebuilder.AddPieces(inputs), []ids.PieceNumber{20, 30, 50}
		if !slices.Equal(corrupt, expected) {
			t.Fatalf("size %d: pieces %v are corrupt, expected %v", size, corrupt, expected)
		}
		rebuilt, err := rebuilder.Rebuild(append(corrupt, 0, 79), nil)
		if err != nil {
			t.Fatalf("size %d: %v", size, err)
		}
		for _, piece := range rebuilt {
			if original := encoded.Pieces[piece.Number]; !bytes.Equal(piece.Data, original.Data) || !bytes.Equal(piece.Path, original.Path) {
				t.Errorf("size %d: rebuilt piece %d differs from the original", size, piece.Number)
			}
		}
	}
}
