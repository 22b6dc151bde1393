package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// A wiped node stalls its audits and goes offline, and the control leader is killed. An
// honest node's disk hangs during the same time.
func TestPendingChallengesSurviveFailover(t *testing.T) {
	t.Parallel()
	const wipedIndex, hungIndex, operatorIndex = 0, 1, 2
	cluster := startAuditCluster(t, map[string]string{"containment.deadline": "1h", "containment.overdue": "5s"})
	cluster.restartNode(hungIndex, "stall")
	cluster.restartNode(wipedIndex, "stall-missing", "--drop", "1")
	owed := cluster.waitForNode(wipedIndex, "a pending challenge", func(report admin.NodeAudit) bool {
		return len(report.Owed) > 0
	}).Owed[0]
	testcheck.RequireNoError(t, cluster.Kill(cluster.nodes[wipedIndex].Name))
	status := cluster.WaitForStatus(t, "an offline node", func(status admin.Status) bool {
		return status.Nodes[fleet.StateOffline] > 0
	})
	leader := status.Coordinators[slices.IndexFunc(status.Coordinators, func(coordinator router.Coordinator) bool {
		return coordinator.LeadsControl
	})]
	testcheck.RequireNoError(t, cluster.Kill(leader.Name))

	hung := cluster.waitForNode(hungIndex, "an overdue pending challenge", func(report admin.NodeAudit) bool {
		return report.State == fleet.StateContained && !report.Paid
	})
	testcheck.RequireNoError(t, cluster.putObject(t.Context(), auditObjectCount))
	cluster.restartNode(wipedIndex, "")
	cluster.WaitForCoordinatorLog(t,
		fmt.Sprintf("piece=%s/%d stripe=%d cause=not_found", owed.SegmentID, owed.PieceNumber, owed.StripeIndex))
	// A piece counts once, so its failure can have the stripe of a random challenge that preceded the retry.
	cluster.waitForNode(wipedIndex, "the owed piece to fail", func(report admin.NodeAudit) bool {
		return slices.ContainsFunc(report.Failures, func(failure admin.AuditFailure) bool {
			return failure.SegmentID == owed.SegmentID && failure.PieceNumber == owed.PieceNumber &&
				failure.Cause == "not_found"
		})
	})
	cluster.restartNode(hungIndex, "")
	cluster.requireNoPenalty(wipedIndex)
	recovered := cluster.runNodeCommand("show", hungIndex)
	if !recovered.Paid || recovered.PieceCount != hung.PieceCount {
		t.Errorf("the recovered node is %+v, expected it to be paid for %d pieces", recovered, hung.PieceCount)
	}
	for _, step := range []struct {
		action      string
		isSuspended bool
	}{{"suspend", true}, {"reinstate", false}} {
		report := cluster.runNodeCommand(step.action, operatorIndex)
		if (report.State == fleet.StateSuspended) != step.isSuspended {
			t.Errorf("state is %s after admin node %s", report.State, step.action)
		}
	}
}

func hasAlert(status admin.Status, text string) bool {
	return slices.ContainsFunc(status.Alerts, func(alert admin.Alert) bool {
		return strings.Contains(alert.Message, text)
	})
}

// The worker reaches only a tenth of the nodes, then dies. Later the whole cluster
// cold-starts, with the nodes joining in batches.
func TestAuditsPenalizeNobodyInOutages(t *testing.T) {
	t.Parallel()
	// Repair is paused so that any change to a piece count comes from an audit.
	cluster := startAuditCluster(t, map[string]string{"containment.deadline": "25s", "repair.paused": "true"})
	countPieces := func() (total uint64) {
		for _, node := range cluster.requireNoPenalty() {
			total += node.PieceCount
		}
		return total
	}
	expectedCount := countPieces()

	unreachable := cluster.listNames(auditNodeCount/10, auditNodeCount)
	testcheck.RequireNoError(t, cluster.Pause(unreachable...))
	cluster.WaitForStatus(t, "the circuit breaker alert", func(status admin.Status) bool {
		return hasAlert(status, "circuit breaker")
	})
	testcheck.RequireNoError(t, cluster.Kill("worker-0"))
	cluster.WaitForStatus(t, "the alert about workers", func(status admin.Status) bool {
		return hasAlert(status, "no worker")
	})
	testcheck.RequireNoError(t, errors.Join(cluster.Resume(unreachable...), cluster.Start("worker-0")))
	cluster.requireNoPenalty()
	cluster.WaitForStatus(t, "no audit alert", func(status admin.Status) bool {
		return !hasAlert(status, "circuit breaker") && !hasAlert(status, "no worker")
	})

	testcheck.RequireNoError(t, cluster.Down())
	services, err := cluster.ListNames(func(process devcluster.Process) bool {
		return process.Role != devcluster.RoleNode
	})
	testcheck.RequireNoError(t, errors.Join(err, cluster.Start(services...)))
	const batchSize = 33
	for firstIndex := 0; firstIndex < auditNodeCount; firstIndex += batchSize {
		cluster.waitForNode(auditNodeCount-1, "a new pending challenge", func(report admin.NodeAudit) bool {
			return len(report.Owed) > firstIndex/batchSize
		})
		testcheck.RequireNoError(
			t, cluster.Start(cluster.listNames(firstIndex, min(firstIndex+batchSize, auditNodeCount))...),
		)
	}
	if count := countPieces(); count != expectedCount {
		t.Errorf("the nodes hold %d pieces that are not lost, expected %d", count, expectedCount)
	}
}
