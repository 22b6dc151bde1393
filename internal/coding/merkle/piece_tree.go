package merkle

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// VerifyPiece checks a whole piece, its geometry and its path against root. On
// success it appends the piece's leaf hashes, which AppendProof needs, to leaves.
// It returns ErrInvalidGeometry or ErrInvalidProof, and accepts any input.
func VerifyPiece(
	leaves []byte, root ids.Hash, geometry Geometry, number ids.PieceNumber, data, path []byte,
) ([]byte, error) {
	leaves, _, err := proveWholePiece(leaves, root, geometry, number, data, path)
	return leaves, err
}

// proveWholePiece is VerifyPiece, and on success also returns the piece root.
func proveWholePiece(
	leaves []byte, root ids.Hash, geometry Geometry, number ids.PieceNumber, data, path []byte,
) ([]byte, ids.Hash, error) {
	if err := geometry.Validate(); err != nil {
		return leaves, ids.Hash{}, err
	}
	if err := validateInput(geometry, number, geometry.GetFullRange(), data, path); err != nil {
		return leaves, ids.Hash{}, err
	}
	extended := AppendLeaves(leaves, geometry, number, data)
	pieceRoot := hashLeaves(geometry, number, extended[len(leaves):])
	if err := verifyPath(root, number, pieceRoot, path); err != nil {
		return leaves, ids.Hash{}, err
	}
	return extended, pieceRoot, nil
}

// VerifyRange checks data, the shares of stripes in piece number, and their proof
// against root. It returns ErrInvalidGeometry or ErrInvalidProof, and accepts any
// input.
func VerifyRange(
	root ids.Hash, geometry Geometry, number ids.PieceNumber, stripes StripeRange, data, proof []byte,
) error {
	_, err := ProvePieceRoot(root, geometry, number, stripes, data, proof)
	return err
}

// ProvePieceRoot is VerifyRange, and on success also returns the piece root.
func ProvePieceRoot(
	root ids.Hash, geometry Geometry, number ids.PieceNumber, stripes StripeRange, data, proof []byte,
) (ids.Hash, error) {
	if err := validateInput(geometry, number, stripes, data, proof); err != nil {
		return ids.Hash{}, err
	}
	pathOffset := len(proof) - PathSize
	pieceRoot := hashRange(geometry, number, stripes, data, proof[:pathOffset])
	return pieceRoot, verifyPath(root, number, pieceRoot, proof[pathOffset:])
}

// AppendProof appends the proof of stripes to proof. leaves is the result of
// VerifyPiece; it is not read, and may be nil, if stripes is the whole piece.
func AppendProof(proof []byte, geometry Geometry, stripes StripeRange, leaves, path []byte) ([]byte, error) {
	return appendOuterHashes(proof, geometry, stripes, leaves, path, func(start, end int) ids.Hash {
		return hashSubtree(leaves, start, end)
	})
}

// appendOuterHashes is AppendProof with hashOuter as the source of each subtree's hash.
func appendOuterHashes(
	proof []byte, geometry Geometry, stripes StripeRange, leaves, path []byte, hashOuter func(start, end int) ids.Hash,
) ([]byte, error) {
	if err := geometry.ValidateRange(stripes); err != nil {
		return proof, err
	}
	if len(path) != PathSize {
		return proof, fmt.Errorf("path has %d bytes, expected %d: %w", len(path), PathSize, ErrInvalidGeometry)
	}
	if stripes != geometry.GetFullRange() && len(leaves) != geometry.GetLeavesSize() {
		return proof, fmt.Errorf("leaves have %d bytes, expected %d: %w",
			len(leaves), geometry.GetLeavesSize(), ErrInvalidGeometry)
	}
	visitOuterSubtrees(stripes, 0, geometry.GetStripeCount(), func(start, end int) {
		hash := hashOuter(start, end)
		proof = append(proof, hash[:]...)
	})
	return append(proof, path...), nil
}

// GetProofSize returns the size of the proof of stripes in bytes.
func (geometry Geometry) GetProofSize(stripes StripeRange) int {
	size := PathSize
	visitOuterSubtrees(stripes, 0, geometry.GetStripeCount(), func(int, int) { size += HashSize })
	return size
}

// AppendLeaves appends the leaf hashes of the whole piece data to leaves.
func AppendLeaves(leaves []byte, geometry Geometry, number ids.PieceNumber, data []byte) []byte {
	return appendPieceLeaves(
		slices.Grow(leaves, geometry.GetLeavesSize()), number, 0, geometry.ShareSize, data[:geometry.PieceLength],
	)
}

