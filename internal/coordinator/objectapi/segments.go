package objectapi

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// verifiedSegment is an uploaded segment with a slot for each valid receipt.
type verifiedSegment struct {
	ticket ticket
	record *record.Segment
	// validCount counts the valid receipts, and unknownCount those whose alias is not
	// in this coordinator's fleet view.
	validCount, unknownCount int
}

func validateReceipts(receipts *metadatapb.Receipts) error {
	count := len(receipts.GetPieceNumbers())
	if len(receipts.GetAliases()) != count || len(receipts.GetKeyVersions()) != count ||
		len(receipts.GetMacs()) != count*order.MACSize {
		return newArgumentError(
			"receipts have %d piece numbers, %d aliases, %d key versions and %d MAC bytes, expected equal counts",
			count, len(receipts.GetAliases()), len(receipts.GetKeyVersions()), len(receipts.GetMacs()),
		)
	}
	return validatePieceNumbers(receipts.GetPieceNumbers())
}

func newSegmentRecord(uploaded *metadatapb.UploadedSegment, issued ticket, scope scope) (*record.Segment, error) {
	layout, err := segment.NewLayout(int(uploaded.GetSize()))
	if err != nil || uploaded.GetSize() > issued.MaxSize {
		return nil, newArgumentError("segment size is %d, expected 1 to %d", uploaded.GetSize(), issued.MaxSize)
	}
	root, err := ids.HashFromBytes(uploaded.GetRoot())
	if err != nil {
		return nil, newArgumentError("segment root: %v", err)
	}
	return &record.Segment{
		ID:            issued.ID,
		ShareSize:     uint32(layout.ShareSize),
		PlaintextSize: uploaded.GetSize(),
		PieceSize:     uint32(layout.PieceLength),
		Account:       scope.account,
		Bucket:        scope.bucket,
		Root:          root,
		WrappedKey:    segment.NewStoredKey(issued.WrappedKey, issued.Generation),
	}, nil
}

// verifySegment verifies the ticket and the receipts, and returns once the shard
// knows their nodes. It skips an invalid receipt instead of failing: customers cannot
// check receipts, so one faulty node would otherwise fail their uploads.
func (server *Server) verifySegment(
	ctx context.Context, uploaded *metadatapb.UploadedSegment, scope scope,
) (verified verifiedSegment, err error) {
	if verified.ticket, err = server.tickets.verifyTicket(uploaded.GetTicket(), segmentTicket, scope); err != nil {
		return verified, err
	}
	if verified.record, err = newSegmentRecord(uploaded, verified.ticket, scope); err != nil {
		return verified, err
	}
	verified.record.WrappedKey, err = server.keyWrappers.Rewrap(
		verified.record.ID, verified.record.WrappedKey, server.keyWrappers.GetUsage().Active)
	if err != nil {
		return verified, err
	}
	receipts := uploaded.GetReceipts()
	if err := validateReceipts(receipts); err != nil {
		return verified, err
	}
	requiredEpoch := server.fillSlots(&verified, receipts)
	if verified.validCount+verified.unknownCount < len(receipts.GetPieceNumbers()) {
		server.handleInvalidReceipts(ctx, verified.record, receipts)
	}
	return verified, server.maintainer.SyncFleet(ctx, scope.shard, requiredEpoch)
}

