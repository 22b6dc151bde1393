package merkle

import (
	"github.com/nimbara/nimbara/internal/coding/sha256batch"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// LeafQueue hashes shares of any pieces and stripes in full batches. The zero value is empty.
type LeafQueue struct {
	count    int
	prefixes [laneCount * leafPrefixSize]byte
	shares   [laneCount][]byte
	leaves   [laneCount]*ids.Hash
}

// AddShare stores HashLeaf(number, stripeIndex, share) in leaf, at the latest in Flush. share must not change until then.
func (queue *LeafQueue) AddShare(leaf *ids.Hash, number ids.PieceNumber, stripeIndex int, share []byte) {
	if queue.count == laneCount || (queue.count > 0 && len(share) != len(queue.shares[0])) {
		queue.Flush()
	}
	appendLeafPrefix(queue.prefixes[:queue.count*leafPrefixSize], number, stripeIndex)
	queue.shares[queue.count] = share
	queue.leaves[queue.count] = leaf
	queue.count++
}

// Flush hashes the queued shares.
func (queue *LeafQueue) Flush() {
	if queue.count == 0 {
		return
	}
	digests := sha256batch.AppendDigests(
		make([]byte, 0, laneCount*HashSize), queue.prefixes[:queue.count*leafPrefixSize], queue.shares[:queue.count])
	for index, leaf := range queue.leaves[:queue.count] {
		*leaf = getHash(digests, index)
	}
	queue.count = 0
}
