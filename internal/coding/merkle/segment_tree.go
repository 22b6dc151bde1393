package merkle

import (
	"fmt"
	"math/bits"

	"github.com/nimbara/nimbara/internal/coding/sha256batch"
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

// GetSibling returns the piece whose root is the first hash of the path of piece number.
func GetSibling(number ids.PieceNumber) ids.PieceNumber { return number ^ 1 }

// SegmentTree computes the paths of pieces, from all piece roots or from the paths of other pieces. The zero value is
// empty. It is not safe for concurrent use.
type SegmentTree struct {
	// hashes is indexed by node. That of a known node with known children is valid only after ComputeRoot.
	hashes [2 * firstLeafNode * HashSize]byte
	// Invariant: the parent of a known node is known or the root, and its sibling is known or padding.
	known [2 * firstLeafNode]bool
}

// Build replaces the tree with the complete tree over pieceRoots and returns the
// segment root.
func (tree *SegmentTree) Build(pieceRoots *PieceRoots) ids.Hash {
	tree.Reset()
	for number := range ids.PieceNumber(ids.TotalPieces) {
		tree.setPieceRoot(number, pieceRoots[number])
	}
	return tree.ComputeRoot()
}

// Reset empties the tree.
func (tree *SegmentTree) Reset() { clear(tree.known[:]) }

// AddPath records a piece root and its path without checking them. number must be below ids.TotalPieces, and path must
// have PathSize bytes.
func (tree *SegmentTree) AddPath(number ids.PieceNumber, pieceRoot ids.Hash, path []byte) {
	node := firstLeafNode + int(number)
	copy(tree.getNodeHash(node), pieceRoot[:])
	for ; node > rootNode && !tree.known[node]; node /= 2 {
		copy(tree.getNodeHash(node^1), path[:HashSize])
		path = path[HashSize:]
		tree.known[node] = true
		tree.known[node^1] = true
	}
}

// GetGroup returns the piece numbers [start, end) under the lowest known node at
// or above piece number. The roots of exactly these pieces are needed to check
// that piece and to produce its path.
func (tree *SegmentTree) GetGroup(number ids.PieceNumber) (start, end ids.PieceNumber) {
	node := firstLeafNode + int(number)
	height := 0
	for ; node > rootNode && !tree.known[node]; node /= 2 {
		height++
	}
	first := node<<height - firstLeafNode
	return ids.PieceNumber(first), ids.PieceNumber(min(first+1<<height, ids.TotalPieces))
}

// SetPieceRoots records, for each i, the root of piece numbers[i] with the leaf hashes leaves[i]. numbers consists of whole
// groups.
func (tree *SegmentTree) SetPieceRoots(geometry Geometry, numbers []ids.PieceNumber, leaves [][]byte) {
	pieceRoots := appendPieceRoots(make([]byte, 0, ids.TotalPieces*HashSize), geometry, numbers, leaves)
	for index, number := range numbers {
		tree.setPieceRoot(number, getHash(pieceRoots, index))
	}
}

func (tree *SegmentTree) setPieceRoot(number ids.PieceNumber, pieceRoot ids.Hash) {
	node := firstLeafNode + int(number)
	copy(tree.getNodeHash(node), pieceRoot[:])
	for ; node > rootNode && !tree.known[node]; node /= 2 {
		tree.known[node] = true
	}
}

// ComputeRoot hashes every node above a recorded piece root. If the result is the segment root, all recorded piece roots
// and their paths are valid. It panics if a group is incomplete, and returns the zero hash for an empty tree.
func (tree *SegmentTree) ComputeRoot() ids.Hash {
	clear(tree.getNodeHash(rootNode))
	for firstNode := firstLeafNode / 2; firstNode >= rootNode; firstNode /= 2 {
		nodes := make([]int, 0, firstLeafNode/2)
		for node := firstNode; node < 2*firstNode; node++ {
			if tree.prepareChildren(node) {
				nodes = append(nodes, node)
			}
		}
		for len(nodes) > 0 {
			tree.hashNodes(takeLanes(&nodes))
		}
	}
	return ids.Hash(tree.getNodeHash(rootNode))
}

// prepareChildren reports whether the children of node are known, and clears one that is padding.
func (tree *SegmentTree) prepareChildren(node int) bool {
	left, right := 2*node, 2*node+1
	if tree.known[left] && isPadding(right) {
		clear(tree.getNodeHash(right))
		return true
	}
	if tree.known[left] != tree.known[right] {
		panic(fmt.Sprintf("merkle: node %d of the segment tree has one known child, expected 0 or 2", node))
	}
	return tree.known[left]
}

func (tree *SegmentTree) hashNodes(nodes []int) {
	var pairs [laneCount][]byte
	for index, node := range nodes {
		pairs[index] = tree.hashes[2*node*HashSize:][:2*HashSize]
	}
	hashes := sha256batch.AppendDigests(make([]byte, 0, laneCount*HashSize), segmentNodePrefixes[:len(nodes)], pairs[:len(nodes)])
	for index, node := range nodes {
		copy(tree.getNodeHash(node), hashes[index*HashSize:])
	}
}

// AppendPath appends the path of piece number, whose root must be recorded, to path. It follows ComputeRoot.
func (tree *SegmentTree) AppendPath(path []byte, number ids.PieceNumber) []byte {
	node := firstLeafNode + int(number)
	if !tree.known[node] {
		panic(fmt.Sprintf("merkle: the root of piece %d is unknown", number))
	}
	for ; node > rootNode; node /= 2 {
		path = append(path, tree.getNodeHash(node^1)...)
	}
	return path
}

func (tree *SegmentTree) getNodeHash(node int) []byte { return tree.hashes[node*HashSize:][:HashSize] }

// isPadding reports whether the subtree of node contains no piece.
func isPadding(node int) bool {
	height := segmentTreeHeight + 1 - bits.Len(uint(node))
	return node<<height-firstLeafNode >= ids.TotalPieces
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
