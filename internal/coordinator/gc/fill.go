package gc

import (
	"context"

	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// The filters of a shard take hundreds of megabytes, so adding pieces in row order
// misses the CPU cache and the TLB on every bit. The pieces of a batch of rows are
// therefore partitioned by node first; journal/coordinator-scale.md has the gain.
const (
	// rowsPerBatch gives each of 20,000 filters about 250 pieces, in 21 MB of buffers.
	rowsPerBatch = 1 << 16
	// filtersPerPartition filters fit in the L2 cache, and so does the last line of
	// every partition.
	filtersPerPartition = 16
)

// bufferedPiece is a piece that has not been added to its filter yet.
type bufferedPiece struct {
	// row is an index of pieceBuffer.segments, and filter one within the partition.
	row    uint16
	filter uint8
	number ids.PieceNumber
}

type pieceBuffer struct {
	filters    []*bloom.Filter
	segments   []bloom.SegmentHash
	partitions [][]bufferedPiece
	// loadedBits keeps the compiler from removing the reads of loadFilter.
	loadedBits byte
}

// fillFilters adds the slots of alias firstAlias+index to filters[index], which has seed.
func fillFilters(
	ctx context.Context, snapshot kv.Reader, seed uint64, firstAlias ids.NodeAlias, filters []*bloom.Filter,
) error {
	buffer := pieceBuffer{filters: filters, partitions: make([][]bufferedPiece, len(filters)/filtersPerPartition+1)}
	err := scanSegments(ctx, snapshot, func(segment record.View) error {
		if len(buffer.segments) == rowsPerBatch {
			buffer.flushPieces()
		}
		buffer.addSegment(segment, seed, firstAlias)
		return nil
	})
	buffer.flushPieces()
	return err
}

func (buffer *pieceBuffer) addSegment(segment record.View, seed uint64, firstAlias ids.NodeAlias) {
	row := uint16(len(buffer.segments))
	buffer.segments = append(buffer.segments, bloom.HashSegment(seed, segment.GetID()))
	// Whether a slot is empty or in the range is unpredictable, so the first loop stores each and has no branch.
	lowestAlias := max(firstAlias, 1)
	aliasCount := firstAlias + ids.NodeAlias(len(buffer.filters)) - lowestAlias
	var numbers [ids.TotalPieces]ids.PieceNumber
	selectedCount := 0
	for number := range ids.PieceNumber(ids.TotalPieces) {
		numbers[selectedCount] = number
		increment := 0
		if segment.GetSlot(number).Alias-lowestAlias < aliasCount { // A lower alias wraps to a large difference.
			increment = 1
		}
		selectedCount += increment
	}
	for _, number := range numbers[:selectedCount] {
		index := segment.GetSlot(number).Alias - firstAlias
		partition := &buffer.partitions[index/filtersPerPartition]
		*partition = append(*partition, bufferedPiece{row: row, filter: uint8(index % filtersPerPartition), number: number})
	}
}

// loadFilter reads filter in order if pieceCount pieces touch most of its cache lines. That is faster than their misses.
func (buffer *pieceBuffer) loadFilter(filter *bloom.Filter, pieceCount int) {
	const cacheLineSize = 64
	_, hashCount, bitArray := filter.Encode()
	if pieceCount*int(hashCount) < len(bitArray)/cacheLineSize {
		return
	}
	var union byte
	for offset := 0; offset < len(bitArray); offset += cacheLineSize {
		union |= bitArray[offset]
	}
	buffer.loadedBits = union
}

func (buffer *pieceBuffer) flushPieces() {
	for index, partition := range buffer.partitions {
		filters := buffer.filters[index*filtersPerPartition:]
		for _, filter := range filters[:min(len(filters), filtersPerPartition)] {
			buffer.loadFilter(filter, len(partition)/filtersPerPartition)
		}
		for _, piece := range partition {
			filters[piece.filter].AddHashed(buffer.segments[piece.row], piece.number)
		}
		buffer.partitions[index] = partition[:0]
	}
	buffer.segments = buffer.segments[:0]
}
