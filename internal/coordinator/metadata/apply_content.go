package metadata

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// createdContent is the content of a new object or part.
type createdContent struct {
	reference *shardpb.ContentRef
	size      uint64
	// pieceCount is the number of filled slots if the content is a single segment.
	pieceCount uint32
}

// createContent stores the segment, or closes the stream, that content describes.
// It writes on success, so it must be the caller's last check.
func (apply *applier) createContent(mutation *shardpb.Mutation, content *shardpb.NewContent) (createdContent, error) {
	switch {
	case len(content.GetRecord()) > 0:
		segment, pieceCount, err := apply.admitSegment(mutation, content.GetRecord())
		if err != nil {
			return createdContent{}, err
		}
		reference := &shardpb.ContentRef{SegmentId: mutation.GetId()}
		return createdContent{reference, uint64(segment.PlaintextSize), pieceCount}, apply.writeSegment(segment, true)
	case len(content.GetStreamId()) > 0:
		reference := &shardpb.ContentRef{StreamId: content.GetStreamId()}
		return createdContent{
			reference: reference,
			size:      content.GetStreamSize(),
		}, apply.closeStream(content.GetStreamId(), content.GetStreamSize())
	default:
		return createdContent{}, nil
	}
}

// admitSegment decodes a proposed record and keeps only the holders that placement admits.
func (apply *applier) admitSegment(
	mutation *shardpb.Mutation, encoded []byte,
) (segment *record.Segment, pieceCount uint32, err error) {
	if segment, err = record.Decode(ids.SegmentID(mutation.GetId()), encoded); err != nil {
		return nil, 0, reject(
			shardpb.Rejection_REJECTION_MALFORMED, "segment %x has an invalid record", mutation.GetId(),
		)
	}
	receiptCount := 0
	for _, slot := range &segment.Slots {
		if !slot.IsEmpty() {
			receiptCount++
		}
	}
	admitHolders := apply.admitHolders
	if apply.featureVersion < feature.Version4 {
		admitHolders = apply.admitVersion3Holders
	}
	pieceCount, survivalError := admitHolders(&segment.Slots)
	if pieceCount < ids.MinimumCommitPieces {
		return nil, 0, reject(
			shardpb.Rejection_REJECTION_TOO_FEW_PIECES,
			"%d of %d receipts are from eligible nodes, expected at least %d",
			pieceCount,
			receiptCount,
			ids.MinimumCommitPieces,
		)
	}
	// The growth of a fleet must not fail the uploads whose nodes were selected before it.
	isBoundByRules := segment.ID.GetCreationMilliseconds() >= apply.survivalRulesSince.Milliseconds()
	if survivalError != nil && isBoundByRules {
		return nil, 0, reject(shardpb.Rejection_REJECTION_TOO_FEW_PIECES, "%v", survivalError)
	}
	return segment, pieceCount, nil
}

// admitHolders empties each slot whose holder is ineligible, or shares the subnet of an earlier one.
func (apply *applier) admitHolders(slots *record.Slots) (pieceCount uint32, survivalError error) {
	var aliases [ids.TotalPieces]ids.NodeAlias
	for number := range aliases {
		aliases[number] = slots[number].Alias
	}
	var facts [ids.TotalPieces]fleet.Facts
	apply.nodes.LoadRowFacts(facts[:], aliases[:])
	layout := apply.goals.NewLayout()
	for number, slot := range slots {
		slots[number] = record.Slot{}
		if node := apply.nodes.GetNode(slot.Alias); facts[number].IsEligible() && layout.HasRoom(node) {
			layout.AddHolder(node)
			slots[number].Alias = slot.Alias
			pieceCount++
		}
	}
	return pieceCount, layout.CheckUpload()
}

// writeSegment stores segment. mayNeedRepair is that of SegmentObserver.RecordWrite.
func (apply *applier) writeSegment(segment *record.Segment, mayNeedRepair bool) error {
	view, err := segment.EncodeInto(apply.memory.encodedSegment[:])
	if err != nil {
		return err
	}
	apply.store.Set(makeSegmentKey(segment.ID), view.GetBytes())
	if err := apply.rewindRewrap(segment); err != nil {
		return err
	}
	if observer := apply.config.GetObserver(); observer != nil {
		observer.RecordWrite(apply.config.Shard, view, mayNeedRepair)
	}
	return nil
}

