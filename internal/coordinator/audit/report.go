package audit

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// challengeKind says which state a reported challenge is in.
type challengeKind int

const (
	kindIssued challengeKind = iota
	kindPending
	kindRecheck
)

// reportedAttempt is an attempt at a challenge that is still open.
type reportedAttempt struct {
	reputation.Attempt
	alias          ids.NodeAlias
	kind           challengeKind
	challenge      reputation.Challenge
	nodeReputation *reputation.Record
}

// ReportRound implements auditpb.AuditWorkServer.
func (service *Service) ReportRound(
	ctx context.Context,
	request *auditpb.ReportRoundRequest,
) (*auditpb.ReportRoundResponse, error) {
	current, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	if err := service.validateReport(request); err != nil {
		return nil, fmt.Errorf("report of round %d: %w: %w", request.RoundId, err, rpcerror.ErrInvalidArgument)
	}
	policy, isPaused := service.getPolicy()
	usage := current.usage.Load()
	if len(usage.weights) == 0 {
		return nil, fmt.Errorf("piece counts are not known yet: %w", rpcerror.ErrUnavailable)
	}
	var attempts []reportedAttempt
	if !isPaused {
		attempts = service.resolveAttempts(request, policy, current)
	}
	command := &auditpb.RecordAttempts{
		RoundId: request.RoundId,
		Braked:  service.attributeAttempts(current, policy, attempts),
	}
	// A crash after this step leaves the challenge open and the slot lost. The next
	// attempt fails again, and closes the challenge.
	if err := service.markPieces(ctx, attempts, request.InconsistentSegments, command.Braked); err != nil {
		return nil, fmt.Errorf("mark failed pieces lost: %w: %w", rpcerror.ErrUnavailable, err)
	}
	for _, attempt := range attempts {
		var pieceCount int64
		if attempt.Outcome.IsFailure() {
			pieceCount = usage.getPieceCount(attempt.alias)
		}
		command.Aliases = append(command.Aliases, uint32(attempt.alias))
		command.ChallengeIds = append(command.ChallengeIds, uint64(attempt.challenge.ID))
		command.Outcomes = append(command.Outcomes, uint32(attempt.Outcome))
		command.Online = append(command.Online, attempt.NodeOnline)
		command.Attributable = append(command.Attributable, attempt.Attributable)
		command.PieceCounts = append(command.PieceCounts, pieceCount)
	}
	changedAliases, err := service.proposer.RecordAttempts(ctx, command)
	if err != nil {
		return nil, err
	}
	current.mutex.Lock()
	for index, id := range request.ChallengeIds {
		if uint64(auditstate.GetRoundID(reputation.ChallengeID(id))) != request.RoundId {
			delete(current.repeatExpiries, ids.NodeAlias(request.Aliases[index]))
		}
	}
	current.mutex.Unlock()
	service.logOutcomes(attempts, changedAliases)
	return &auditpb.ReportRoundResponse{}, nil
}

func (service *Service) validateReport(request *auditpb.ReportRoundRequest) error {
	if count := len(
		request.Aliases,
	); len(request.ChallengeIds) != count || len(request.Outcomes) != count ||
		len(request.Offline) != count {
		return fmt.Errorf("lists have lengths %d, %d, %d and %d, expected equal ones",
			count, len(request.ChallengeIds), len(request.Outcomes), len(request.Offline))
	}
	for _, outcome := range request.Outcomes {
		if outcome > uint32(reputation.OutcomeInvalidProof) {
			return fmt.Errorf("outcome is %d, expected at most %d", outcome, reputation.OutcomeInvalidProof)
		}
	}
	for _, segment := range request.InconsistentSegments {
		if _, err := ids.SegmentIDFromBytes(segment); err != nil {
			return err
		}
	}
	return nil
}

