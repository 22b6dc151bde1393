package audit

import (
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	// Verdicts are a mass verdict once verdictWindow has minimumMassVerdict of them, and
	// they are massVerdictPercent of the members. Normal churn is 0.003% an hour.
	verdictWindow      = time.Hour
	minimumMassVerdict = 5
	massVerdictPercent = 1
	// A node is uncovered after uncoveredIntervals coverage intervals without a passed
	// challenge. Coverage is low while over uncoveredPercent of the auditable nodes are.
	uncoveredIntervals = 30
	uncoveredPercent   = 5
)

// countNodes sets the fields of status that are sums over the nodes. It requires current.mutex.
func (service *Service) countNodes(
	current *term, policy *reputation.Policy, status *auditpb.AuditStatus, now clustertime.Time,
) {
	view, _ := service.config.Control.GetView()
	usage := current.usage.Load()
	var memberCount, auditableCount uint32
	for node := range view.Nodes.AllNodes() {
		nodeReputation, issuedCount := service.config.State.GetNode(node.Alias)
		status.IssuedChallenges += uint64(issuedCount)
		if nodeReputation.Status != reputation.StatusGood && now.Sub(nodeReputation.StatusChangedAt) <= verdictWindow {
			status.RecentVerdicts++
		}
		if node.Facts.IsFinal() {
			delete(current.auditableSince, node.Alias)
			continue
		}
		memberCount++
		status.OwedChallenges += uint64(len(nodeReputation.Pending))
		if node.Facts&(fleet.Unserving|fleet.Offline|fleet.Suspended) == fleet.Unserving {
			status.UnservingNodes++
		}
		// A contained node has been challenged, and its lack of a pass has consequences already.
		isExempt := node.Facts.HasAny(fleet.Offline|fleet.Suspended|fleet.Contained) ||
			usage.getPieceCount(node.Alias) == 0
		if isExempt {
			delete(current.auditableSince, node.Alias)
			continue
		}
		auditableCount++
		if _, found := current.auditableSince[node.Alias]; !found {
			current.auditableSince[node.Alias] = now
		}
		coveredAt := max(nodeReputation.LastPassAt, current.auditableSince[node.Alias])
		if now.Sub(coveredAt) > uncoveredIntervals*policy.CoverageInterval+2*policy.Timeout {
			status.UncoveredNodes++
		}
	}
	massCount := max(minimumMassVerdict, memberCount*massVerdictPercent/100)
	status.MassVerdict = status.RecentVerdicts >= massCount
	status.MassUnserving = status.UnservingNodes >= massCount
	coverageBytesPerSecond := float64(auditableCount) * schedule.ChallengeBytes / policy.CoverageInterval.Seconds()
	isBudgetShort := policy.BytesPerSecond > 0 && coverageBytesPerSecond > float64(policy.BytesPerSecond)
	status.CoverageLow = isBudgetShort || 100*status.UncoveredNodes > uncoveredPercent*auditableCount
}
