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
		row := uint16(len(buffer.segments))
		buffer.segments = append(buffer.segments, bloom.HashSegment(seed, segment.GetID()))
		for number := range ids.PieceNumber(ids.TotalPieces) {
			// An alias below firstAlias wraps to a large index.
			alias := segment.GetSlot(number).Alias
			if index := uint(alias - firstAlias); index < uint(len(filters)) && alias != 0 {
				partition := &buffer.partitions[index/filtersPerPartition]
				*partition = append(
					*partition, bufferedPiece{row: row, filter: uint8(index % filtersPerPartition), number: number},
				)
			}
		}
		return nil
	})
	buffer.flushPieces()
	return err
}

func (buffer *pieceBuffer) flushPieces() {
	for index, partition := range buffer.partitions {
		filters := buffer.filters[index*filtersPerPartition:]
		for _, piece := range partition {
			filters[piece.filter].AddHashed(buffer.segments[piece.row], piece.number)
		}
		buffer.partitions[index] = partition[:0]
	}
	buffer.segments = buffer.segments[:0]
}