// resolveAttempts returns the attempts of request at challenges that are still open.
func (service *Service) resolveAttempts(
	request *auditpb.ReportRoundRequest,
	policy *reputation.Policy,
	current *term,
) []reportedAttempt {
	view, _ := service.config.Control.GetView()
	now := service.getTime(current)
	round := service.config.State.GetRound(auditstate.RoundID(request.RoundId))
	attempts := make([]reportedAttempt, 0, len(request.Aliases))
	for index, reportedID := range request.ChallengeIds {
		alias, id := ids.NodeAlias(request.Aliases[index]), reputation.ChallengeID(reportedID)
		attempt := reportedAttempt{
			alias:          alias,
			nodeReputation: service.config.State.GetReputation(alias),
			Attempt: reputation.Attempt{
				Outcome: reputation.Outcome(request.Outcomes[index]), Time: now,
				// The node must have been online at both ends of the attempt.
				NodeOnline: !request.Offline[index] && !view.Nodes.GetFacts(alias).HasAny(fleet.Offline),
			},
		}
		found := false
		if uint64(auditstate.GetRoundID(id)) == request.RoundId {
			attempt.challenge, found = round.FindChallenge(alias, id)
		} else if pending := attempt.nodeReputation.FindPending(id); pending != nil {
			attempt.kind, attempt.challenge, found = kindPending, pending.Challenge, true
		} else {
			for _, challenge := range attempt.nodeReputation.ListDueRechecks(policy, now) {
				if challenge.ID == id {
					attempt.kind, attempt.challenge, found = kindRecheck, challenge, true
				}
			}
		}
		if found && attempt.Outcome != reputation.OutcomeVoid {
			attempts = append(attempts, attempt)
		}
	}
	return attempts
}

// attributeAttempts feeds the circuit breaker, decides which silences are the nodes' fault and
// which pending challenges have expired, and returns whether the circuit breaker is open.
func (service *Service) attributeAttempts(current *term, policy *reputation.Policy, attempts []reportedAttempt) bool {
	reachedAliases := map[ids.NodeAlias]bool{}
	current.mutex.Lock()
	for _, attempt := range attempts {
		wasSuspect := attempt.kind != kindIssued || attempt.challenge.Directed || attempt.nodeReputation.Score > 0 ||
			len(attempt.nodeReputation.Pending) > 0
		// Repair reports many nodes of a lost region at once, and their probes time out together.
		isExpectedSilence := attempt.Outcome == reputation.OutcomeUnanswered &&
			(!attempt.NodeOnline || current.planner.WasReported(attempt.alias, attempt.Time))
		current.breaker.RecordOutcome(attempt.alias, attempt.Outcome, wasSuspect || isExpectedSilence, attempt.Time)
		if attempt.Outcome == reputation.OutcomePassed {
			reachedAliases[attempt.alias] = true
		}
	}
	breaker := current.breaker.GetState(policy, service.getTime(current))
	current.mutex.Unlock()
	view, _ := service.config.Control.GetView()
	silentRegions := schedule.ListUnreachableRegions(view.Nodes)
	fallbacks := map[ids.NodeAlias][]fallbackAttempt{}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	for index := range attempts {
		attempt := &attempts[index]
		reachedOther := len(reachedAliases) > 1 || len(reachedAliases) == 1 && !reachedAliases[attempt.alias]
		attempt.Attributable = reachedOther && breaker.AllowsDeadlines()
		if attempt.Outcome != reputation.OutcomeUnanswered || attempt.kind == kindIssued || !attempt.Attributable ||
			!attempt.NodeOnline {
			continue
		}
		// In a silent region no silence is due. The pending challenge still ages, so the pieces are
		// repaired and the absence limit applies.
		expired := attempt.nodeReputation.ClassifyRetry(policy, attempt.challenge.ID, attempt.Attempt)
		isExpired := expired.IsFailure() || attempt.kind == kindRecheck
		isDue := isExpired && !slices.Contains(silentRegions, view.Nodes.GetNode(attempt.alias).Region)
		if isExpired || attempt.nodeReputation.FindPending(attempt.challenge.ID).Overdue {
			if next := current.consultFallback(attempt, expired, isDue); next != nil {
				fallbacks[attempt.alias] = append(fallbacks[attempt.alias], *next)
			}
		}
	}
	for _, nodeAttempts := range fallbacks {
		current.queueFallback(nodeAttempts)
	}
	return breaker.Open
}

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
	ctx context.Context,
	attempts []reportedAttempt,
	inconsistentSegments [][]byte,
	isBraked bool,
) error {
	requests := markRequests{}
	for _, segment := range inconsistentSegments {
		request := requests.getRequest(ids.SegmentID(segment))
		request.InconsistentSegments = append(request.InconsistentSegments, segment)
		service.config.Logger.Warn(
			"the uploader of a segment stored pieces that are not one codeword",
			"segment",
			ids.SegmentID(segment),
		)
	}
	for _, attempt := range attempts {
		isLost, isRestored := attempt.Outcome.IsFailure() && attempt.kind != kindRecheck, attempt.restoresPiece()
		// A second mark would keep the proof that closes the pending challenge from clearing the slot.
		isRepeated := isLost && isBraked && attempt.hasMarkedLost()
		if !isLost && !isRestored || isRepeated {
			continue
		}
		request := requests.getRequest(attempt.challenge.Piece.Segment)
		piece := auditpb.NewPiece(attempt.alias, attempt.challenge.Piece, attempt.challenge.Generation)
		if isLost {
			request.Lost = append(request.Lost, piece)
		} else {
			request.Restored = append(request.Restored, piece)
		}
	}
	deletedSegments, err := service.sendMarks(ctx, requests)
	for index := range attempts {
		if attempt := &attempts[index]; attempt.kind == kindIssued && attempt.Outcome.IsFailure() &&
			deletedSegments[attempt.challenge.Piece.Segment] {
			attempt.Outcome = reputation.OutcomeVoid
		}
	}
	return err
}

