package merkle

import (
	"bytes"
	"slices"

	"github.com/nimbara/nimbara/internal/coding/sha256batch"
	"github.com/nimbara/nimbara/internal/model/ids"
)

var segmentNodePrefixes = slices.Repeat([]byte{domainSegmentNode}, laneCount)

// Verification holds the arguments and the results of one VerifyPiece.
type Verification struct {
	Root       ids.Hash
	Geometry   Geometry
	Number     ids.PieceNumber
	Data, Path []byte

	// Leaves and PieceRoot are zero unless Err is nil.
	Leaves    []byte
	PieceRoot ids.Hash
	Err       error
}

// VerifyPieces sets the results of each verification. It hashes adjacent pieces of one
// share and equal geometry together, which a repair batch consists of.
func VerifyPieces(verifications []Verification) {
	for len(verifications) > 0 {
		count := 0
		for count < min(len(verifications), laneCount) && verifications[count].canShareBatch(verifications[0].Geometry) {
			count++
		}
		if count < sha256batch.MinLaneCount || !verifySingleShares(verifications[:count]) {
			count = max(count, 1)
			for index := range count {
				piece := &verifications[index]
				piece.Leaves, piece.PieceRoot, piece.Err = proveWholePiece(
					nil, piece.Root, piece.Geometry, piece.Number, piece.Data, piece.Path)
			}
		}
		verifications = verifications[count:]
	}
}

func (verification *Verification) canShareBatch(geometry Geometry) bool {
	return verification.Geometry == geometry && geometry.Validate() == nil && geometry.GetStripeCount() == 1 &&
		verification.Number < ids.TotalPieces && len(verification.Data) == geometry.PieceLength && len(verification.Path) == PathSize
}

// verifySingleShares reports whether every piece of batch is valid, and sets the results
// only in that case.
func verifySingleShares(batch []Verification) bool {
	numbers := make([]ids.PieceNumber, 0, laneCount)
	bodies := make([][]byte, 0, laneCount)
	for index := range batch {
		numbers = append(numbers, batch[index].Number)
		bodies = append(bodies, batch[index].Data)
	}
	leaves := AppendStripeLeaves(make([]byte, 0, len(batch)*HashSize), 0, numbers, bodies)
	for index := range batch {
		bodies[index] = leaves[index*HashSize:][:HashSize]
	}
	pieceRoots := appendPieceRoots(make([]byte, 0, laneCount*HashSize), batch[0].Geometry, numbers, bodies)
	hashes := append(make([]byte, 0, laneCount*HashSize), pieceRoots...)
	var pairs [laneCount][2 * HashSize]byte
	var messages [laneCount][]byte
	for level := range segmentTreeHeight {
		for index, number := range numbers {
			node := (firstLeafNode + int(number)) >> level
			sibling := getHash(batch[index].Path, level)
			if !isCanonical(node^1, sibling) {
				return false
			}
			messages[index] = pairs[index][:]
			*(*ids.Hash)(messages[index][node&1*HashSize:]) = getHash(hashes, index)
			*(*ids.Hash)(messages[index][(node^1)&1*HashSize:]) = sibling
		}
		hashes = sha256batch.AppendDigests(hashes[:0], segmentNodePrefixes[:len(batch)], messages[:len(batch)])
	}
	for index := range batch {
		if !bytes.Equal(hashes[index*HashSize:][:HashSize], batch[index].Root[:]) {
			return false
		}
	}
	for index := range batch {
		batch[index].Leaves = leaves[index*HashSize:][:HashSize:HashSize]
		batch[index].PieceRoot = getHash(pieceRoots, index)
		batch[index].Err = nil
	}
	return true
}
