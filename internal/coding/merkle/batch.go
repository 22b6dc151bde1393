package merkle

import (
	"slices"

	"github.com/nimbara/nimbara/internal/coding/sha256batch"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// These functions give the results of HashLeaf and hashChildren for many inputs at
// once, which is several times faster (journal/data-path-speed.md).

const (
	laneCount = sha256batch.LaneCount
	// minBatchedLeafCount is the smallest subtree whose lowest level fills a batch.
	minBatchedLeafCount = 2 * sha256batch.MinLaneCount
	// maxBatchedLeafCount keeps the verification of a range within a stack of 16 KiB, the largest that the runtime caches.
	maxBatchedLeafCount = 128
)

var pieceNodePrefixes = slices.Repeat([]byte{domainPieceNode}, laneCount)

// takeLanes removes and returns up to laneCount of items. With slices.Chunk, they would escape to the heap.
func takeLanes[Item any](items *[]Item) []Item {
	batch := (*items)[:min(len(*items), laneCount)]
	*items = (*items)[len(batch):]
	return batch
}

// AppendStripeLeaves appends, for each i, the leaf hash of shares[i], which is stripe
// stripeIndex of piece numbers[i].
func AppendStripeLeaves(leaves []byte, stripeIndex int, numbers []ids.PieceNumber, shares [][]byte) []byte {
	for len(numbers) > 0 {
		batch := takeLanes(&numbers)
		prefixes := make([]byte, 0, laneCount*leafPrefixSize)
		for _, number := range batch {
			prefixes = appendLeafPrefix(prefixes, number, stripeIndex)
		}
		leaves = sha256batch.AppendDigests(leaves, prefixes, shares[:len(batch)])
		shares = shares[len(batch):]
	}
	return leaves
}

// appendPieceRoots appends, for each i, the result of hashLeaves for piece numbers[i] with the leaf hashes leaves[i].
func appendPieceRoots(pieceRoots []byte, geometry Geometry, numbers []ids.PieceNumber, leaves [][]byte) []byte {
	for len(numbers) > 0 {
		batch := takeLanes(&numbers)
		prefixes := make([]byte, 0, laneCount*rootPrefixSize)
		var treeRoots [laneCount]ids.Hash
		var bodies [laneCount][]byte
		for index, number := range batch {
			prefixes = appendRootPrefix(prefixes, geometry, number)
			treeRoots[index] = hashSubtree(leaves[index], 0, geometry.GetStripeCount())
			bodies[index] = treeRoots[index][:]
		}
		pieceRoots = sha256batch.AppendDigests(pieceRoots, prefixes, bodies[:len(batch)])
		leaves = leaves[len(batch):]
	}
	return pieceRoots
}

// appendPieceLeaves appends the leaf hashes of data, the consecutive shares of piece
// number from stripe stripeIndex on.
func appendPieceLeaves(leaves []byte, number ids.PieceNumber, stripeIndex, shareSize int, data []byte) []byte {
	for len(data) > 0 {
		var shares [laneCount][]byte
		prefixes := make([]byte, 0, laneCount*leafPrefixSize)
		// A shorter last share is hashed by itself.
		count := max(1, min(len(data)/shareSize, laneCount))
		for index := range count {
			shares[index] = data[:min(shareSize, len(data))]
			data = data[len(shares[index]):]
			prefixes = appendLeafPrefix(prefixes, number, stripeIndex+index)
		}
		leaves = sha256batch.AppendDigests(leaves, prefixes, shares[:count])
		stripeIndex += count
	}
	return leaves
}

// hashLevels returns the root of the tree over at most maxBatchedLeafCount leaves. Pairing the nodes of each level,
// and promoting an unpaired last one, gives the same tree as splitSubtree. Inlining would add
// levelStorage to each stack frame of hashSubtree, which grows a new goroutine's stack even for one leaf.
//
//go:noinline
func hashLevels(leaves []byte) ids.Hash {
	var storage levelStorage
	for len(leaves) > HashSize {
		leaves = storage.hashLevel(leaves)
	}
	return ids.Hash(leaves)
}

// levelStorage holds one level of a piece tree above the leaves.
type levelStorage [maxBatchedLeafCount / 2 * HashSize]byte

// hashLevel returns the parents of nodes. It overwrites its previous result, which
// nodes may be.
func (storage *levelStorage) hashLevel(nodes []byte) []byte {
	parents := storage[:0]
	for len(nodes) > HashSize {
		var pairs [laneCount][]byte
		count := min(len(nodes)/(2*HashSize), laneCount)
		for index := range count {
			pairs[index] = nodes[:2*HashSize]
			nodes = nodes[2*HashSize:]
		}
		parents = sha256batch.AppendDigests(parents, pieceNodePrefixes[:count], pairs[:count])
	}
	return append(parents, nodes...)
}