// restoresPiece reports whether the attempt proves the share whose failure marked the
// slot lost. A proof of another share says nothing about that one.
func (attempt *reportedAttempt) restoresPiece() bool {
	return attempt.Outcome == reputation.OutcomePassed && (attempt.kind == kindRecheck || attempt.hasMarkedLost())
}

// hasMarkedLost reports whether an earlier attempt at the same pending challenge failed under an open circuit breaker.
func (attempt *reportedAttempt) hasMarkedLost() bool {
	return attempt.kind == kindPending && attempt.nodeReputation.FindPending(attempt.challenge.ID).MarkedLost
}

func (service *Service) sendMarks(
	ctx context.Context,
	requests markRequests,
) (deletedSegments map[ids.SegmentID]bool, err error) {
	var mutex sync.Mutex
	deletedSegments = map[ids.SegmentID]bool{}
	failures := callShards(requests, func(request *auditpb.MarkPiecesRequest) error {
		response, err := service.config.Shards.MarkPieces(ctx, request)
		mutex.Lock()
		defer mutex.Unlock()
		for _, segment := range response.GetDeletedSegments() {
			deletedSegments[ids.SegmentID(segment)] = true
		}
		return err
	})
	return deletedSegments, joinFailures(failures)
}

func (service *Service) logOutcomes(attempts []reportedAttempt, changedAliases []ids.NodeAlias) {
	view, _ := service.config.Control.GetView()
	for _, attempt := range attempts {
		attemptsTotal.WithLabelValues(attempt.Outcome.String()).Inc()
		if attempt.Outcome.IsFailure() && attempt.kind != kindRecheck {
			service.config.Logger.Info("audit failed", "node", view.Nodes.GetNode(attempt.alias).ID,
				"piece", attempt.challenge.Piece, "stripe", attempt.challenge.StripeIndex, "cause", attempt.Outcome)
		}
	}
	for _, alias := range changedAliases {
		node := view.Nodes.GetNode(alias)
		service.config.Logger.Warn("audit verdict", "node", node.ID, "state", node.Facts.Summarize(),
			"reason", service.config.State.GetReputation(alias).StatusReason)
	}
}
