package merkle

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

type testSegment struct {
	geometry Geometry
	root     ids.Hash
	pieces   [ids.TotalPieces][]byte
	paths    [ids.TotalPieces][]byte
}

func newTestSegment(geometry Geometry) *testSegment {
	segment, random := &testSegment{geometry: geometry}, rand.NewChaCha8([32]byte{})
	var pieceRoots PieceRoots
	for number := range ids.PieceNumber(ids.TotalPieces) {
		segment.pieces[number] = make([]byte, geometry.PieceLength)
		_, _ = random.Read(segment.pieces[number])
		pieceRoots[number] = HashPiece(geometry, number, segment.pieces[number])
	}
	var tree SegmentTree
	segment.root = tree.Build(&pieceRoots)
	for number := range ids.PieceNumber(ids.TotalPieces) {
		segment.paths[number] = tree.AppendPath(nil, number)
	}
	return segment
}

func (segment *testSegment) readRange(t testing.TB, number ids.PieceNumber, stripes StripeRange) (data, proof []byte) {
	t.Helper()
	leaves, err := VerifyPiece(
		nil, segment.root, segment.geometry, number, segment.pieces[number], segment.paths[number],
	)
	if err != nil {
		t.Fatalf("VerifyPiece(%d): %v", number, err)
	}
	if proof, err = AppendProof(nil, segment.geometry, stripes, leaves, segment.paths[number]); err != nil {
		t.Fatalf("AppendProof(%+v): %v", stripes, err)
	}
	offset, length := segment.geometry.GetByteRange(stripes)
	return segment.pieces[number][offset:][:length], proof
}

func TestEveryRangeVerifies(t *testing.T) {
	for stripeCount := 1; stripeCount <= 19; stripeCount++ {
		segment := newTestSegment(Geometry{PieceLength: 8*stripeCount - stripeCount%8, ShareSize: 8})
		for first := range stripeCount {
			for count := 1; first+count <= stripeCount; count++ {
				number, stripes := ids.PieceNumber((first*19+count)%ids.TotalPieces), StripeRange{first, count}
				data, proof := segment.readRange(t, number, stripes)
				if err := VerifyRange(segment.root, segment.geometry, number, stripes, data, proof); err != nil {
					t.Fatalf("range %+v of %d stripes: %v", stripes, stripeCount, err)
				}
			}
		}
	}
}

func TestProofSizeIsBounded(t *testing.T) {
	geometry := Geometry{PieceLength: MaxPieceLength, ShareSize: MaxShareSize}
	for first := range MaxStripeCount {
		for count := 1; first+count <= MaxStripeCount; count++ {
			if size := geometry.GetProofSize(StripeRange{first, count}); size > MaxProofSize {
				t.Fatalf("proof of %d stripes from %d has %d bytes, expected at most %d",
					count, first, size, MaxProofSize)
			}
		}
	}
}

func TestEveryChangedByteIsDetected(t *testing.T) {
	segment := newTestSegment(Geometry{PieceLength: 85, ShareSize: 8})
	for _, number := range []ids.PieceNumber{0, 1, 37, 79, 64} {
		for _, stripes := range []StripeRange{{3, 2}, {10, 1}, {0, 11}} {
			data, proof := segment.readRange(t, number, stripes)
			for _, field := range [][]byte{data, proof} {
				for index := range field {
					field[index] ^= 1
					_, pieceErr := VerifyPiece(nil, segment.root, segment.geometry, number, data, proof)
					for _, err := range []error{
						pieceErr,
						VerifyRange(segment.root, segment.geometry, number, stripes, data, proof),
					} {
						if !errors.Is(err, ErrInvalidProof) {
							t.Fatalf("piece %d, range %+v, byte %d: error is %v, expected %v",
								number, stripes, index, err, ErrInvalidProof)
						}
					}
					field[index] ^= 1
				}
			}
		}
	}
}

