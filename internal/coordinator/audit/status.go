package audit

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const monitorInterval = time.Second

func (service *Service) computeStatus(current *term) *auditpb.AuditStatus {
	policy, isPaused := service.getPolicy()
	view, _ := service.config.Control.GetView()
	now := service.getTime(current)
	regions := schedule.ListUnreachableRegions(view.Nodes)
	status := &auditpb.AuditStatus{
		Paused:             isPaused,
		UnroutedNodes:      uint32(service.countUnroutedNodes(current)),
		UnreachableRegions: uint32(len(regions)),
	}
	current.mutex.Lock()
	breaker := service.getBreakerState(current, policy)
	lastLeaseAt := current.lastLeaseAt
	faults := current.scores.ListReporterFaults(servicescore.NewPolicy(view.Settings))
	service.countNodes(current, policy, status, now)
	current.mutex.Unlock()

	status.BreakerOpen = breaker.Open
	status.ChallengedNodes = uint32(breaker.ChallengedCount)
	status.FailingNodes = uint32(breaker.FailingCount)
	status.WorkersAbsent = now >= getLeaseExpiry(policy, lastLeaseAt)
	status.FaultyWitnesses = uint32(len(faults))
	// Each of these stops coverage, and has an alert of its own.
	status.CoverageLow = status.CoverageLow && !isPaused && !status.WorkersAbsent && !breaker.Open
	status.Alerts = append(listAlerts(status, now.Sub(lastLeaseAt)), service.listRouteAlerts(regions, faults)...)
	return status
}

// monitorStatus publishes the gauges and logs changes of the alerts until ctx ends.
func (service *Service) monitorStatus(ctx context.Context, current *term) {
	previous := &auditpb.AuditStatus{}
	defer publishStatus(previous)
	poll.RunAtEachTick(ctx, monitorInterval, func() {
		status := service.computeStatus(current)
		publishStatus(status)
		if status.BreakerOpen != previous.BreakerOpen || len(status.Alerts) != len(previous.Alerts) {
			service.config.Logger.Warn("audit alerts changed", "alerts", status.Alerts)
		}
		previous = status
	})
}

// AllowsDisqualification reports whether this coordinator leads the control group and
// recent audits show that most nodes are reachable.
func (service *Service) AllowsDisqualification() bool {
	current := service.term.Load()
	policy, isPaused := service.getPolicy()
	if current == nil || isPaused {
		return false
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return service.getBreakerState(current, policy).AllowsDeadlines()
}

// AnswersNoAudit reports, from the local replica, whether alias is contained and
// has passed none within node.offline_timeout.
func (service *Service) AnswersNoAudit(alias ids.NodeAlias) bool {
	nodeReputation := service.config.State.GetReputation(alias)
	if !nodeReputation.GetFacts().HasAny(fleet.Contained) {
		return false
	}
	view, _ := service.config.Control.GetView()
	return service.group.GetTime().Sub(nodeReputation.LastPassAt) > settings.NodeOfflineTimeout.Get(view.Settings)
}

// HasUnexpiredAbsence reports whether the oldest pending challenge of alias is younger than
// node.offline_disqualify_after. Unlike the time of an outage, its age omits the faults of the cluster.
func (service *Service) HasUnexpiredAbsence(alias ids.NodeAlias) bool {
	nodeReputation := service.config.State.GetReputation(alias)
	pending := nodeReputation.Pending
	if len(pending) == 0 || nodeReputation.Status == reputation.StatusDisqualified {
		return false
	}
	policy, _ := service.getPolicy()
	return pending[0].GetAge(policy, service.group.GetTime()) < policy.AbsenceLimit
}

// FillNodeStatus sets the audit fields of response from the local replica.
func (service *Service) FillNodeStatus(alias ids.NodeAlias, response *nodepb.GetStatusResponse) {
	nodeReputation, issuedCount := service.config.State.GetNode(alias)
	policy, _ := service.getPolicy()
	remaining := policy.VettingPeriod
	if nodeReputation.RandomPassed > 0 {
		remaining = max(0, remaining-service.group.GetTime().Sub(nodeReputation.FirstPassAt))
	}
	response.Vetting = &nodepb.Vetting{
		Vetted:         nodeReputation.Vetted,
		RequiredPasses: policy.VettingPasses,
		RemainingNanos: int64(remaining),
	}
	response.AuditsPassed, response.AuditsFailed = nodeReputation.Passed, nodeReputation.Failed
	newRecord := func(challenge reputation.Challenge, time int64, cause reputation.Outcome) *nodepb.AuditRecord {
		return &nodepb.AuditRecord{
			SegmentId:   challenge.Piece.Segment[:],
			PieceNumber: uint32(challenge.Piece.Number),
			StripeIndex: challenge.StripeIndex,
			Time:        time,
			Cause:       cause.String(),
		}
	}
	for _, pending := range nodeReputation.ListDisclosedChallenges(issuedCount) {
		response.OwedAudits = append(response.OwedAudits,
			newRecord(pending.Challenge, int64(pending.OpenedAt), reputation.OutcomeUnanswered))
	}
	omittedCount := max(0, len(nodeReputation.Failures)-reputation.MaxFailures)
	for _, failure := range nodeReputation.Failures[omittedCount:] {
		response.FailedAudits = append(response.FailedAudits,
			newRecord(failure.Challenge, int64(failure.Time), failure.Cause))
	}
}
