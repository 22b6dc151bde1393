package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	// maxScrubReportPieces bounds one report of a node.
	maxScrubReportPieces = 1024
	scrubTimeout         = 30 * time.Second
	scrubPollInterval    = 50 * time.Millisecond
)

// ReportDamagedPieces marks pieces that the node alias found damaged as lost, without
// a penalty. It works on any coordinator, and is idempotent. It returns
// rpcerror.ErrResourceExhausted if reputation.Record.AcceptScrubReports defers some
// of them; random challenges then measure the node's loss.
func (service *Service) ReportDamagedPieces(ctx context.Context, alias ids.NodeAlias, pieces []ids.PieceID, slotDigest []byte) error {
	request := &auditpb.ReportDamageRequest{Alias: uint32(alias), Pieces: convertPieces(alias, pieces), SlotDigest: slotDigest}
	ctx, cancel := context.WithTimeout(ctx, scrubTimeout)
	defer cancel()
	_, err := router.CallMethod(ctx, service.config.Router, ids.ControlGroup, auditpb.NewAuditScrubClient,
		auditpb.AuditScrubClient.ReportDamage, request)
	return err
}

// GetSlotDigest implements nodepb.NodeServiceServer.GetSlotDigest, on any coordinator.
func (service *Service) GetSlotDigest(ctx context.Context, alias ids.NodeAlias, pieces []ids.PieceID) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, scrubTimeout)
	defer cancel()
	listed, err := service.findListedPieces(ctx, alias, convertPieces(alias, pieces))
	return computeSlotDigest(listed), err
}

func convertPieces(alias ids.NodeAlias, pieces []ids.PieceID) (converted []*auditpb.Piece) {
	for _, piece := range pieces {
		converted = append(converted, auditpb.NewPiece(alias, piece, 0))
	}
	return converted
}

// computeSlotDigest does not depend on the order of listed.
func computeSlotDigest(listed []*auditpb.Stripe) []byte {
	var entries [][]byte
	for _, stripe := range listed {
		challenge := stripe.GetChallenge(0, 0)
		entries = append(entries, binary.BigEndian.AppendUint32(piecelist.AppendPieceID(nil, challenge.Piece), challenge.Generation))
	}
	slices.SortFunc(entries, bytes.Compare)
	digest := sha256.Sum256(slices.Concat(entries...))
	return digest[:]
}

// ReportDamage implements auditpb.AuditScrubServer.
func (service *Service) ReportDamage(
	ctx context.Context, request *auditpb.ReportDamageRequest,
) (*auditpb.ReportDamageResponse, error) {
	current, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	alias := ids.NodeAlias(request.Alias)
	listed, err := service.findReportedPieces(ctx, alias, request.Pieces, request.SlotDigest)
	if err != nil || len(listed) == 0 {
		return &auditpb.ReportDamageResponse{}, err
	}
	acceptedCount, err := service.proposer.AcceptScrubReports(ctx, &auditpb.AcceptScrubReports{
		Alias:                request.Alias,
		ReportCount:          int64(len(listed)),
		PieceCount:           current.usage.Load().estimatePieceCount(alias),
		FollowsEarlierRounds: true,
	})
	if err != nil {
		return nil, err
	}
	marks := markRequests{}
	for _, stripe := range listed[:acceptedCount] {
		challenge := stripe.GetChallenge(0, 0)
		mark := marks.getRequest(challenge.Piece.Segment)
		mark.Lost = append(mark.Lost, auditpb.NewPiece(alias, challenge.Piece, challenge.Generation))
	}
	if _, failures := service.sendMarks(ctx, marks); len(failures) > 0 {
		return nil, fmt.Errorf("mark damaged pieces lost: %w: %w", rpcerror.ErrUnavailable, joinFailures(failures))
	}
	if int(acceptedCount) == len(listed) {
		return &auditpb.ReportDamageResponse{}, nil
	}
	policy, _ := service.getPolicy()
	current.mutex.Lock()
	defer current.mutex.Unlock()
	current.planner.StartProbe(policy, alias, service.getTime(current))
	return nil, fmt.Errorf(
		"%d of %d damaged pieces are deferred, because audits of the node are in progress or its daily allowance is used: %w",
		len(listed)-int(acceptedCount), len(listed), rpcerror.ErrResourceExhausted,
	)
}

// findReportedPieces calls waitForEarlierChallenges, and returns the pieces that are listed in one generation before
// and after it. The others use no allowance. One that repair has stored on alias again meanwhile is intact.
func (service *Service) findReportedPieces(
	ctx context.Context, alias ids.NodeAlias, pieces []*auditpb.Piece, slotDigest []byte,
) ([]*auditpb.Stripe, error) {
	reported, err := service.findListedPieces(ctx, alias, pieces)
	if err != nil {
		return nil, err
	}
	if len(reported) > 0 && len(slotDigest) > 0 && !bytes.Equal(slotDigest, computeSlotDigest(reported)) {
		return nil, fmt.Errorf("a slot has changed since node %d read its pieces: %w", alias, controlerror.ErrConflict)
	}
	generations := map[ids.PieceID]uint32{}
	for _, stripe := range reported {
		challenge := stripe.GetChallenge(0, 0)
		generations[challenge.Piece] = challenge.Generation
	}
	if err := service.waitForEarlierChallenges(ctx, alias); err != nil {
		return nil, err
	}
	listed, err := service.findListedPieces(ctx, alias, pieces)
	return slices.DeleteFunc(listed, func(stripe *auditpb.Stripe) bool {
		challenge := stripe.GetChallenge(0, 0)
		generation, wasListed := generations[challenge.Piece]
		return !wasListed || generation != challenge.Generation
	}), err
}

// waitForEarlierChallenges returns once the answers to the challenges that may have prompted a report of
// alias are recorded.
func (service *Service) waitForEarlierChallenges(ctx context.Context, alias ids.NodeAlias) error {
	policy, _ := service.getPolicy()
	ctx, cancel := context.WithTimeout(ctx, policy.Timeout+leaseMargin)
	defer cancel()
	barrier := service.config.State.GetBarrier()
	for service.config.State.HasChallengeBefore(alias, barrier) {
		if poll.SleepFor(ctx, scrubPollInterval) != nil {
			return fmt.Errorf("node %d has an issued challenge: %w", alias, rpcerror.ErrUnavailable)
		}
	}
	return nil
}

// findListedPieces returns a stripe for each distinct piece that alias holds and that
// is not lost.
func (service *Service) findListedPieces(
	ctx context.Context, alias ids.NodeAlias, pieces []*auditpb.Piece,
) ([]*auditpb.Stripe, error) {
	if len(pieces) > maxScrubReportPieces {
		return nil, fmt.Errorf("report has %d pieces, expected at most %d: %w", len(pieces), maxScrubReportPieces,
			rpcerror.ErrInvalidArgument)
	}
	requests, seen := drawRequests{}, map[ids.PieceID]bool{}
	for _, piece := range pieces {
		id, err := piece.ParseID()
		if err != nil {
			return nil, fmt.Errorf("%w: %w", err, rpcerror.ErrInvalidArgument)
		}
		if service.isKnownShard(id) && !seen[id] {
			seen[id] = true
			request := requests.getRequest(id.Segment.Shard())
			request.Directed = append(request.Directed, auditpb.NewPiece(alias, id, 0))
		}
	}
	stripes, err := service.drawStripes(ctx, requests)
	if err != nil {
		return nil, fmt.Errorf("read the records of damaged pieces: %w: %w", rpcerror.ErrUnavailable, err)
	}
	return stripes, nil
}
