package segment

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func addSources(rebuilder *Rebuilder, encoded *Encoded, sources []ids.PieceNumber) {
	for _, number := range sources {
		piece := encoded.Pieces[number]
		pieceRoot := merkle.HashPiece(encoded.Layout.Geometry, number, piece.Data)
		rebuilder.AddSource(number, pieceRoot, piece.Path)
	}
}

func allocateRanges(numbers []ids.PieceNumber, length int) *Ranges {
	var ranges Ranges
	for _, number := range numbers {
		ranges[number] = make([]byte, length)
	}
	return &ranges
}

func TestRangesFromDifferentSourcesRebuildTheOriginals(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	var rebuilder Rebuilder
	for _, size := range []int{1, 29 << 10, 2*StripePlaintextSize + 5} {
		_, encoded := encodeTestSegment(t, size)
		for range 80 {
			numbers := permuteNumbers(random)[:random.IntN(52)]
			rebuilder.Reset(encoded.Root, encoded.Layout, numbers)
			for _, stripeIndex := range random.Perm(encoded.Layout.GetStripeCount()) {
				stripes := merkle.StripeRange{First: stripeIndex, Count: 1}
				sources := permuteNumbers(random)[:ids.RequiredPieces+random.IntN(3)]
				addSources(&rebuilder, encoded, sources)
				offset, length := encoded.Layout.GetByteRange(stripes)
				outputs := allocateRanges(numbers, length)
				testcheck.RequireNoError(
					t, rebuilder.RebuildRange(stripes, selectRanges(encoded, sources, stripes), outputs),
				)
				for _, number := range numbers {
					if !bytes.Equal(outputs[number], encoded.Pieces[number].Data[offset:][:length]) {
						t.Fatalf("size %d: stripe %d of piece %d differs from the original", size, stripeIndex, number)
					}
				}
			}
			testcheck.RequireNoError(t, rebuilder.VerifyOutputs())
			for _, number := range numbers {
				if !bytes.Equal(rebuilder.AppendPath(nil, number), encoded.Pieces[number].Path) {
					t.Fatalf("size %d: the path of piece %d differs from the original", size, number)
				}
			}
		}
	}
}

func TestIncompleteRebuildIsNotAnInconsistentUpload(t *testing.T) {
	_, encoded := encodeTestSegment(t, 1000)
	numbers := permuteNumbers(rand.New(rand.NewPCG(4, 0)))
	stripes := encoded.Layout.GetFullRange()
	var rebuilder Rebuilder
	rebuilder.Reset(encoded.Root, encoded.Layout, numbers[30:])
	outputs := allocateRanges(numbers[30:], encoded.Layout.PieceLength)
	err := rebuilder.RebuildRange(stripes, selectRanges(encoded, numbers[:28], stripes), outputs)
	if !errors.Is(err, ErrTooFewPieces) {
		t.Errorf("RebuildRange from 28 pieces returned %v, expected %v", err, ErrTooFewPieces)
	}
	if err := rebuilder.VerifyOutputs(); !errors.Is(err, merkle.ErrInvalidGeometry) {
		t.Errorf("VerifyOutputs returned %v, expected %v", err, merkle.ErrInvalidGeometry)
	}
}
