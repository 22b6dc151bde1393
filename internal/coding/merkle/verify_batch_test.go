package merkle

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func newValidVerification(random *rand.Rand, pieceLength int) Verification {
	created := Verification{
		Geometry: Geometry{PieceLength: pieceLength, ShareSize: MaxShareSize},
		Number:   ids.PieceNumber(random.IntN(ids.TotalPieces)), Data: make([]byte, pieceLength),
	}
	var pieceRoots PieceRoots
	source := rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())})
	for index := range pieceRoots {
		_, _ = source.Read(pieceRoots[index][:])
	}
	_, _ = source.Read(created.Data)
	pieceRoots[created.Number] = HashPiece(created.Geometry, created.Number, created.Data)
	var tree SegmentTree
	created.Root = tree.Build(&pieceRoots)
	created.Path = tree.AppendPath(nil, created.Number)
	return created
}

func damageVerification(random *rand.Rand, damaged *Verification) {
	switch random.IntN(7) {
	case 0:
		damaged.Data[random.IntN(len(damaged.Data))] ^= 1
	case 1:
		damaged.Path[random.IntN(len(damaged.Path))] ^= 1
	case 2:
		damaged.Root[random.IntN(len(damaged.Root))] ^= 1
	case 3:
		damaged.Number += ids.PieceNumber(1 + random.IntN(255))
	case 4:
		damaged.Path = damaged.Path[1:]
	case 5:
		damaged.Data = damaged.Data[1:]
	default:
		damaged.Geometry.ShareSize = 0
	}
}

func TestVerifyPiecesMatchesVerifyPiece(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		pieceLength := []int{64, 1088, MaxShareSize, MaxShareSize + 64}[seed%4]
		verifications := make([]Verification, random.IntN(50))
		isDamaged := make([]bool, len(verifications))
		for index := range verifications {
			verifications[index] = newValidVerification(random, pieceLength)
			if isDamaged[index] = random.IntN(20) == 0; isDamaged[index] {
				damageVerification(random, &verifications[index])
			}
		}
		VerifyPieces(verifications)
		for index, actual := range verifications {
			expectedLeaves, _ := VerifyPiece(nil, actual.Root, actual.Geometry, actual.Number, actual.Data, actual.Path)
			if (actual.Err != nil) != isDamaged[index] || !bytes.Equal(actual.Leaves, expectedLeaves) {
				t.Fatalf("seed %d: piece %d has leaves %x and error %v, expected %x and damage %t",
					seed, index, actual.Leaves, actual.Err, expectedLeaves, isDamaged[index])
			}
			var expectedRoot ids.Hash
			if !isDamaged[index] {
				expectedRoot = HashPiece(actual.Geometry, actual.Number, actual.Data)
			}
			if actual.PieceRoot != expectedRoot {
				t.Fatalf("seed %d: piece %d has root %s, expected %s", seed, index, actual.PieceRoot, expectedRoot)
			}
		}
	}
}

func BenchmarkVerifySmallPieces(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	verifications := make([]Verification, 256)
	for index := range verifications {
		verifications[index] = newValidVerification(random, 1088)
	}
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			VerifyPieces(verifications)
		}
	})
	b.Run("separately", func(b *testing.B) {
		for b.Loop() {
			for index := range verifications {
				VerifyPieces(verifications[index : index+1])
			}
		}
	})
}