func (apply *applier) commitSegment(
	mutation *shardpb.Mutation, commit *shardpb.CommitSegment,
) (*shardpb.Result, error) {
	streamID := commit.GetStreamId()
	if err := checkIDSize("stream ID", streamID); err != nil {
		return nil, err
	}
	segment, pieceCount, err := apply.admitSegment(mutation, commit.GetRecord())
	if err != nil {
		return nil, err
	}
	streamKey := makeIDKey(tableStream, streamID)
	stream, err := readRow[shardpb.StreamRow](apply.store, streamKey)
	if err != nil {
		return nil, err
	}
	added := extent{segmentID: segment.ID, offset: commit.GetOffset(), size: segment.PlaintextSize}
	if err := apply.checkExtent(streamID, stream, added); err != nil {
		return nil, err
	}

	expiresAt := apply.addTimeout(time.Duration(commit.GetIdleTimeoutNanos()))
	if stream == nil {
		stream = &shardpb.StreamRow{}
		apply.store.Set(makeTimerKey(expiresAt, timerStreamExpiry, streamID), nil)
	}
	stream.SegmentCount++
	stream.ByteCount += uint64(added.size)
	stream.EndOffset = max(stream.GetEndOffset(), added.getEndOffset())
	stream.ExpiresAt = int64(expiresAt)
	stream.ActiveAt = apply.getActivityTime()
	apply.store.Set(makeExtentKey(streamID, added.getEndOffset()), added.encode())
	if err := writeRow(apply.store, streamKey, stream); err != nil {
		return nil, err
	}
	return &shardpb.Result{PieceCount: pieceCount}, apply.writeSegment(segment, true)
}

// checkExtent rejects an extent that stream, which is nil before its first
// segment, cannot take.
func (apply *applier) checkExtent(streamID []byte, stream *shardpb.StreamRow, added extent) error {
	switch {
	case stream.GetIsClosed():
		return reject(shardpb.Rejection_REJECTION_INVALID_STREAM, "the stream is closed")
	case added.offset > objectlimit.MaxObjectSize-uint64(added.size):
		return reject(shardpb.Rejection_REJECTION_OBJECT_TOO_LARGE, "segment of %d bytes at offset %d ends beyond %d",
			added.size, added.offset, uint64(objectlimit.MaxObjectSize))
	case stream.GetSegmentCount() >= objectlimit.MaxSegmentCount:
		return reject(
			shardpb.Rejection_REJECTION_OBJECT_TOO_LARGE,
			"the stream already has %d segments",
			stream.GetSegmentCount(),
		)
	case added.offset >= stream.GetEndOffset():
		return nil
	}
	next, err := findExtent(apply.store, streamID, added.offset)
	if err == nil && next.offset < added.getEndOffset() {
		return reject(shardpb.Rejection_REJECTION_INVALID_STREAM, "bytes [%d, %d) overlap the segment at [%d, %d)",
			added.offset, added.getEndOffset(), next.offset, next.getEndOffset())
	}
	return err
}

// closeStream transfers an open stream that covers exactly size bytes to the
// caller's object or part.
func (apply *applier) closeStream(streamID []byte, size uint64) error {
	streamKey := makeIDKey(tableStream, streamID)
	stream, err := readRow[shardpb.StreamRow](apply.store, streamKey)
	switch {
	case err != nil:
		return err
	case stream == nil || stream.GetIsClosed():
		return reject(shardpb.Rejection_REJECTION_INVALID_STREAM, "the stream is unknown, expired or closed")
	case stream.GetByteCount() != size || stream.GetEndOffset() != size:
		return reject(
			shardpb.Rejection_REJECTION_INVALID_STREAM,
			"the stream has %d bytes and ends at offset %d, expected %d",
			stream.GetByteCount(),
			stream.GetEndOffset(),
			size,
		)
	}
	if err := apply.checkHealth(int(stream.GetSegmentCount()), &shardpb.ContentRef{StreamId: streamID}); err != nil {
		return err
	}
	stream.IsClosed = true
	return writeRow(apply.store, streamKey, stream)
}

// abortStream deletes the stream if it is open. Closing it first makes this the
// only deletion of the stream, even if it takes several entries.
func (apply *applier) abortStream(streamID []byte) error {
	streamKey := makeIDKey(tableStream, streamID)
	stream, err := readRow[shardpb.StreamRow](apply.store, streamKey)
	if err != nil || stream == nil || stream.GetIsClosed() {
		return err
	}
	stream.IsClosed = true
	if err := writeRow(apply.store, streamKey, stream); err != nil {
		return err
	}
	return apply.startDeletion(timerDeleteStream, streamID)
}