func TestSegmentTreeHashesEveryRecordedPieceRootIntoItsRoot(t *testing.T) {
	segment := newTestSegment(Geometry{PieceLength: 32, ShareSize: 8})
	for changed := range ids.PieceNumber(ids.TotalPieces) {
		var tree SegmentTree
		for _, number := range []ids.PieceNumber{0, 37, 79} {
			tree.AddPath(number, HashPiece(segment.geometry, number, segment.pieces[number]), segment.paths[number])
		}
		var numbers []ids.PieceNumber
		var leaves [][]byte
		start, end := tree.GetGroup(changed)
		for number := start; number < end; number++ {
			numbers = append(numbers, number)
			leaves = append(leaves, AppendLeaves(nil, segment.geometry, number, segment.pieces[number]))
		}
		tree.SetPieceRoots(segment.geometry, numbers, leaves)
		if root := tree.ComputeRoot(); root != segment.root || !bytes.Equal(tree.AppendPath(nil, changed), segment.paths[changed]) {
			t.Fatalf("piece %d has another path, or the root is %s, expected %s", changed, root, segment.root)
		}
		leaves[changed-start][0] ^= 1
		tree.SetPieceRoots(segment.geometry, numbers, leaves)
		if tree.ComputeRoot() == segment.root {
			t.Fatalf("a change of piece %d leaves the root unchanged", changed)
		}
	}
}

func TestRootBindsPositionAndGeometry(t *testing.T) {
	segment := newTestSegment(Geometry{PieceLength: 32, ShareSize: 8})
	data, proof := segment.readRange(t, 4, StripeRange{0, 1})
	for name, err := range map[string]error{
		"piece number": VerifyRange(segment.root, segment.geometry, 5, StripeRange{0, 1}, data, proof),
		"stripe index": VerifyRange(segment.root, segment.geometry, 4, StripeRange{1, 1}, data, proof),
		"piece length": VerifyRange(segment.root, Geometry{PieceLength: 31, ShareSize: 8}, 4, StripeRange{0, 1}, data, proof),
	} {
		if !errors.Is(err, ErrInvalidProof) {
			t.Errorf("different %s: error is %v, expected %v", name, err, ErrInvalidProof)
		}
	}
}

func TestNonZeroPaddingIsRejected(t *testing.T) {
	segment := newTestSegment(Geometry{PieceLength: 8, ShareSize: 8})
	const number = ids.TotalPieces - 1
	path := slices.Clone(segment.paths[number])
	path[4*HashSize] = 1
	root := HashPiece(segment.geometry, number, segment.pieces[number])
	for level := range segmentTreeHeight {
		root = hashParent((firstLeafNode+number)>>level, root, getHash(path, level))
	}
	_, err := VerifyPiece(nil, root, segment.geometry, number, segment.pieces[number], path)
	if !errors.Is(err, ErrInvalidProof) {
		t.Fatalf("VerifyPiece returned %v, expected %v", err, ErrInvalidProof)
	}
}

func FuzzVerifyRange(f *testing.F) {
	segment := newTestSegment(Geometry{PieceLength: 85, ShareSize: 8})
	data, proof := segment.readRange(f, 7, StripeRange{3, 2})
	f.Add(85, 8, uint8(7), 3, 2, data, proof)
	f.Add(-1, 0, uint8(200), 1<<62, 1<<62, data, proof)
	f.Fuzz(func(t *testing.T, pieceLength, shareSize int, number uint8, first, count int, data, proof []byte) {
		geometry, stripes := Geometry{pieceLength, shareSize}, StripeRange{first, count}
		if VerifyRange(segment.root, geometry, ids.PieceNumber(number), stripes, data, proof) != nil {
			return
		}
		expectedData, expectedProof := segment.readRange(t, ids.PieceNumber(number), stripes)
		if geometry != segment.geometry || !bytes.Equal(data, expectedData) || !bytes.Equal(proof, expectedProof) {
			t.Fatalf("VerifyRange accepted different content for piece %d, range %+v, geometry %+v",
				number, stripes, geometry)
		}
	})
}
