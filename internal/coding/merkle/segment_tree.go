package merkle

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// The segment tree is a perfect binary tree in heap order: node 1 is the root,
// the children of node i are 2i and 2i+1, and piece n is node firstLeafNode+n. A
// subtree without pieces has the zero hash.
const (
	rootNode      = 1
	firstLeafNode = 1 << segmentTreeHeight
)

// PieceRoots holds piece roots, indexed by piece number.
type PieceRoots [ids.TotalPieces]ids.Hash

// SegmentTree holds the nodes of a segment tree that are known to be consistent
// with its root. It is not safe for concurrent use.
type SegmentTree struct {
	hashes [2 * firstLeafNode]ids.Hash
	// Invariant: the parent and the sibling of a known node are known.
	known [2 * firstLeafNode]bool
}

// Build replaces the tree with the complete tree over pieceRoots and returns the
// segment root.
func (tree *SegmentTree) Build(pieceRoots *PieceRoots) ids.Hash {
	root := tree.computeSubtree(rootNode, pieceRoots)
	tree.markSubtreeKnown(rootNode)
	return root
}

// Reset replaces the tree with one of which only root is known.
func (tree *SegmentTree) Reset(root ids.Hash) {
	clear(tree.known[:])
	tree.hashes[rootNode] = root
	tree.known[rootNode] = true
}

// AddPiece checks a whole piece and its path against the root, like VerifyPiece,
// and on success records the nodes of the path. Nodes that are already known are
// compared instead of hashed.
func (tree *SegmentTree) AddPiece(geometry Geometry, number ids.PieceNumber, data, path []byte) error {
	if err := geometry.Validate(); err != nil {
		return err
	}
	if err := validateInput(geometry, number, geometry.GetFullRange(), data, path); err != nil {
		return err
	}
	return tree.AddPieceRoot(number, HashPiece(geometry, number, data), path)
}

// AddPieceRoot is AddPiece for a caller that has hashed the piece. number must be below
// ids.TotalPieces, and path must have PathSize bytes.
func (tree *SegmentTree) AddPieceRoot(number ids.PieceNumber, pieceRoot ids.Hash, path []byte) error {
	leafNode := firstLeafNode + int(number)
	hash := pieceRoot
	node := leafNode
	level := 0
	for ; !tree.known[node]; node, level = node/2, level+1 {
		sibling := getHash(path, level)
		tree.hashes[node], tree.hashes[node^1] = hash, sibling
		hash = hashParent(node, hash, sibling)
	}
	isValid := hash == tree.hashes[node]
	for level := range segmentTreeHeight {
		sibling := leafNode>>level ^ 1
		isValid = isValid && getHash(path, level) == tree.hashes[sibling] && isCanonical(sibling, tree.hashes[sibling])
	}
	if !isValid {
		return fmt.Errorf("piece %d of root %s: %w", number, tree.hashes[rootNode], ErrInvalidProof)
	}
	for node := leafNode; !tree.known[node]; node /= 2 {
		tree.known[node], tree.known[node^1] = true, true
	}
	return nil
}

// GetGroup returns the piece numbers [start, end) under the lowest known node at
// or above piece number. The roots of exactly these pieces are needed to check
// that piece and to produce its path.
func (tree *SegmentTree) GetGroup(number ids.PieceNumber) (start, end ids.PieceNumber) {
	node, height := tree.findKnownAncestor(number)
	first := node<<height - firstLeafNode
	return ids.PieceNumber(first), ids.PieceNumber(min(first+1<<height, ids.TotalPieces))
}

// AddGroup checks the roots of the pieces in GetGroup(number) against the root,
// and on success records them. Other entries of pieceRoots are not read. It
// returns ErrInvalidProof if they do not match.
func (tree *SegmentTree) AddGroup(number ids.PieceNumber, pieceRoots *PieceRoots) error {
	node, _ := tree.findKnownAncestor(number)
	expected := tree.hashes[node]
	if tree.computeSubtree(node, pieceRoots) != expected {
		tree.hashes[node] = expected
		return fmt.Errorf("group of piece %d of root %s: %w", number, tree.hashes[rootNode], ErrInvalidProof)
	}
	tree.markSubtreeKnown(node)
	return nil
}

// AppendPath appends the path of piece number, whose root must be known, to path.
func (tree *SegmentTree) AppendPath(path []byte, number ids.PieceNumber) []byte {
	node := firstLeafNode + int(number)
	if !tree.known[node] {
		panic(fmt.Sprintf("merkle: the root of piece %d is unknown", number))
	}
	for ; node > rootNode; node /= 2 {
		path = append(path, tree.hashes[node^1][:]...)
	}
	return path
}

func (tree *SegmentTree) findKnownAncestor(number ids.PieceNumber) (node, height int) {
	for node = firstLeafNode + int(number); !tree.known[node]; node /= 2 {
		height++
	}
	return node, height
}

func (tree *SegmentTree) computeSubtree(node int, pieceRoots *PieceRoots) (hash ids.Hash) {
	switch {
	case isPadding(node):
	case node >= firstLeafNode:
		hash = pieceRoots[node-firstLeafNode]
	default:
		hash = hashChildren(
			domainSegmentNode, tree.computeSubtree(2*node, pieceRoots), tree.computeSubtree(2*node+1, pieceRoots),
		)
	}
	tree.hashes[node] = hash
	return hash
}

func (tree *SegmentTree) markSubtreeKnown(node int) {
	for width := 1; node < len(tree.known); node, width = 2*node, 2*width {
		for index := range width {
			tree.known[node+index] = true
		}
	}
}

// isPadding reports whether the subtree of node contains no piece.
func isPadding(node int) bool {
	for node < firstLeafNode {
		node *= 2
	}
	return node-firstLeafNode >= ids.TotalPieces
}

func isCanonical(node int, hash ids.Hash) bool { return !isPadding(node) || hash == ids.Hash{} }

func hashParent(node int, hash, sibling ids.Hash) ids.Hash {
	if node%2 == 0 {
		return hashChildren(domainSegmentNode, hash, sibling)
	}
	return hashChildren(domainSegmentNode, sibling, hash)
}

func verifyPath(root ids.Hash, number ids.PieceNumber, hash ids.Hash, path []byte) error {
	isValid := true
	for node, level := firstLeafNode+int(number), 0; node > rootNode; node, level = node/2, level+1 {
		sibling := getHash(path, level)
		isValid = isValid && isCanonical(node^1, sibling)
		hash = hashParent(node, hash, sibling)
	}
	if !isValid || hash != root {
		return fmt.Errorf("piece %d of root %s: %w", number, root, ErrInvalidProof)
	}
	return nil
}
