package audit

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	// exitAuditTimeout covers several lease intervals. A challenge that is unanswered by
	// then has been leased, and stays open when its piece is moved.
	exitAuditTimeout      = 5 * time.Second
	exitAuditPollInterval = 50 * time.Millisecond
)

// AuditBeforeExit has alias challenged, and waits a few seconds for its answers. It precedes
// the exit of a node, which can remove every piece of a small one before the next round.
// It works on any coordinator.
func (service *Service) AuditBeforeExit(ctx context.Context, alias ids.NodeAlias) {
	ctx, cancel := context.WithTimeout(ctx, exitAuditTimeout)
	defer cancel()
	countAttempts := func() uint64 {
		nodeReputation := service.config.State.GetReputation(alias)
		return nodeReputation.Passed + nodeReputation.Failed + uint64(len(nodeReputation.Pending))
	}
	expectedCount := countAttempts() + schedule.ExitBurstCount/2
	response, err := router.CallMethod(ctx, service.config.Router, ids.ControlGroup, auditpb.NewAuditSuspectsClient,
		auditpb.AuditSuspectsClient.StartExitAudit, &auditpb.StartExitAuditRequest{Alias: uint32(alias)})
	for err == nil && response.IsStarted && countAttempts() < expectedCount {
		err = poll.SleepFor(ctx, exitAuditPollInterval)
	}
	if err != nil {
		service.config.Logger.Info("an exit starts before its audit has ended", "alias", alias, "error", err)
	}
}

// StartExitAudit implements auditpb.AuditSuspectsServer.
func (service *Service) StartExitAudit(
	ctx context.Context, request *auditpb.StartExitAuditRequest,
) (*auditpb.StartExitAuditResponse, error) {
	current, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	usage := current.usage.Load()
	if len(usage.weights) == 0 {
		return nil, errNoPieceCounts
	}
	alias := ids.NodeAlias(request.Alias)
	if usage.getPieceCount(alias) == 0 {
		return &auditpb.StartExitAuditResponse{}, nil
	}
	if err := service.addUnsentChallenges(ctx, current, alias); err != nil {
		return nil, err
	}
	if _, isPaused := service.getPolicy(); isPaused {
		getDrawCount := func(ids.NodeAlias) int { return schedule.ExitBurstCount }
		err := service.drawPendingChallenges(ctx, current, []ids.NodeAlias{alias}, getDrawCount)
		return &auditpb.StartExitAuditResponse{}, err
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	current.planner.RequestExitAudit(alias, service.getTime(current))
	return &auditpb.StartExitAuditResponse{IsStarted: true}, nil
}

// completeExitAudits draws the unsentCounts of a schedule.Round.
func (service *Service) completeExitAudits(ctx context.Context, current *term, unsentCounts map[ids.NodeAlias]int) {
	aliases := slices.Collect(maps.Keys(unsentCounts))
	err := service.drawPendingChallenges(ctx, current, aliases, func(alias ids.NodeAlias) int {
		return unsentCounts[alias]
	})
	if err != nil {
		service.config.Logger.Warn("exit audits are incomplete", "aliases", aliases, "error", err)
	}
}

// auditPausedExits draws exit audits while audits are paused, because the exits remove the pieces meanwhile.
// The challenges stay pending, so the exits end only after the pause. Those that were pending before do not
// count, because the node may know them.
func (service *Service) auditPausedExits(ctx context.Context, current *term) error {
	targetCounts := current.pausedExitTargetCounts
	if _, isPaused := service.getPolicy(); !isPaused {
		clear(targetCounts)
		return nil
	}
	view, _ := service.config.Control.GetView()
	return service.drawPendingChallenges(ctx, current, listExitingNodes(view.Nodes), func(alias ids.NodeAlias) int {
		pendingCount := len(service.config.State.GetReputation(alias).Pending)
		if targetCounts[alias] == 0 {
			targetCounts[alias] = pendingCount + schedule.ExitBurstCount
		}
		return targetCounts[alias] - pendingCount
	})
}

// addUnsentChallenges draws reputation.MaxUnsentChallenges for those of aliases that are at the limit of open
// challenges. Such a node knows every share that it must prove, and could drop all others while its exit
// replaces its pieces.
func (service *Service) addUnsentChallenges(ctx context.Context, current *term, aliases ...ids.NodeAlias) error {
	return service.drawPendingChallenges(ctx, current, aliases, func(alias ids.NodeAlias) int {
		if len(service.config.State.GetReputation(alias).Pending) < reputation.MaxOpenChallenges {
			return 0
		}
		return reputation.MaxUnsentChallenges
	})
}

// drawPendingChallenges adds getDrawCount random pending challenges to each of aliases, as far as it has room.
func (service *Service) drawPendingChallenges(
	ctx context.Context, current *term, aliases []ids.NodeAlias, getDrawCount func(ids.NodeAlias) int,
) error {
	_, isPaused := service.getPolicy()
	isUnsent := service.group.GetFeatureVersion() >= feature.Version3
	openLimit := addedPendingLimit
	if isUnsent {
		openLimit = reputation.MaxOpenChallenges + reputation.MaxUnsentChallenges
	}
	stripes, drawErr := service.drawSamples(ctx, current, aliases, func(alias ids.NodeAlias) int {
		if isPaused && service.config.Control.IsUnlisted(alias) {
			return 0
		}
		nodeReputation, issuedCount := service.config.State.GetNode(alias)
		return min(getDrawCount(alias), openLimit-issuedCount-len(nodeReputation.Pending))
	})
	drawn := &auditpb.Round{Stripes: stripes, IsUnsent: isUnsent}
	return errors.Join(drawErr, service.addPendingChallenges(ctx, current, drawn, nil))
}

func listExitingNodes(nodes *fleet.Table) (aliases []ids.NodeAlias) {
	for node := range nodes.AllNodes() {
		if node.Facts.HasAny(fleet.Exiting) && !node.Facts.IsFinal() {
			aliases = append(aliases, node.Alias)
		}
	}
	return aliases
}

// recordExitPieceCounts replicates each count of an exiting node that exceeds its
// reputation.Record.ExitPieceCount. It does not extrapolate to unknown shards, because that field never decreases.
func (service *Service) recordExitPieceCounts(ctx context.Context, current *term) error {
	if service.group.GetFeatureVersion() < feature.Version3 {
		return nil
	}
	view, _ := service.config.Control.GetView()
	usage := current.usage.Load()
	pieceCounts := map[uint32]int64{}
	for _, alias := range listExitingNodes(view.Nodes) {
		pieceCount := usage.getPieceCount(alias)
		if pieceCount > service.config.State.GetReputation(alias).ExitPieceCount {
			pieceCounts[uint32(alias)] = pieceCount
		}
	}
	if len(pieceCounts) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	return service.proposer.RecordExitPieceCounts(ctx, &auditpb.RecordExitPieceCounts{PieceCounts: pieceCounts})
}

// judgeExits suspends the exiting nodes that have run out of pieces with too many failures.
func (service *Service) judgeExits(ctx context.Context, current *term, exiting []ids.NodeAlias) error {
	usage := current.usage.Load()
	if !usage.isComplete() || !service.AllowsDisqualification() {
		return nil
	}
	command := &auditpb.JudgeExits{}
	for _, alias := range exiting {
		if usage.getPieceCount(alias) == 0 && service.config.State.GetReputation(alias).NeedsExitVerdict() {
			command.Aliases = append(command.Aliases, uint32(alias))
		}
	}
	if len(command.Aliases) == 0 {
		return nil
	}
	return service.proposer.JudgeExits(ctx, command)
}
