package audit

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// markTimeout covers a change of a shard's leader.
const markTimeout = 10 * time.Second

type markRequests map[ids.ShardID]*auditpb.MarkPiecesRequest

func (requests markRequests) getRequest(segment ids.SegmentID) *auditpb.MarkPiecesRequest {
	shard := segment.Shard()
	if requests[shard] == nil {
		requests[shard] = &auditpb.MarkPiecesRequest{Shard: uint32(shard)}
	}
	return requests[shard]
}

// markPieces sets the lost flag for failures and clears it for later valid proofs. It
// voids a failed first attempt whose segment has been deleted since it was checked.
func (service *Service) markPieces(
	ctx context.Context, attempts []reportedAttempt, inconsistentSegments [][]byte, isBreakerOpen bool,
) error {
	requests := markRequests{}
	for _, segment := range inconsistentSegments {
		request := requests.getRequest(ids.SegmentID(segment))
		request.InconsistentSegments = append(request.InconsistentSegments, segment)
		service.config.Logger.Warn("the uploader of a segment stored pieces that are not one codeword", "segment",
			ids.SegmentID(segment))
	}
	for _, attempt := range attempts {
		isLost, isRestored := attempt.Outcome.IsFailure() && attempt.kind.isScored(), attempt.restoresPiece()
		// A second mark would keep the proof that closes the pending challenge from clearing the slot.
		isRepeated := isLost && isBreakerOpen && attempt.hasMarkedLost()
		if !isLost && !isRestored || isRepeated {
			continue
		}
		request := requests.getRequest(attempt.challenge.Piece.Segment)
		piece := auditpb.NewPiece(attempt.node.Alias, attempt.challenge.Piece, attempt.challenge.Generation)
		if isLost {
			request.Lost = append(request.Lost, piece)
		} else {
			request.Restored = append(request.Restored, piece)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	deletedSegments, failures := service.sendMarks(ctx, requests)
	for index := range attempts {
		attempt := &attempts[index]
		shardErr := failures[attempt.challenge.Piece.Segment.Shard()]
		switch {
		case !attempt.Outcome.IsFailure() && !attempt.restoresPiece():
		case attempt.kind != kindIssued && shardErr != nil:
			// It is repeated anyway. An error would also discard the other nodes' repeats, at every retry.
			attempt.Outcome = reputation.OutcomeVoid
		case attempt.kind != kindIssued:
		case shardErr != nil:
			return shardErr
		case deletedSegments[attempt.challenge.Piece.Segment]:
			attempt.Outcome = reputation.OutcomeVoid
		}
	}
	return nil
}

// restoresPiece reports whether the attempt proves the share whose failure marked the
// slot lost. A proof of another share says nothing about that one.
func (attempt *reportedAttempt) restoresPiece() bool {
	return attempt.Outcome == reputation.OutcomePassed && (attempt.kind.hasFailed() || attempt.hasMarkedLost())
}

// hasMarkedLost reports whether an earlier attempt at the same pending challenge failed under an open circuit breaker.
func (attempt *reportedAttempt) hasMarkedLost() bool {
	return attempt.kind == kindPending && attempt.nodeReputation.FindPending(attempt.challenge.ID).MarkedLost
}

func (service *Service) sendMarks(
	ctx context.Context, requests markRequests,
) (deletedSegments map[ids.SegmentID]bool, failures map[ids.ShardID]error) {
	var mutex sync.Mutex
	deletedSegments = map[ids.SegmentID]bool{}
	failures = callShards(requests, func(request *auditpb.MarkPiecesRequest) error {
		response, err := service.config.Shards.MarkPieces(ctx, request)
		mutex.Lock()
		defer mutex.Unlock()
		for _, segment := range response.GetDeletedSegments() {
			deletedSegments[ids.SegmentID(segment)] = true
		}
		return err
	})
	return deletedSegments, failures
}