// fillSlots gives each valid receipt its slot, and returns the fleet epoch that has their nodes.
func (server *Server) fillSlots(verified *verifiedSegment, receipts *metadatapb.Receipts) (requiredEpoch fleet.Epoch) {
	table := server.holders.getTable()
	numbers := receipts.GetPieceNumbers()
	holders := getHolders(table, receipts.GetAliases())
	expected := metadata.NewExpectedReceipt(verified.record, 0, &fleet.Node{})
	expected.CommitDeadline = verified.ticket.Deadline
	getExpected := func(index int) *order.Receipt {
		expected.Node = table.getKey(holders[index].alias).nodeID
		expected.Piece.Number = ids.PieceNumber(numbers[index])
		expected.KeyVersion = uint16(receipts.GetKeyVersions()[index])
		return &expected
	}
	fillSlot := func(index int) {
		verified.record.Slots[numbers[index]].Alias = holders[index].alias
		verified.validCount++
	}
	// These describe the receipts under their node's current key, which are verified together.
	indexes := make([]int, 0, ids.TotalPieces)
	keys := make(order.Keys, 0, ids.TotalPieces)
	macs := make([]byte, 0, ids.TotalPieces*order.MACSize)
	for index, holder := range holders[:len(numbers)] {
		mac := receipts.GetMacs()[index*order.MACSize:][:order.MACSize]
		switch {
		case holder.alias == 0:
			verified.unknownCount++
		case uint16(receipts.GetKeyVersions()[index]) == holder.keyVersion:
			indexes = append(indexes, index)
			keys = append(keys, &table.getKey(holder.alias).key)
			macs = append(macs, mac...)
		default:
			receipt := getExpected(index)
			receipt.MAC = order.MAC(mac)
			node := table.nodes.GetNode(holder.alias)
			err := metadata.VerifyReceipt(server.config.Keys, verified.record, node, receipt, server.getControlTime())
			if err == nil {
				fillSlot(index)
			}
		}
	}
	keys.VisitValidReceipts(macs,
		func(keyIndex int) *order.Receipt { return getExpected(indexes[keyIndex]) },
		func(keyIndex int) { fillSlot(indexes[keyIndex]) })
	for _, slot := range verified.record.Slots {
		if !slot.IsEmpty() {
			requiredEpoch = max(requiredEpoch, table.getChangeEpoch(slot.Alias))
		}
	}
	return requiredEpoch
}

// encodeNewSegment is verifySegment for a commit, which needs enough valid receipts.
func (server *Server) encodeNewSegment(
	ctx context.Context, uploaded *metadatapb.UploadedSegment, scope scope,
) (ticket, []byte, error) {
	verified, err := server.verifySegment(ctx, uploaded, scope)
	switch {
	case err != nil:
		return ticket{}, nil, err
	case verified.validCount+verified.unknownCount < ids.MinimumCommitPieces:
		return ticket{}, nil, fmt.Errorf(
			"%d of %d receipts are valid, expected at least %d: %w",
			verified.validCount,
			len(uploaded.GetReceipts().GetPieceNumbers()),
			ids.MinimumCommitPieces,
			objecterror.ErrTooFewPieces,
		)
	case verified.validCount < ids.MinimumCommitPieces:
		// A previous leader with a newer fleet view may have selected those nodes.
		return ticket{}, nil, fmt.Errorf("%d receipts name nodes that this coordinator does not know: %w",
			verified.unknownCount, rpcerror.ErrUnavailable)
	}
	receiptCount := len(uploaded.GetReceipts().GetPieceNumbers())
	if verified.validCount < receiptCount && verified.unknownCount == 0 && scope.storedResult == nil {
		if err := server.checkSurvival(verified.record); err != nil {
			return ticket{}, nil, fmt.Errorf("%d of %d receipts are valid, and %w: %w",
				verified.validCount, receiptCount, err, objecterror.ErrTooFewPieces)
		}
	}
	encoded, err := verified.record.Encode()
	return verified.ticket, encoded, err
}

// checkSurvival precedes the shard's own check, whose rejection would be final for the ticket. After this
// refusal, an uploader that has counted invalid receipts can commit again with more.
func (server *Server) checkSurvival(segment *record.Segment) error {
	var holders record.Holders
	segment.Slots.ReadHolders(&holders)
	layout := server.selectors.getWholeFleet().GetGoals().NewLayout()
	layout.AddHealthyHolders(server.holders.getTable().nodes, holders.GetAliases())
	return layout.CheckUpload()
}

// verifyContent verifies the content of an object or a part of at most maxSize bytes.
func (server *Server) verifyContent(
	ctx context.Context, content *metadatapb.Content, maxSize uint64, scope scope,
) (issued ticket, verified *shardpb.NewContent, err error) {
	verified = &shardpb.NewContent{StreamSize: content.GetSize()}
	hasStream := len(content.GetStreamId()) > 0
	switch {
	case content.GetSize() > maxSize:
		return ticket{}, nil, fmt.Errorf("content has %d bytes, expected at most %d: %w",
			content.GetSize(), maxSize, objecterror.ErrObjectTooLarge)
	case content.GetSegment() != nil && hasStream:
		return ticket{}, nil, newArgumentError("content has both a segment and a stream_id")
	case content.GetSegment() != nil:
		issued, verified.Record, err = server.encodeNewSegment(ctx, content.GetSegment(), scope)
		return issued, verified, err
	case hasStream:
		if verified.StreamId, err = deriveStreamID(content.GetStreamId(), scope); err != nil {
			return ticket{}, nil, err
		}
	case content.GetSize() > 0:
		return ticket{}, nil, newArgumentError("content of %d bytes has neither a segment nor a stream_id",
			content.GetSize())
	}
	issued, err = server.tickets.verifyTicket(content.GetTicket(), mutationTicket, scope)
	return issued, verified, err
}

