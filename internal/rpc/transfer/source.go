package transfer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// Source is a segment record that is ready to be read. It is safe for concurrent use.
type Source struct {
	ID     ids.SegmentID
	Layout segment.Layout

	engine   *Engine
	root     ids.Hash
	key      segment.Key
	holders  []assignment
	statuses []byte
	// isBad is indexed like holders, and set once a piece was missing or corrupt.
	isBad [ids.TotalPieces]atomic.Bool
}

// NewSource validates record and resolves its holders.
func (engine *Engine) NewSource(ctx context.Context, resolve Resolver, record *metadatapb.Segment) (*Source, error) {
	id, err := ids.SegmentIDFromBytes(record.GetSegmentId())
	if err != nil {
		return nil, err
	}
	source := &Source{ID: id, engine: engine, statuses: record.GetHolderStatuses()}
	if source.root, err = ids.HashFromBytes(record.GetRoot()); err != nil {
		return nil, fmt.Errorf("root of segment %s: %w", id, err)
	}
	if source.key, err = parseKey(record.GetSegmentKey()); err != nil {
		return nil, fmt.Errorf("segment %s: %w", id, err)
	}
	if source.Layout, err = segment.NewLayout(int(record.GetSize())); err != nil {
		return nil, fmt.Errorf("segment %s: %w", id, err)
	}
	if int(record.GetShareSize()) != source.Layout.ShareSize || int(record.GetPieceSize()) != source.Layout.PieceLength {
		return nil, fmt.Errorf("segment %s has share size %d and piece size %d, expected %d and %d: the format is not supported",
			id, record.GetShareSize(), record.GetPieceSize(), source.Layout.ShareSize, source.Layout.PieceLength)
	}
	if source.holders, err = engine.parseOrders(ctx, resolve, order.ActionGet, id, record.GetOrders()); err != nil {
		return nil, err
	}
	if len(source.statuses) != len(source.holders) {
		return nil, fmt.Errorf("segment %s has %d holder statuses, expected %d", id, len(source.statuses), len(source.holders))
	}
	return source, nil
}

// ExpireDialFailures makes the next Read dial the holders whose last dial failed.
func (source *Source) ExpireDialFailures() {
	for _, holder := range source.holders {
		source.engine.pool.ExpireDialFailure(holder.endpoint.ID)
	}
}

func parseKey(field []byte) (segment.Key, error) {
	if len(field) != segment.KeySize {
		return segment.Key{}, fmt.Errorf("key has %d bytes, expected %d", len(field), segment.KeySize)
	}
	return segment.Key(field), nil
}

// The fields of a rank, from least to most significant. The lowest rank is read first.
const (
	rankIndexMask   = 1<<rankRandomShift - 1
	rankRandomShift = 8
	rankRandomLimit = 1 << 8
	rankCostShift   = 16
	rankOffline     = 1 << 24
	rankBad         = 1 << 25
)

// computeReadCost orders holders by latency class and connection state. A handshake
// triples the latency of a read and costs both sides far more CPU, so it ranks just before
// stalledClass. Otherwise the noisy latencies of a busy process would cause dials, which
// make it busier (journal/fleet-scale.md).
func computeReadCost(class int, state piecerpc.ConnectionState) uint32 {
	if state != piecerpc.Connected {
		class += stalledClass - 1
	}
	return uint32(class*int(piecerpc.Disconnected+1) + int(state))
}

// rankHolders returns the index of every holder, in order of preference. Equally fast
// holders are in random order, or with prefersDataPieces in that of their piece numbers.
func (source *Source) rankHolders(prefersDataPieces bool) []uint32 {
	now := source.engine.getMonotonicTime()
	ranks := make([]uint32, len(source.holders))
	for index := range source.holders {
		holder, status := &source.holders[index], metadatapb.HolderStatus(source.statuses[index])
		class, tieBreaker := holder.latency.getClass(now), rand.Uint32N(rankRandomLimit)
		if prefersDataPieces {
			// One late answer gives class 1, which is common in a busy process.
			if tieBreaker = uint32(holder.order.Piece.Number); tieBreaker < ids.RequiredPieces && class == 1 {
				class = 0
			}
		}
		cost := computeReadCost(class, source.engine.pool.GetConnectionState(holder.endpoint.ID))
		rank := cost<<rankCostShift | tieBreaker<<rankRandomShift | uint32(index)
		if status == metadatapb.HolderStatus_HOLDER_STATUS_OFFLINE {
			rank |= rankOffline
		}
		if status == metadatapb.HolderStatus_HOLDER_STATUS_LOST || source.isBad[index].Load() {
			rank |= rankBad
		}
		ranks[index] = rank
	}
	slices.Sort(ranks)
	for index := range ranks {
		ranks[index] &= rankIndexMask
	}
	return ranks
}

// markBad records a missing or corrupt piece, and reports whether that is new information.
func (source *Source) markBad(holderIndex uint32) bool {
	return !source.isBad[holderIndex].Swap(true) &&
		metadatapb.HolderStatus(source.statuses[holderIndex]) != metadatapb.HolderStatus_HOLDER_STATUS_LOST
}
