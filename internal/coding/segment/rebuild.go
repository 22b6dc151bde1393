package segment

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/erasure"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// stripesPerGoroutine is about 16 MiB of a segment. A worker's memory holds only three
// of the largest segments, which would otherwise use three cores.
const stripesPerGoroutine = 128

// ErrInconsistentUpload is returned when verified pieces rebuild a piece that
// does not match the segment root. The uploader committed to pieces that are not
// one codeword, and no node is at fault.
var ErrInconsistentUpload = errors.New("the uploaded pieces are not one codeword")

// Rebuilder recomputes pieces of a segment from 29 others, without the key. It
// occupies about 18 KiB, is reusable through Reset, and is not safe for
// concurrent use.
//
//	rebuilder.Reset(root, layout)
//	err := rebuilder.AddPiece(piece) // until GetPieceCount returns 29
//	pieces, err := rebuilder.Rebuild(numbers, buffer)
type Rebuilder struct {
	layout     Layout
	tree       merkle.SegmentTree
	inputs     Ranges
	inputCount int
	// These arrays are reusable memory of AddPieces.
	wellFormed [ids.TotalPieces]Piece
	pieceRoots merkle.PieceRoots
}

// Reset discards all inputs and starts on the segment with root and layout.
func (rebuilder *Rebuilder) Reset(root ids.Hash, layout Layout) {
	rebuilder.layout, rebuilder.inputs, rebuilder.inputCount = layout, Ranges{}, 0
	rebuilder.tree.Reset(root)
}

// AddPiece verifies piece against the root, so the caller need not. It returns
// merkle.ErrInvalidProof for a corrupt piece, which is ignored. The rebuilder
// retains piece.Data until Reset.
func (rebuilder *Rebuilder) AddPiece(piece Piece) error {
	if err := rebuilder.tree.AddPiece(rebuilder.layout.Geometry, piece.Number, piece.Data, piece.Path); err != nil {
		return err
	}
	rebuilder.addInput(piece)
	return nil
}

// AddPieces is a faster equivalent of AddPiece for each of pieces. It returns the
// numbers of the corrupt ones.
func (rebuilder *Rebuilder) AddPieces(pieces []Piece) (corrupt []ids.PieceNumber) {
	layout := rebuilder.layout
	wellFormed := rebuilder.wellFormed[:0]
	for _, piece := range pieces {
		if layout.Validate() == nil && piece.Number < ids.TotalPieces && len(piece.Data) == layout.PieceLength && len(piece.Path) == merkle.PathSize {
			wellFormed = append(wellFormed, piece)
		} else {
			corrupt = append(corrupt, piece.Number)
		}
	}
	for index, pieceRoot := range layout.hashPieces(wellFormed, rebuilder.pieceRoots[:0]) {
		if piece := wellFormed[index]; rebuilder.tree.AddPieceRoot(piece.Number, pieceRoot, piece.Path) == nil {
			rebuilder.addInput(piece)
		} else {
			corrupt = append(corrupt, piece.Number)
		}
	}
	return corrupt
}

// hashPieces returns the piece root of each of pieces, which have the layout's length.
// It uses the capacity of storage.
func (layout Layout) hashPieces(pieces []Piece, storage []ids.Hash) []ids.Hash {
	if len(pieces) == 0 {
		return nil
	}
	pieceRoots := slices.Grow(storage, len(pieces))[:len(pieces)]
	if layout.GetStripeCount() > 1 {
		layout.splitWork(len(pieces), func(start, end int) {
			for index := start; index < end; index++ {
				pieceRoots[index] = merkle.HashPiece(layout.Geometry, pieces[index].Number, pieces[index].Data)
			}
		})
		return pieceRoots
	}
	numbers, shares := make([]ids.PieceNumber, 0, ids.TotalPieces), make([][]byte, 0, ids.TotalPieces)
	for _, piece := range pieces {
		numbers, shares = append(numbers, piece.Number), append(shares, piece.Data)
	}
	leaves := merkle.AppendStripeLeaves(make([]byte, 0, ids.TotalPieces*merkle.HashSize), 0, numbers, shares)
	for index, number := range numbers {
		pieceRoots[index] = merkle.HashLeaves(layout.Geometry, number, takePrefix(&leaves, merkle.HashSize))
	}
	return pieceRoots
}

