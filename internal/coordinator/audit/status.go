package audit

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const monitorInterval = time.Second

// The gauges are 0 on a coordinator that does not lead the control group.
var (
	attemptsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "nimbara_audit_attempts_total", Help: "Attempts at audit challenges by outcome.",
	}, []string{"outcome"})
	brakeEngaged = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "nimbara_audit_brake_engaged", Help: "1 while over half of the challenged nodes fail or cannot be reached.",
	})
	workersAbsent = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "nimbara_audit_workers_absent", Help: "1 while no worker asks for challenges.",
	})
	silentRegionCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "nimbara_audit_silent_regions", Help: "Regions in which over half of the online nodes owe an audit.",
	})
	unroutedNodeCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "nimbara_audit_unrouted_nodes",
		Help: "Nodes that answer the audits of a coordinator and not those of the workers.",
	})
	owedChallenges = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "nimbara_audit_owed_challenges", Help: "Challenges that nodes owe.",
	})
)

func (service *Service) computeStatus(current *term) *auditpb.AuditStatus {
	policy, isPaused := service.getPolicy()
	now := service.getTime(current)
	current.mutex.Lock()
	breaker, lastLeaseAt := current.breaker.GetState(policy, now), current.lastLeaseAt
	current.mutex.Unlock()
	status := &auditpb.AuditStatus{
		BrakeEngaged:    breaker.Open,
		ChallengedNodes: uint32(breaker.ChallengedCount),
		FailingNodes:    uint32(breaker.FailingCount),
		WorkersAbsent: now >= getLeaseExpiry(
			policy,
			lastLeaseAt,
		),
		Paused:        isPaused,
		UnroutedNodes: uint32(service.countUnroutedNodes(current, policy)),
	}
	view, _ := service.config.Control.GetView()
	for node := range view.Nodes.AllNodes() {
		nodeReputation, issuedCount := service.config.State.GetNode(node.Alias)
		status.IssuedChallenges += uint64(issuedCount)
		status.OwedChallenges += uint64(len(nodeReputation.Pending))
	}
	if status.BrakeEngaged {
		status.Alerts = append(status.Alerts, fmt.Sprintf(
			"the audit brake is engaged: most recent challenges failed or were not answered (%d of %d nodes); deadlines and disqualifications have stopped",
			breaker.FailingCount,
			breaker.ChallengedCount,
		))
	}
	for _, region := range schedule.ListUnreachableRegions(view.Nodes) {
		status.Alerts = append(status.Alerts, fmt.Sprintf(
			"most online nodes of region %q owe an audit; check the workers' route to it; its debts do not expire meanwhile",
			service.config.Control.GetRegionName(region),
		))
	}
	if status.UnroutedNodes > 0 {
		status.Alerts = append(status.Alerts, fmt.Sprintf(
			"nodes answer a coordinator but not the workers (%d); check the workers' route to the contained nodes, which are unpaid meanwhile",
			status.UnroutedNodes,
		))
	}
	if status.WorkersAbsent {
		status.Alerts = append(
			status.Alerts,
			fmt.Sprintf("no worker has asked for audits for %s", now.Sub(lastLeaseAt).Round(time.Second)),
		)
	}
	if status.Paused {
		status.Alerts = append(status.Alerts, "audits are paused (audit.paused=true)")
	}
	return status
}

// monitorStatus publishes the gauges and logs changes of the alerts until ctx ends.
func (service *Service) monitorStatus(ctx context.Context, current *term) {
	previous := &auditpb.AuditStatus{}
	defer publishStatus(previous)
	defer silentRegionCount.Set(0)
	poll.RunAtEachTick(ctx, monitorInterval, func() {
		status := service.computeStatus(current)
		publishStatus(status)
		view, _ := service.config.Control.GetView()
		silentRegionCount.Set(float64(len(schedule.ListUnreachableRegions(view.Nodes))))
		if status.BrakeEngaged != previous.BrakeEngaged || status.WorkersAbsent != previous.WorkersAbsent {
			service.config.Logger.Warn("audit alerts changed", "alerts", status.Alerts)
		}
		previous = status
	})
}

func publishStatus(status *auditpb.AuditStatus) {
	for gauge, isSet := range map[prometheus.Gauge]bool{brakeEngaged: status.BrakeEngaged, workersAbsent: status.WorkersAbsent} {
		if isSet {
			gauge.Set(1)
		} else {
			gauge.Set(0)
		}
	}
	unroutedNodeCount.Set(float64(status.UnroutedNodes))
	owedChallenges.Set(float64(status.OwedChallenges))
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
	return current.breaker.GetState(policy, service.getTime(current)).AllowsDeadlines()
}

// FillNodeStatus sets the audit fields of response from the local replica.
func (service *Service) FillNodeStatus(alias ids.NodeAlias, response *nodepb.GetStatusResponse) {
	nodeReputation := service.config.State.GetReputation(alias)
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
	for _, pending := range nodeReputation.Pending {
		response.OwedAudits = append(
			response.OwedAudits,
			newRecord(pending.Challenge, int64(pending.OpenedAt), reputation.OutcomeUnanswered),
		)
	}
	for _, failure := range nodeReputation.Failures {
		response.FailedAudits = append(
			response.FailedAudits,
			newRecord(failure.Challenge, int64(failure.Time), failure.Cause),
		)
	}
}
