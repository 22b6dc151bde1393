package segment

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
)

var (
	testKey = Key{1, 2, 3}
	testID  = ids.SegmentID{0, 4, 5, 6, 7, 8}
)

func encodeTestSegment(t testing.TB, size int) ([]byte, *Encoded) {
	t.Helper()
	plaintext := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(plaintext)
	encoded, err := Encode(testKey, testID, plaintext)
	if err != nil {
		t.Fatalf("Encode(%d bytes): %v", size, err)
	}
	t.Cleanup(encoded.Release)
	return plaintext, encoded
}

func permuteNumbers(random *rand.Rand) (numbers []ids.PieceNumber) {
	for _, number := range random.Perm(ids.TotalPieces) {
		numbers = append(numbers, ids.PieceNumber(number))
	}
	return numbers
}

func selectRanges(encoded *Encoded, numbers []ids.PieceNumber, stripes merkle.StripeRange) *Ranges {
	var ranges Ranges
	offset, length := encoded.Layout.GetByteRange(stripes)
	for _, number := range numbers {
		ranges[number] = encoded.Pieces[number].Data[offset:][:length]
	}
	return &ranges
}

// A change to these values makes all stored data unreadable.
func TestFormatMatchesGoldenVectors(t *testing.T) {
	for size, expected := range map[int]string{
		1:        "5403940a868914f8387b624d3fb51e5cd3ceabd5d64960428a6c6be04aefd3a2",
		29 << 10: "a0c7460084935d11778fbc649cc0ed69a4bc0071aca1bc1b93c9f38665299265",
		600000:   "39dd750d2fc3750d659b63e008d6005e7d4bb386ccfa102812c7adfaf94735bb",
	} {
		if _, encoded := encodeTestSegment(t, size); encoded.Root.String() != expected {
			t.Errorf("size %d has root %s, expected %s", size, encoded.Root, expected)
		}
	}
	wrapped := NewKeyWrapper([32]byte{9}).Wrap(testID, testKey)
	const expected = "508ed17d08cc07914b44b9d9289d2807988a9210536535f674278ec91b53f60c"
	if actual := fmt.Sprintf("%x", sha256.Sum256(wrapped[:])); actual != expected {
		t.Errorf("wrapped key has digest %s, expected %s", actual, expected)
	}
}

func TestLayoutLimits(t *testing.T) {
	for _, size := range []int{-1, 0, ids.MaxSegmentSize + 1} {
		if _, err := NewLayout(size); !errors.Is(err, ErrInvalidSize) {
			t.Errorf("NewLayout(%d) returned %v, expected %v", size, err, ErrInvalidSize)
		}
	}
	layout, err := NewLayout(ids.MaxSegmentSize)
	if err != nil || layout.Validate() != nil || layout.GetStripeCount() != merkle.MaxStripeCount {
		t.Errorf("largest layout is %+v, %v, expected %d stripes", layout, err, merkle.MaxStripeCount)
	}
}

func TestAnyRangeDecodesFromAny29Pieces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, size := range []int{1, 1840, 1841, 29 << 10, StripePlaintextSize - 1, StripePlaintextSize, StripePlaintextSize + 1, 2 * StripePlaintextSize, 3 << 20} {
		plaintext, encoded := encodeTestSegment(t, size)
		for _, piece := range encoded.Pieces {
			_, err := merkle.VerifyPiece(
				nil, encoded.Root, encoded.Layout.Geometry, piece.Number, piece.Data, piece.Path,
			)
			if err != nil {
				t.Fatalf("size %d: %v", size, err)
			}
		}
		for iteration := range 10 {
			offset, length := 0, size
			if iteration > 0 {
				offset = random.IntN(size)
				length = 1 + random.IntN(size-offset)
			}
			stripes := encoded.Layout.FindStripes(offset, length)
			ranges := selectRanges(encoded, permuteNumbers(random)[:ids.RequiredPieces+iteration%2*iteration], stripes)
			decoded, err := Decode(nil, testKey, testID, encoded.Layout, stripes, ranges)
			start, _ := encoded.Layout.GetPlaintextRange(stripes)
			if err != nil || !bytes.Equal(decoded[offset-start:][:length], plaintext[offset:][:length]) {
				t.Fatalf("size %d: %d bytes from %d differ from the plaintext, error %v", size, length, offset, err)
			}
		}
	}
}