// splitWork divides the indexes below count among one goroutine for each
// stripesPerGoroutine of the layout, and waits for them.
func (layout Layout) splitWork(count int, process func(start, end int)) {
	partCount := max(layout.GetStripeCount()/stripesPerGoroutine, 1)
	var parts sync.WaitGroup
	for part := 1; part < partCount; part++ {
		parts.Go(func() { process(part*count/partCount, (part+1)*count/partCount) })
	}
	process(0, count/partCount)
	parts.Wait()
}

func (rebuilder *Rebuilder) addInput(piece Piece) {
	if rebuilder.inputs[piece.Number] == nil {
		rebuilder.inputCount++
	}
	rebuilder.inputs[piece.Number] = piece.Data
}

// GetPieceCount returns the number of distinct verified inputs.
func (rebuilder *Rebuilder) GetPieceCount() int { return rebuilder.inputCount }

// GetRebuildSize returns the buffer size that Rebuild needs for pieceCount pieces.
func (layout Layout) GetRebuildSize(pieceCount int) int {
	return pieceCount * (layout.PieceLength + merkle.PathSize)
}

// GetRebuiltPiece returns the memory of the piece at index in a buffer that has exactly
// GetRebuildSize bytes. The paths follow all data, which keeps the shares aligned.
func (layout Layout) GetRebuiltPiece(buffer []byte, index int) (data, path []byte) {
	pieceCount := len(buffer) / layout.GetRebuildSize(1)
	dataStart, pathStart := index*layout.PieceLength, pieceCount*layout.PieceLength+index*merkle.PathSize
	dataEnd, pathEnd := dataStart+layout.PieceLength, pathStart+merkle.PathSize
	return buffer[dataStart:dataEnd:dataEnd], buffer[pathStart:pathEnd:pathEnd]
}

// Rebuild returns the pieces with the given distinct numbers, in that order,
// each checked against the root. Their data and paths are stored in buffer, or
// in a new slice if its capacity is below GetRebuildSize. It returns
// ErrTooFewPieces or ErrInconsistentUpload, and may be called repeatedly.
//
// A piece's path needs the roots of its neighbors in the segment tree. Those
// that the inputs' paths do not contain are rebuilt too, and discarded.
func (rebuilder *Rebuilder) Rebuild(numbers []ids.PieceNumber, buffer []byte) ([]Piece, error) {
	layout := rebuilder.layout
	sources, err := selectSources(&rebuilder.inputs, layout.PieceLength)
	if err != nil {
		return nil, fmt.Errorf("rebuild pieces %v: %w", numbers, err)
	}
	size := layout.GetRebuildSize(len(numbers))
	buffer = slices.Grow(buffer[:0], size)[:size]
	pieces := make([]Piece, len(numbers))
	var outputs Ranges
	for index, number := range numbers {
		if number >= ids.TotalPieces || outputs[number] != nil {
			return nil, fmt.Errorf("rebuild pieces %v: number %d is a duplicate or not below %d: %w",
				numbers, number, ids.TotalPieces, merkle.ErrInvalidGeometry)
		}
		data, path := layout.GetRebuiltPiece(buffer, index)
		copy(data, rebuilder.inputs[number])
		outputs[number], pieces[index] = data, Piece{Number: number, Data: data, Path: path}
	}

	var targetBuffer [ids.TotalPieces]ids.PieceNumber
	targets := rebuilder.appendTargets(targetBuffer[:0], numbers)
	var pieceRoots merkle.PieceRoots
	rebuilder.computeTargets(&sources, targets, &outputs, &pieceRoots)
	// AddGroup shrinks the groups that it verifies, so each is verified once.
	var groupEnd ids.PieceNumber
	for _, target := range targets {
		if target < groupEnd {
			continue
		}
		_, groupEnd = rebuilder.tree.GetGroup(target)
		if err := rebuilder.tree.AddGroup(target, &pieceRoots); err != nil {
			return nil, fmt.Errorf("rebuild piece %d from pieces %v: %w", target, sources, ErrInconsistentUpload)
		}
	}
	for index, number := range numbers {
		pieces[index].Path = rebuilder.tree.AppendPath(pieces[index].Path[:0], number)
	}
	return pieces, nil
}

