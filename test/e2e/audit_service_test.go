package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/lab/links"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// Nodes keep every piece and fail no audit, but leave reads unserved. No customer reads.
func TestNodesThatServeSelectivelyLoseHealthAndPay(t *testing.T) {
	t.Parallel()
	const cheaterCount = 30
	cluster := startAuditCluster(t, map[string]string{
		"service.interval": "400ms", "service.challenge_interval": "5s", "service.response_timeout": "500ms",
		"repair.threshold": "60", "repair.paused": "true",
	})
	var cheaterIndexes []int
	for index := range cheaterCount {
		cluster.restartNode(index, string(faultynode.SelectiveBehaviors[index%len(faultynode.SelectiveBehaviors)]))
		cheaterIndexes = append(cheaterIndexes, index)
	}
	for _, index := range cheaterIndexes {
		report := cluster.waitForNode(index, "unserving", func(report admin.NodeAudit) bool { return !report.Serving })
		if report.Paid || report.AuditsFailed > 0 || report.State != fleet.StateContained {
			t.Errorf("node %d is %+v, expected it to be contained and unpaid, without a failure", index, report)
		}
	}
	cluster.WaitForStatus(t, "injured segments and an alert", func(status admin.Status) bool {
		return status.IsComplete() && status.Segments.BelowThreshold > 0 && hasAlert(status, "reads unserved")
	})
	cluster.Run(t, "nimbara", "admin", "set", "repair.paused=false")
	cluster.restartNode(0, "")
	cluster.WaitForStatus(t, "repair around the cheaters", func(status admin.Status) bool {
		return status.IsComplete() && status.Segments.BelowThreshold == 0 && status.Repair.SegmentsRepaired > 0
	})
	cluster.requireNoPenalty(cheaterIndexes[1:]...)
}

// One of two workers has no route to two regions, and later to any node.
func TestOneWorkersBrokenRouteContainsNoNode(t *testing.T) {
	t.Parallel()
	shape := devtest.NewShape(auditNodeCount)
	shape.WorkerCount = 2
	cluster := fillAuditCluster(t, devtest.Start(t, shape, map[string]string{"service.interval": "500ms"}))
	for alert, regionCount := range map[string]int{`["region-0" "region-1"]`: 2, "most nodes": shape.RegionCount} {
		var unrouted []int
		for index := range cluster.nodes {
			if index%shape.RegionCount < regionCount {
				unrouted = append(unrouted, index)
			}
		}
		t.Run(alert, func(t *testing.T) {
			cluster := &auditCluster{Cluster: cluster.Cluster, t: t, nodes: cluster.nodes}
			restoreRoute := cluster.replaceWorker(unrouted...)
			devtest.WaitUntil(t, func(ctx context.Context) error {
				status, err := cluster.Admin.GetStatus(ctx)
				if status.Nodes[fleet.StateContained] > 0 || hasAlert(status, "circuit breaker") {
					t.Fatalf("status is %+v, expected no contained node and a closed circuit breaker", status)
				}
				if err == nil && !hasAlert(status, alert) {
					err = fmt.Errorf("alerts are %v, expected one with %s", status.Alerts, alert)
				}
				return err
			})
			cluster.requireNoPenalty()
			restoreRoute()
			cluster.WaitForStatus(t, "no alert", func(status admin.Status) bool {
				return !hasAlert(status, "failed to read")
			})
		})
	}
}

// Every node holds a piece of every segment, so repair can only store pieces back.
func TestWipedNodeIsDisqualifiedAlthoughRepairRefillsIt(t *testing.T) {
	t.Parallel()
	settings := map[string]string{"reputation.disqualify_delay": "2s"}
	cluster := fillAuditCluster(t, devtest.Start(t, devtest.NewShape(40), settings))
	cluster.restartNode(0, "", "--drop", "1")
	report := cluster.waitForState(0, fleet.StateDisqualified)
	if slices.ContainsFunc(
		report.Failures[:len(report.Failures)/2], func(failure admin.AuditFailure) bool { return failure.Cleared },
	) {
		t.Errorf("failures are %+v, expected that no refilled piece passed the recheck", report.Failures)
	}
	if _, err := cluster.Admin.SetNodeSuspension(t.Context(), report.Alias, false, "appeal"); err == nil {
		t.Error("the wiped node was reinstated, expected an error")
	}
}

func TestWipedNodeCannotExitAndIntactNodeCanReturn(t *testing.T) {
	t.Parallel()
	const wipedIndex, intactIndex = 0, 1
	cluster := startAuditCluster(t, map[string]string{"reputation.disqualify_delay": "2s"})
	cluster.restartNode(intactIndex, "corrupt")
	cluster.restartNode(wipedIndex, "", "--drop", "1")
	cluster.Run(t, "nimbara-node", "exit", "--data-dir", cluster.nodes[wipedIndex].DataDirectory)
	cluster.waitForState(wipedIndex, fleet.StateDisqualified)

	alias := cluster.waitForState(intactIndex, fleet.StateDisqualified).Alias
	cluster.restartNode(intactIndex, "")
	devtest.WaitUntil(t, func(ctx context.Context) error {
		_, err := cluster.Admin.SetNodeSuspension(ctx, alias, false, "its memory was replaced")
		return err
	})
	before := cluster.runNodeCommand("show", intactIndex)
	cluster.waitForNode(intactIndex, "pay and a further pass", func(report admin.NodeAudit) bool {
		return report.State == fleet.StateOnline && report.Paid &&
			report.LastAuditPassedAt.After(*before.LastAuditPassedAt)
	})
	testcheck.RequireNoError(t, cluster.putObject(t.Context(), 0))
}

// The node's heartbeats continue, but nobody can connect to its address.
func TestNodeWithADeadAddressCountsAsOffline(t *testing.T) {
	t.Parallel()
	settings := map[string]string{
		"audit.timeout":               "2s",
		"containment.deadline":        "25s",
		"reputation.disqualify_delay": "1s",
	}
	linked := devtest.StartWithLinks(
		t, devtest.NewShape(auditNodeCount), settings, links.Config{Profile: links.Unlimited},
	)
	cluster := fillAuditCluster(t, linked)
	cluster.Links.GetLink(0).SetDown(true)
	cluster.waitForState(0, fleet.StateOffline)
	devtest.WaitUntil(t, func(context.Context) error {
		status := cluster.Run(t, "nimbara-node", "status", "--data-dir", cluster.nodes[0].DataDirectory)
		if !strings.Contains(string(status), "cannot connect to it") {
			return fmt.Errorf("status is %q, expected a problem with the address", status)
		}
		return nil
	})
	cluster.Links.GetLink(0).SetDown(false)
	cluster.requireNoPenalty()
}
