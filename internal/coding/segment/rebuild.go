package segment

import (
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/erasure"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// ErrInconsistentUpload is returned when verified pieces rebuild a piece that
// does not match the segment root. The uploader committed to pieces that are not
// one codeword, and no node is at fault.
var ErrInconsistentUpload = errors.New("the uploaded pieces are not one codeword")

// Rebuilder recomputes pieces of a segment without the key, one stripe range at a time. Each
// range may come from other pieces, and is not needed after its call. A Rebuilder occupies
// about 9 KiB, is reusable through Reset, and is not safe for concurrent use.
//
//	rebuilder.Reset(root, layout, numbers)
//	for each range, in any order {
//		rebuilder.AddSource(number, pieceRoot, path) // for each input
//		err := rebuilder.RebuildRange(stripes, inputs, outputs)
//	}
//	err := rebuilder.VerifyOutputs()
//	path = rebuilder.AppendPath(path, number) // for each output
//
// A piece's path needs the roots of its neighbors in the segment tree. Those that the
// sources' paths do not contain are rebuilt too, one range at a time, and discarded.
type Rebuilder struct {
	root    ids.Hash
	layout  Layout
	tree    merkle.SegmentTree
	numbers []ids.PieceNumber
	// leaves has room for the leaf hashes of every piece in turn.
	leaves             *bufferpool.Buffer
	rebuiltStripeCount int
}

// Reset starts on the pieces with the given distinct numbers, which it retains.
func (rebuilder *Rebuilder) Reset(root ids.Hash, layout Layout, numbers []ids.PieceNumber) {
	rebuilder.layout = layout
	rebuilder.numbers = numbers
	rebuilder.rebuiltStripeCount = 0
	rebuilder.root = root
	rebuilder.tree.Reset()
	rebuilder.leaves.Release()
	rebuilder.leaves = bufferpool.Get(ids.TotalPieces * layout.GetLeavesSize())
}

// AddSource records the verified root and path of a piece that is an input of the next range.
func (rebuilder *Rebuilder) AddSource(number ids.PieceNumber, pieceRoot ids.Hash, path []byte) {
	rebuilder.tree.AddPath(number, pieceRoot, path)
}

// RebuildRange overwrites outputs, which has a slice of the range's length for each number
// of Reset. inputs holds verified ranges of at least 29 pieces.
func (rebuilder *Rebuilder) RebuildRange(stripes merkle.StripeRange, inputs, outputs *Ranges) error {
	layout := rebuilder.layout
	rangeOffset, rangeLength := layout.GetByteRange(stripes)
	sources, err := selectSources(inputs, rangeLength)
	if err != nil {
		return fmt.Errorf("rebuild stripes %+v: %w", stripes, err)
	}
	hashed := rebuilder.appendHashedPieces(make([]ids.PieceNumber, 0, ids.TotalPieces))
	interpolated := make([]ids.PieceNumber, 0, ids.TotalPieces)
	for _, number := range hashed {
		if inputs[number] == nil {
			interpolated = append(interpolated, number)
		} else {
			copy(outputs[number], inputs[number])
		}
	}
	var interpolator erasure.Interpolator
	interpolator.Reset(&sources, interpolated)
	// pieces has the range of each hashed piece. The queue reads a share after later stripes have been coded.
	pieces := *outputs
	discardedCount := 0
	for _, number := range hashed {
		if inputs[number] != nil {
			pieces[number] = inputs[number]
		} else if outputs[number] == nil {
			discardedCount++
		}
	}
	scratch := bufferpool.Get(discardedCount * rangeLength)
	defer scratch.Release()
	unused := scratch.Bytes
	for _, number := range interpolated {
		if pieces[number] == nil {
			pieces[number] = takePrefix(&unused, rangeLength)
		}
	}

	var queue merkle.LeafQueue
	var sourceShares erasure.Inputs
	var shares [ids.TotalPieces][]byte
	for stripeIndex := stripes.First; stripeIndex < stripes.GetEnd(); stripeIndex++ {
		offset, length := layout.GetByteRange(merkle.StripeRange{First: stripeIndex, Count: 1})
		offset -= rangeOffset
		for index, number := range sources {
			sourceShares[index] = inputs[number][offset:][:length]
		}
		for index, number := range interpolated {
			shares[index] = pieces[number][offset:][:length]
		}
		interpolator.Interpolate(&sourceShares, shares[:len(interpolated)])
		for _, number := range hashed {
			leaf := (*ids.Hash)(rebuilder.getLeaves(number)[stripeIndex*merkle.HashSize:])
			queue.AddShare(leaf, number, stripeIndex, pieces[number][offset:][:length])
		}
	}
	queue.Flush()
	rebuilder.rebuiltStripeCount += stripes.Count
	return nil
}

// appendHashedPieces appends, in ascending order, the outputs and the neighbors that their
// verification needs. The set only shrinks as sources are added.
func (rebuilder *Rebuilder) appendHashedPieces(hashed []ids.PieceNumber) []ids.PieceNumber {
	var isHashed [ids.TotalPieces]bool
	for _, number := range rebuilder.numbers {
		for member, end := rebuilder.tree.GetGroup(number); member < end; member++ {
			isHashed[member] = true
		}
	}
	for number := range ids.PieceNumber(ids.TotalPieces) {
		if isHashed[number] {
			hashed = append(hashed, number)
		}
	}
	return hashed
}

func (rebuilder *Rebuilder) getLeaves(number ids.PieceNumber) []byte {
	size := rebuilder.layout.GetLeavesSize()
	return rebuilder.leaves.Bytes[int(number)*size:][:size]
}

// VerifyOutputs checks the rebuilt pieces against the segment root, once every stripe has been
// rebuilt. It returns ErrInconsistentUpload if they do not match.
func (rebuilder *Rebuilder) VerifyOutputs() error {
	if expected := rebuilder.layout.GetStripeCount(); rebuilder.rebuiltStripeCount != expected {
		return fmt.Errorf("%d stripes were rebuilt, expected %d: %w",
			rebuilder.rebuiltStripeCount, expected, merkle.ErrInvalidGeometry)
	}
	hashed := rebuilder.appendHashedPieces(make([]ids.PieceNumber, 0, ids.TotalPieces))
	var leaves [ids.TotalPieces][]byte
	for index, number := range hashed {
		leaves[index] = rebuilder.getLeaves(number)
	}
	rebuilder.tree.SetPieceRoots(rebuilder.layout.Geometry, hashed, leaves[:len(hashed)])
	if rebuilder.tree.ComputeRoot() != rebuilder.root {
		return fmt.Errorf("rebuild %d pieces of root %s: %w", len(rebuilder.numbers), rebuilder.root, ErrInconsistentUpload)
	}
	return nil
}

// AppendPath appends the path of an output to path, after VerifyOutputs has succeeded.
func (rebuilder *Rebuilder) AppendPath(path []byte, number ids.PieceNumber) []byte {
	return rebuilder.tree.AppendPath(path, number)
}