// appendTargets appends, in ascending order, the pieces that must be computed to
// verify numbers. None of them is an input.
func (rebuilder *Rebuilder) appendTargets(targets, numbers []ids.PieceNumber) []ids.PieceNumber {
	var isTarget [ids.TotalPieces]bool
	for _, number := range numbers {
		if rebuilder.inputs[number] == nil {
			for member, end := rebuilder.tree.GetGroup(number); member < end; member++ {
				isTarget[member] = true
			}
		}
	}
	for number := range ids.PieceNumber(ids.TotalPieces) {
		if isTarget[number] {
			targets = append(targets, number)
		}
	}
	return targets
}

// computeTargets sets the piece root of every target, and fills the entries of
// outputs that are not nil. Other targets exist only one share at a time.
func (rebuilder *Rebuilder) computeTargets(sources *erasure.Sources, targets []ids.PieceNumber, outputs *Ranges, pieceRoots *merkle.PieceRoots) {
	layout := rebuilder.layout
	leavesSize := layout.GetLeavesSize()
	leaves := bufferpool.Get(len(targets) * leavesSize)
	defer leaves.Release()
	if stripeCount := layout.GetStripeCount(); stripeCount < 2*stripesPerGoroutine {
		rebuilder.computeStripes(sources, targets, outputs, leaves.Bytes, 0, stripeCount)
	} else {
		// The copies keep the caller's arrays off the heap for small segments.
		sharedSources, sharedTargets, sharedOutputs := *sources, slices.Clone(targets), *outputs
		layout.splitWork(stripeCount, func(start, end int) {
			rebuilder.computeStripes(&sharedSources, sharedTargets, &sharedOutputs, leaves.Bytes, start, end)
		})
	}
	for index, number := range targets {
		pieceRoots[number] = merkle.HashLeaves(layout.Geometry, number, leaves.Bytes[index*leavesSize:][:leavesSize])
	}
}

// computeStripes fills the stripes [start, end) of outputs, and of leaves, which holds
// the leaf hashes of each target in turn.
func (rebuilder *Rebuilder) computeStripes(sources *erasure.Sources, targets []ids.PieceNumber, outputs *Ranges, leaves []byte, start, end int) {
	layout := rebuilder.layout
	leavesSize, maxShareLength := layout.GetLeavesSize(), min(layout.PieceLength, ShareSize)
	scratch := bufferpool.Get(len(targets) * maxShareLength)
	defer scratch.Release()
	var interpolator erasure.Interpolator
	interpolator.Reset(sources, targets)

	var inputs erasure.Inputs
	var shares [ids.TotalPieces][]byte
	for stripeIndex := start; stripeIndex < end; stripeIndex++ {
		offset, length := layout.GetByteRange(merkle.StripeRange{First: stripeIndex, Count: 1})
		for index, number := range sources {
			inputs[index] = rebuilder.inputs[number][offset:][:length]
		}
		for index, number := range targets {
			shares[index] = scratch.Bytes[index*maxShareLength:][:length]
			if outputs[number] != nil {
				shares[index] = outputs[number][offset:][:length]
			}
		}
		interpolator.Interpolate(&inputs, shares[:len(targets)])
		stripeLeaves := merkle.AppendStripeLeaves(make([]byte, 0, ids.TotalPieces*merkle.HashSize), stripeIndex, targets, shares[:len(targets)])
		for index := range targets {
			copy(leaves[index*leavesSize+stripeIndex*merkle.HashSize:], takePrefix(&stripeLeaves, merkle.HashSize))
		}
	}
}
