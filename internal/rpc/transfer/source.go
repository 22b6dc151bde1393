package transfer

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// Source is a segment record that is ready to be read. It is safe for concurrent use.
type Source struct {
	ID     ids.SegmentID
	Layout segment.Layout

	engine  *Engine
	segment Segment
	key     segment.Key
	holders []Holder
	isRetry bool
	// isReported is indexed by piece number, and set once the coordinator knows that a piece is bad.
	isReported [ids.TotalPieces]atomic.Bool
}

// NewSource validates record and resolves its holders.
func (engine *Engine) NewSource(ctx context.Context, resolve Resolver, record *metadatapb.Segment) (*Source, error) {
	id, err := ids.SegmentIDFromBytes(record.GetSegmentId())
	if err != nil {
		return nil, err
	}
	source := &Source{ID: id, engine: engine}
	if source.segment.Root, err = ids.HashFromBytes(record.GetRoot()); err != nil {
		return nil, fmt.Errorf("root of segment %s: %w", id, err)
	}
	if source.key, err = parseKey(record.GetSegmentKey()); err != nil {
		return nil, fmt.Errorf("segment %s: %w", id, err)
	}
	if source.Layout, err = segment.NewLayout(int(record.GetSize())); err != nil {
		return nil, fmt.Errorf("segment %s: %w", id, err)
	}
	if int(record.GetShareSize()) != source.Layout.ShareSize ||
		int(record.GetPieceSize()) != source.Layout.PieceLength {
		return nil, fmt.Errorf(
			"segment %s has share size %d and piece size %d, expected %d and %d: the format is not supported",
			id, record.GetShareSize(), record.GetPieceSize(), source.Layout.ShareSize, source.Layout.PieceLength,
		)
	}
	if source.holders, err = engine.parseOrders(ctx, resolve, order.ActionGet, id, record.GetOrders()); err != nil {
		return nil, err
	}
	source.segment.ID = id
	source.segment.ordersReceivedAt = time.Now()
	source.segment.Geometry = source.Layout.Geometry
	if err := source.setTiers(record.GetHolderStatuses()); err != nil {
		return nil, err
	}
	return source, nil
}

func (source *Source) setTiers(statuses []byte) error {
	if len(statuses) != len(source.holders) {
		return fmt.Errorf("segment %s has %d holder statuses, expected %d",
			source.ID, len(statuses), len(source.holders))
	}
	for index, status := range statuses {
		holder := &source.holders[index]
		switch metadatapb.HolderStatus(status) {
		case metadatapb.HolderStatus_HOLDER_STATUS_LOST:
			holder.Tier = TierLastResort
			source.isReported[holder.Number].Store(true)
		case metadatapb.HolderStatus_HOLDER_STATUS_OFFLINE:
			holder.Tier = TierLastResort
		default:
		}
	}
	return nil
}

// MarkAsRetry states that a fetch of the same segment has failed. The next fetch dials the holders whose last
// dial failed. It must precede the first StartFetch.
func (source *Source) MarkAsRetry() {
	source.isRetry = true
	for _, holder := range source.holders {
		source.engine.scheduler.config.Pool.ExpireDialFailure(holder.Node.ID)
	}
}

func parseKey(field []byte) (segment.Key, error) {
	if len(field) != segment.KeySize {
		return segment.Key{}, fmt.Errorf("key has %d bytes, expected %d", len(field), segment.KeySize)
	}
	return segment.Key(field), nil
}

// takeBadPieces returns the missing and corrupt pieces among failures that no earlier call has returned.
func (source *Source) takeBadPieces(failures []Failure) (badPieces []BadPiece) {
	for _, failure := range failures {
		isBad := failure.Outcome == OutcomeMissing || failure.Outcome == OutcomeCorrupt
		if isBad && !source.isReported[failure.Holder.Number].Swap(true) {
			badPieces = append(
				badPieces, BadPiece{Number: failure.Holder.Number, Alias: uint32(failure.Holder.Node.Alias)},
			)
		}
	}
	return badPieces
}
