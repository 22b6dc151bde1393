package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/auditpb"
)

var errNoPieceCounts = fmt.Errorf("piece counts are not known yet: %w", rpcerror.ErrUnavailable)

// reportedAttempt is an attempt at a challenge that is still open.
type reportedAttempt struct {
	reputation.Attempt
	node           *fleet.Node
	nodeReputation *reputation.Record
	kind           challengeKind
	challenge      reputation.Challenge
	// isLate is set if the answer took longer than service.response_timeout.
	isLate bool
	// observeAttempt sets confirmation, which is 0 unless an online node timed out.
	confirmation confirmation
}

// ReportRound implements auditpb.AuditWorkServer.
func (service *Service) ReportRound(
	ctx context.Context, request *auditpb.ReportRoundRequest,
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
		return nil, errNoPieceCounts
	}
	var attempts []reportedAttempt
	if !isPaused {
		attempts = service.resolveAttempts(request, policy, current)
	}
	worker := peerauth.GetPeer(ctx).Name
	command := &auditpb.RecordAttempts{
		RoundId:     request.RoundId,
		BreakerOpen: service.attributeAttempts(current, policy, worker, attempts),
	}
	service.rejectRestoredPieces(ctx, attempts)
	// A crash after this step leaves the challenge open and the slot lost. The next
	// attempt fails again, and closes the challenge.
	if err := service.markPieces(ctx, attempts, request.InconsistentSegments, command.BreakerOpen); err != nil {
		return nil, fmt.Errorf("mark failed pieces lost: %w: %w", rpcerror.ErrUnavailable, err)
	}
	for _, attempt := range attempts {
		var pieceCount int64
		if attempt.Outcome.IsFailure() {
			pieceCount = usage.estimatePieceCount(attempt.node.Alias)
		}
		command.Aliases = append(command.Aliases, uint32(attempt.node.Alias))
		command.ChallengeIds = append(command.ChallengeIds, uint64(attempt.challenge.ID))
		command.Outcomes = append(command.Outcomes, uint32(attempt.Outcome))
		command.Online = append(command.Online, attempt.NodeOnline)
		command.Attributable = append(command.Attributable, attempt.Attributable)
		command.PieceCounts = append(command.PieceCounts, pieceCount)
		if attempt.LacksOnlyWorkersRoute {
			command.UnroutedChallengeIds = append(command.UnroutedChallengeIds, uint64(attempt.challenge.ID))
		}
	}
	if err := service.proposer.RecordAttempts(ctx, command); err != nil {
		return nil, err
	}
	current.mutex.Lock()
	for index, id := range request.ChallengeIds {
		alias, outcome := ids.NodeAlias(request.Aliases[index]), reputation.Outcome(request.Outcomes[index])
		current.workers.recordOutcome(worker, alias, outcome, service.getTime(current))
		if uint64(auditstate.GetRoundID(reputation.ChallengeID(id))) != request.RoundId {
			delete(current.repeatLeases, alias)
			current.planner.SettleRepeat(outcome)
		}
	}
	current.mutex.Unlock()
	service.logOutcomes(attempts)
	return &auditpb.ReportRoundResponse{}, nil
}

func (service *Service) validateReport(request *auditpb.ReportRoundRequest) error {
	count := len(request.Aliases)
	if len(request.ChallengeIds) != count || len(request.Outcomes) != count || len(request.Offline) != count {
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
	request *auditpb.ReportRoundRequest, policy *reputation.Policy, current *term,
) []reportedAttempt {
	view, _ := service.config.Control.GetView()
	now := service.getTime(current)
	round := service.config.State.GetRound(auditstate.RoundID(request.RoundId))
	attempts := make([]reportedAttempt, 0, len(request.Aliases))
	for index, id := range request.ChallengeIds {
		node := view.Nodes.GetNode(ids.NodeAlias(request.Aliases[index]))
		outcome := reputation.Outcome(request.Outcomes[index])
		if node == nil || outcome == reputation.OutcomeVoid {
			continue
		}
		// The node must have been online at both ends of a first attempt.
		isOnline := !request.Offline[index] && !node.Facts.HasAny(fleet.Offline)
		attempt := reportedAttempt{
			Attempt:        reputation.Attempt{Outcome: outcome, Time: now, NodeOnline: isOnline},
			node:           node,
			nodeReputation: service.config.State.GetReputation(node.Alias),
			isLate:         slices.Contains(request.LateChallengeIds, id),
		}
		var found bool
		if uint64(auditstate.GetRoundID(reputation.ChallengeID(id))) == request.RoundId {
			attempt.challenge, found = round.FindChallenge(node.Alias, reputation.ChallengeID(id))
		} else {
			// A node chooses when a repeat ends, and could be offline at just that moment.
			attempt.NodeOnline = !request.Offline[index]
			attempt.kind, attempt.challenge, found = findRepeat(
				policy, attempt.nodeReputation, reputation.ChallengeID(id), now,
			)
		}
		if found {
			attempts = append(attempts, attempt)
		}
	}
	return attempts
}

// findRepeat returns the pending challenge, the challenge of a verdict or the withdrawable failure with id.
func findRepeat(
	policy *reputation.Policy, nodeReputation *reputation.Record, id reputation.ChallengeID, now clustertime.Time,
) (kind challengeKind, challenge reputation.Challenge, found bool) {
	if pending := nodeReputation.FindPending(id); pending != nil {
		return kindPending, pending.Challenge, true
	}
	for _, challenge := range nodeReputation.ListVerdictChallenges() {
		if challenge.ID != id {
			continue
		}
		if nodeReputation.FindFailure(id) != nil {
			return kindRecheck, challenge, true
		}
		return kindSampled, challenge, true
	}
	for _, challenge := range nodeReputation.ListWithdrawableFailures(policy, now) {
		if challenge.ID == id {
			return kindWithdrawable, challenge, true
		}
	}
	return 0, reputation.Challenge{}, false
}

func (service *Service) logOutcomes(attempts []reportedAttempt) {
	view, _ := service.config.Control.GetView()
	previousStatuses := map[ids.NodeAlias]reputation.Status{}
	for _, attempt := range attempts {
		previousStatuses[attempt.node.Alias] = attempt.nodeReputation.Status
		attemptsTotal.WithLabelValues(attempt.Outcome.String()).Inc()
		if attempt.Outcome.IsFailure() && attempt.kind.isScored() {
			service.config.Logger.Info("audit failed", "node", attempt.node.ID,
				"piece", attempt.challenge.Piece, "stripe", attempt.challenge.StripeIndex, "cause", attempt.Outcome)
		}
	}
	for alias, previousStatus := range previousStatuses {
		if nodeReputation := service.config.State.GetReputation(alias); nodeReputation.Status != previousStatus {
			node := view.Nodes.GetNode(alias)
			service.config.Logger.Warn("audit verdict", "node", node.ID, "state", node.Facts.Summarize(),
				"reason", nodeReputation.StatusReason)
		}
	}
}