// CommitSegment implements metadatapb.MetadataServer.
func (server *Server) CommitSegment(
	ctx context.Context, request *metadatapb.CommitSegmentRequest,
) (*metadatapb.CommitSegmentResponse, error) {
	scope, err := server.authorizeCommit(ctx, request.GetBucketId(), []string{request.GetKey()},
		request.GetSegment().GetTicket(), controlapi.AccessWrite)
	if err != nil {
		return nil, err
	}
	streamID, err := deriveStreamID(request.GetStreamId(), scope)
	if err != nil {
		return nil, err
	}
	issued, encoded, err := server.encodeNewSegment(ctx, request.GetSegment(), scope)
	if err != nil {
		return nil, err
	}
	result, err := proposeMutation(
		ctx,
		scope,
		issued,
		&shardpb.Mutation{Operation: &shardpb.Mutation_CommitSegment{CommitSegment: &shardpb.CommitSegment{
			Record:           encoded,
			StreamId:         streamID,
			Offset:           request.GetOffset(),
			IdleTimeoutNanos: int64(settings.UploadStreamTimeout.Get(server.getView().Settings)),
		}}},
	)
	if err != nil {
		return nil, err
	}
	return &metadatapb.CommitSegmentResponse{PieceCount: result.GetPieceCount()}, nil
}

// AbortStream implements metadatapb.MetadataServer.
func (server *Server) AbortStream(
	ctx context.Context, request *metadatapb.AbortStreamRequest,
) (*metadatapb.AbortStreamResponse, error) {
	scope, err := server.authorizeKey(ctx, request, controlapi.AccessWrite)
	if err != nil {
		return nil, err
	}
	streamID, err := deriveStreamID(request.GetStreamId(), scope)
	if err != nil {
		return nil, err
	}
	_, err = metadata.Propose(
		ctx,
		scope.group,
		&shardpb.Command{Command: &shardpb.Command_AbortStream{AbortStream: &shardpb.AbortStream{StreamId: streamID}}},
	)
	return &metadatapb.AbortStreamResponse{}, err
}

// AddReceipts implements metadatapb.MetadataServer. It fills only slots that never
// had a holder, so a replayed receipt cannot return a lost or replaced piece.
func (server *Server) AddReceipts(
	ctx context.Context, request *metadatapb.AddReceiptsRequest,
) (*metadatapb.AddReceiptsResponse, error) {
	scope, err := server.authorizeKey(ctx, request, controlapi.AccessWrite)
	if err != nil {
		return nil, err
	}
	verified, err := server.verifySegment(ctx, request.GetSegment(), scope)
	if err != nil {
		return nil, err
	}
	late := verified.record
	// Root and size never change, so they need no second check when the entry is applied.
	committed, err := metadata.GetSegmentsForChange(ctx, scope.group, []ids.SegmentID{late.ID})
	if err != nil {
		return nil, err
	}
	if committed[0] == nil {
		return nil, fmt.Errorf("segment %s: %w", late.ID, objecterror.ErrSegmentNotFound)
	}
	if committed[0].Root != late.Root || committed[0].PlaintextSize != late.PlaintextSize {
		return nil, newArgumentError("root or size differs from the committed record of segment %s", late.ID)
	}
	change := metadata.SegmentChange{Segment: late.ID, Deadline: verified.ticket.Deadline}
	for number, slot := range late.Slots {
		if !slot.IsEmpty() {
			change.Replacements = append(
				change.Replacements,
				metadata.Replacement{SlotRef: metadata.SlotRef{Number: ids.PieceNumber(number)}, NewHolder: slot.Alias},
			)
		}
	}
	if len(change.Replacements) == 0 {
		return &metadatapb.AddReceiptsResponse{}, nil
	}
	outcomes, err := metadata.ChangeSegments(
		ctx, scope.group, metadata.ChangeBatch{Segments: []metadata.SegmentChange{change}},
	)
	if err != nil {
		return nil, err
	}
	return &metadatapb.AddReceiptsResponse{AddedCount: uint32(outcomes[0].CountReplaced())}, nil
}
