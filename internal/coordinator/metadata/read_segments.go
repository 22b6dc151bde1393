package metadata

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// ReadSegmentView returns the record of segment id, which the caller owns, or
// objecterror.ErrSegmentNotFound.
func ReadSegmentView(store kv.Reader, id ids.SegmentID) (record.View, error) {
	encoded, found, err := store.Get(makeSegmentKey(id))
	if err != nil {
		return record.View{}, fmt.Errorf("read segment %s: %w", id, err)
	}
	if !found {
		return record.View{}, fmt.Errorf("segment %s: %w", id, objecterror.ErrSegmentNotFound)
	}
	return record.NewView(id, encoded)
}

// ReadSegment is ReadSegmentView with a decoded result.
func ReadSegment(store kv.Reader, id ids.SegmentID) (*record.Segment, error) {
	view, err := ReadSegmentView(store, id)
	if err != nil {
		return nil, err
	}
	return view.ToSegment(), nil
}

// GetSegments reads one linearizable view of the shard's group. It returns nil for a segment that does not exist.
func GetSegments(
	ctx context.Context, group replication.Group, segmentIDs []ids.SegmentID,
) (segments []*record.Segment, err error) {
	err = group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		segments, err = readSegments(store, segmentIDs)
		return err
	})
	return segments, err
}

// GetSegmentsForChange is GetSegments for a caller that uses only the immutable fields, and leaves the slots to the
// checks of ChangeSegments. Only the absence of a segment needs a quorum round.
func GetSegmentsForChange(
	ctx context.Context, group replication.Group, segmentIDs []ids.SegmentID,
) ([]*record.Segment, error) {
	segments, err := GetSegments(replication.WithUnconfirmedReads(ctx), group, segmentIDs)
	if err != nil || !slices.Contains(segments, nil) {
		return segments, err
	}
	return GetSegments(ctx, group, segmentIDs)
}

func readSegments(store kv.Reader, segmentIDs []ids.SegmentID) (segments []*record.Segment, err error) {
	segments = make([]*record.Segment, len(segmentIDs))
	for index, id := range segmentIDs {
		segments[index], err = ReadSegment(store, id)
		if err != nil && !errors.Is(err, objecterror.ErrSegmentNotFound) {
			return nil, err
		}
	}
	return segments, nil
}

// ScanSegments calls visit for every segment record, pending ones included, in ID
// order and without allocating. A view is valid during its call. The scan is
// complete only if the result is nil; a malformed row ends it.
func ScanSegments(store kv.Reader, visit func(record.View) error) error {
	return ScanSegmentRange(store, nil, nil, visit)
}

// ScanSegmentRange is ScanSegments for lower <= ID < upper. A bound may be a prefix
// of an ID, and an empty one is unbounded.
func ScanSegmentRange(store kv.Reader, lower, upper []byte, visit func(record.View) error) error {
	upperKey := []byte{tableSegment + 1}
	if len(upper) > 0 {
		upperKey = makeIDKey(tableSegment, upper)
	}
	iterator, err := store.NewIterator(makeIDKey(tableSegment, lower), upperKey)
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = err == nil && iterator.Next() {
		err = visitSegmentRow(iterator.Key(), iterator.Value(), visit)
	}
	return errors.Join(err, iterator.Close())
}

func visitSegmentRow(key, value []byte, visit func(record.View) error) error {
	if len(key) != 1+idSize {
		return fmt.Errorf("segment row has key %x: %w", key, record.ErrMalformed)
	}
	view, err := record.NewView(ids.SegmentID(key[1:]), value)
	if err != nil {
		return err
	}
	return visit(view)
}

// extent is the position of one segment in a stream, a part or an object.
type extent struct {
	segmentID ids.SegmentID
	offset    uint64
	size      uint32
}

func (e extent) getEndOffset() uint64 { return e.offset + uint64(e.size) }

func (e extent) encode() []byte { return binary.BigEndian.AppendUint32(e.segmentID[:], e.size) }

func decodeExtent(key, value []byte) (extent, error) {
	if len(key) != 1+idSize+8 || len(value) != idSize+4 {
		return extent{}, fmt.Errorf("extent row %x has invalid value %x", key, value)
	}
	size := binary.BigEndian.Uint32(value[idSize:])
	return extent{
		segmentID: ids.SegmentID(value),
		offset:    binary.BigEndian.Uint64(key[1+idSize:]) - uint64(size),
		size:      size,
	}, nil
}

// findExtent returns the first extent of a stream that ends after offset, which
// must be below the stream's end offset.
func findExtent(store kv.Reader, streamID []byte, offset uint64) (extent, error) {
	rows, _, err := readRange(
		store, makeExtentKey(streamID, offset+1), kv.PrefixEnd(makeIDKey(tableExtent, streamID)), 1,
	)
	if err != nil {
		return extent{}, err
	}
	if len(rows) == 0 {
		return extent{}, fmt.Errorf("stream %x has no extent after offset %d", streamID, offset)
	}
	return decodeExtent(rows[0].key, rows[0].value)
}

// visitContentSegments calls visit for the segments of content in order.
func visitContentSegments(store kv.Reader, content *shardpb.ContentRef, visit func(record.View) error) error {
	visitID := func(id ids.SegmentID) error {
		view, err := ReadSegmentView(store, id)
		if err != nil {
			return err
		}
		return visit(view)
	}
	switch {
	case len(content.GetSegmentId()) > 0:
		return visitID(ids.SegmentID(content.GetSegmentId()))
	case len(content.GetStreamId()) > 0:
		return kv.ScanPrefix(store, makeIDKey(tableExtent, content.GetStreamId()), func(key, value []byte) error {
			decoded, err := decodeExtent(key, value)
			if err != nil {
				return err
			}
			return visitID(decoded.segmentID)
		})
	case len(content.GetUploadId()) > 0:
		return kv.ScanPrefix(
			store,
			makeIDKey(tableCompletedPart, content.GetUploadId()),
			func(key, value []byte) error {
				part, err := decodeRow[shardpb.PartRow](key, value)
				if err != nil {
					return err
				}
				return visitContentSegments(store, part.GetContent(), visit)
			},
		)
	}
	return nil
}

// countContentSegments returns the number of segments in the content of a part.
func countContentSegments(store kv.Reader, content *shardpb.ContentRef) (int, error) {
	switch {
	case len(content.GetSegmentId()) > 0:
		return 1, nil
	case len(content.GetStreamId()) > 0:
		stream, err := readRow[shardpb.StreamRow](store, makeIDKey(tableStream, content.GetStreamId()))
		return int(stream.GetSegmentCount()), err
	}
	return 0, nil
}