// hashLeaves returns the piece root of a piece with the given leaf hashes.
func hashLeaves(geometry Geometry, number ids.PieceNumber, leaves []byte) ids.Hash {
	return bindPieceRoot(geometry, number, hashSubtree(leaves, 0, geometry.GetStripeCount()))
}

// HashPiece returns the piece root of data, which has geometry.PieceLength bytes.
func HashPiece(geometry Geometry, number ids.PieceNumber, data []byte) ids.Hash {
	return hashRange(geometry, number, geometry.GetFullRange(), data, nil)
}

func validateInput(geometry Geometry, number ids.PieceNumber, stripes StripeRange, data, proof []byte) error {
	if err := geometry.ValidateRange(stripes); err != nil {
		return err
	}
	if number >= ids.TotalPieces {
		return fmt.Errorf("piece number is %d, expected below %d: %w", number, ids.TotalPieces, ErrInvalidGeometry)
	}
	if _, length := geometry.GetByteRange(stripes); len(data) != length {
		return fmt.Errorf("piece %d: shares have %d bytes, expected %d: %w", number, len(data), length, ErrInvalidProof)
	}
	if size := geometry.GetProofSize(stripes); len(proof) != size {
		return fmt.Errorf("piece %d: proof has %d bytes, expected %d: %w", number, len(proof), size, ErrInvalidProof)
	}
	return nil
}

// splitSubtree returns the first leaf of the right child of the subtree over the
// leaves [start, end). As in RFC 6962, the left child is the largest possible
// perfect tree.
func splitSubtree(start, end int) int { return start + 1<<(bits.Len(uint(end-start-1))-1) }

func hashSubtree(leaves []byte, start, end int) ids.Hash {
	if end-start == 1 {
		return getHash(leaves, start)
	}
	if end-start >= minBatchedLeafCount && end-start <= maxBatchedLeafCount {
		return hashLevels(leaves[start*HashSize : end*HashSize])
	}
	middle := splitSubtree(start, end)
	return hashChildren(domainPieceNode, hashSubtree(leaves, start, middle), hashSubtree(leaves, middle, end))
}

func (stripes StripeRange) overlaps(start, end int) bool {
	return start < stripes.GetEnd() && stripes.First < end
}

// visitOuterSubtrees visits, from left to right, the maximal subtrees within the
// leaves [start, end) that contain no stripe of stripes.
func visitOuterSubtrees(stripes StripeRange, start, end int, visit func(start, end int)) {
	switch {
	case !stripes.overlaps(start, end):
		visit(start, end)
	case start < stripes.First || stripes.GetEnd() < end:
		middle := splitSubtree(start, end)
		visitOuterSubtrees(stripes, start, middle, visit)
		visitOuterSubtrees(stripes, middle, end, visit)
	}
}

// rangeHasher combines the leaves of a range with the hashes of its outer subtrees,
// which it consumes from left to right.
type rangeHasher struct {
	stripes StripeRange
	// leaves begins with the leaf of stripes.First.
	leaves      []byte
	outerHashes []byte
	outerCount  int
}

func hashRange(geometry Geometry, number ids.PieceNumber, stripes StripeRange, data, outerHashes []byte) ids.Hash {
	leaves := make([]byte, 0, laneCount*HashSize)
	leaves = appendPieceLeaves(
		slices.Grow(leaves, stripes.Count*HashSize), number, stripes.First, geometry.ShareSize, data,
	)
	hasher := rangeHasher{stripes: stripes, leaves: leaves, outerHashes: outerHashes}
	return bindPieceRoot(geometry, number, hasher.hashSubtree(0, geometry.GetStripeCount()))
}

func (hasher *rangeHasher) hashSubtree(start, end int) ids.Hash {
	switch first := hasher.stripes.First; {
	case !hasher.stripes.overlaps(start, end):
		hasher.outerCount++
		return getHash(hasher.outerHashes, hasher.outerCount-1)
	case first <= start && end <= hasher.stripes.GetEnd():
		return hashSubtree(hasher.leaves, start-first, end-first)
	default:
		middle := splitSubtree(start, end)
		left := hasher.hashSubtree(start, middle)
		return hashChildren(domainPieceNode, left, hasher.hashSubtree(middle, end))
	}
}