func TestDecodeRejectsInvalidInput(t *testing.T) {
	_, encoded := encodeTestSegment(t, 3*StripePlaintextSize)
	numbers, first := permuteNumbers(rand.New(rand.NewPCG(2, 0))), merkle.StripeRange{Count: 1}
	valid := selectRanges(encoded, numbers[:ids.RequiredPieces], first)
	for name, test := range map[string]struct {
		key      Key
		id       ids.SegmentID
		stripes  merkle.StripeRange
		ranges   *Ranges
		expected error
	}{
		"28 pieces":     {testKey, testID, first, selectRanges(encoded, numbers[:28], first), ErrTooFewPieces},
		"other key":     {Key{}, testID, first, valid, ErrAuthentication},
		"other segment": {testKey, ids.SegmentID{}, first, valid, ErrAuthentication},
		"other stripe":  {testKey, testID, merkle.StripeRange{First: 1, Count: 1}, valid, ErrAuthentication},
		"short ranges":  {testKey, testID, merkle.StripeRange{Count: 2}, valid, merkle.ErrInvalidGeometry},
	} {
		decoded, err := Decode(nil, test.key, test.id, encoded.Layout, test.stripes, test.ranges)
		if len(decoded) != 0 || !errors.Is(err, test.expected) {
			t.Errorf("%s: Decode returned %d bytes and %v, expected none and %v",
				name, len(decoded), err, test.expected)
		}
	}
}

func TestRebuildDetectsInconsistentUpload(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 0))
	for iteration := range 60 {
		_, encoded := encodeTestSegment(t, 1000)
		numbers := permuteNumbers(random)
		// The piece that is off the code is alternately the last input and the target.
		encoded.Pieces[numbers[28+iteration%2]].Data[0] ^= 1
		var pieceRoots merkle.PieceRoots
		for _, piece := range encoded.Pieces {
			pieceRoots[piece.Number] = merkle.HashPiece(encoded.Layout.Geometry, piece.Number, piece.Data)
		}
		var tree merkle.SegmentTree
		encoded.Root = tree.Build(&pieceRoots)
		for _, piece := range encoded.Pieces {
			tree.AppendPath(piece.Path[:0], piece.Number)
		}
		var rebuilder Rebuilder
		rebuilder.Reset(encoded.Root, encoded.Layout, numbers[29:30])
		addSources(&rebuilder, encoded, numbers[:29])
		stripes := encoded.Layout.GetFullRange()
		outputs := allocateRanges(numbers[29:30], encoded.Layout.PieceLength)
		err := rebuilder.RebuildRange(stripes, selectRanges(encoded, numbers[:29], stripes), outputs)
		if err == nil {
			err = rebuilder.VerifyOutputs()
		}
		if !errors.Is(err, ErrInconsistentUpload) {
			t.Fatalf("iteration %d: the rebuild returned %v, expected %v", iteration, err, ErrInconsistentUpload)
		}
	}
}

func TestWrappedKeyIsBoundToSegmentAndMasterKey(t *testing.T) {
	wrapper, key := NewKeyWrapper([32]byte{1}), NewKey()
	wrapped := wrapper.Wrap(testID, key)
	if actual, err := wrapper.Unwrap(testID, wrapped); err != nil || actual != key {
		t.Fatalf("Unwrap returned a different key, error %v", err)
	}
	otherID := testID
	otherID[0]++
	_, segmentErr := wrapper.Unwrap(otherID, wrapped)
	_, masterErr := NewKeyWrapper([32]byte{2}).Unwrap(testID, wrapped)
	if !errors.Is(segmentErr, ErrAuthentication) || !errors.Is(masterErr, ErrAuthentication) {
		t.Fatalf("Unwrap returned %v and %v, expected %v", segmentErr, masterErr, ErrAuthentication)
	}
	if text := fmt.Sprint(key); strings.ContainsAny(text, "0123456789") {
		t.Fatalf("formatted key is %q, expected no key material", text)
	}
}

func BenchmarkSegment(b *testing.B) {
	for _, size := range []int{29 << 10, ids.MaxSegmentSize} {
		plaintext, encoded := encodeTestSegment(b, size)
		layout, numbers := encoded.Layout, permuteNumbers(rand.New(rand.NewPCG(6, 0)))
		ranges := selectRanges(encoded, numbers[:ids.RequiredPieces], layout.GetFullRange())
		buffer := make([]byte, size)
		var rebuilder Rebuilder
		runBenchmark := func(name string, operation func() error) {
			b.Run(fmt.Sprintf("%s/%d", name, size), func(b *testing.B) {
				b.SetBytes(int64(size))
				b.ReportAllocs()
				for b.Loop() {
					if err := operation(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		runBenchmark("encode", func() error {
			result, err := Encode(testKey, testID, plaintext)
			result.Release()
			return err
		})
		runBenchmark("verify and decode", func() error {
			for _, number := range numbers[:ids.RequiredPieces] {
				err := merkle.VerifyRange(
					encoded.Root,
					layout.Geometry,
					number,
					layout.GetFullRange(),
					ranges[number],
					encoded.Pieces[number].Path,
				)
				if err != nil {
					return err
				}
			}
			_, err := Decode(buffer[:0], testKey, testID, layout, layout.GetFullRange(), ranges)
			return err
		})
		outputs := allocateRanges(numbers[48:], layout.PieceLength)
		runBenchmark("verify and rebuild 32", func() error {
			rebuilder.Reset(encoded.Root, layout, numbers[48:])
			addSources(&rebuilder, encoded, numbers[:ids.RequiredPieces])
			if err := rebuilder.RebuildRange(layout.GetFullRange(), ranges, outputs); err != nil {
				return err
			}
			return rebuilder.VerifyOutputs()
		})
	}
}
