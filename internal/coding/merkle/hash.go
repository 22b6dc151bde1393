// Package merkle implements the two-level SHA-256 commitment of a segment.
//
// The shares of a piece are the leaves of its piece tree. The piece root binds
// the root of that tree to the piece number and the Geometry. The 80 piece roots
// are the leaves of the segment tree, whose root is stored in the segment record.
//
// A path is the PathSize bytes that link a piece root to the segment root. A
// proof is the piece tree hashes that surround a stripe range, followed by the
// path. The proof of a whole piece is therefore equal to its path.
//
// The package has no large dependency, so that the storage node stays small.
package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// HashSize is the size of a hash in bytes.
	HashSize = sha256.Size
	// PathSize is the size of a path in bytes.
	PathSize = segmentTreeHeight * HashSize
	// MaxProofSize bounds the size of a proof in bytes: two hashes for each
	// level of the piece tree, and the path.
	MaxProofSize = 2*maxPieceTreeHeight*HashSize + PathSize

	leafPrefixSize = 6
	rootPrefixSize = 10

	segmentTreeHeight  = 7  // ceil(log2(ids.TotalPieces))
	maxPieceTreeHeight = 10 // ceil(log2(MaxStripeCount))
)

// ErrInvalidProof is returned when shares and their proof do not have the
// expected lengths or do not hash to the segment root.
var ErrInvalidProof = errors.New("shares do not match the segment root")

// The first byte of every hash input separates the four domains.
const (
	domainLeaf byte = iota
	domainPieceNode
	domainPieceRoot
	domainSegmentNode
)

// HashLeaf returns the leaf hash of share, which is stripe stripeIndex of piece number.
func HashLeaf(number ids.PieceNumber, stripeIndex int, share []byte) (leaf ids.Hash) {
	digest := sha256.New()
	digest.Write(appendLeafPrefix(make([]byte, 0, leafPrefixSize), number, stripeIndex))
	digest.Write(share)
	digest.Sum(leaf[:0])
	return leaf
}

func appendLeafPrefix(prefix []byte, number ids.PieceNumber, stripeIndex int) []byte {
	return binary.BigEndian.AppendUint32(append(prefix, domainLeaf, byte(number)), uint32(stripeIndex))
}

func hashChildren(domain byte, left, right ids.Hash) ids.Hash {
	input := [1 + 2*HashSize]byte{domain}
	copy(input[1:], left[:])
	copy(input[1+HashSize:], right[:])
	return sha256.Sum256(input[:])
}

func appendRootPrefix(prefix []byte, geometry Geometry, number ids.PieceNumber) []byte {
	prefix = binary.BigEndian.AppendUint32(append(prefix, domainPieceRoot, byte(number)), uint32(geometry.PieceLength))
	return binary.BigEndian.AppendUint32(prefix, uint32(geometry.ShareSize))
}

func bindPieceRoot(geometry Geometry, number ids.PieceNumber, treeRoot ids.Hash) ids.Hash {
	input := appendRootPrefix(make([]byte, 0, rootPrefixSize+HashSize), geometry, number)
	return sha256.Sum256(append(input, treeRoot[:]...))
}

func getHash(hashes []byte, index int) ids.Hash { return ids.Hash(hashes[index*HashSize:]) }
