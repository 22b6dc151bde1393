package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli/ledgeradmin"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/worker"
)

// runWorkerWithDialer replaces worker-0 with a worker in this process that connects to nodes through dial.
func runWorkerWithDialer(t *testing.T, cluster *devtest.Cluster, dial piecerpc.DialFunc) {
	testcheck.RequireNoError(t, cluster.Kill("worker-0"))
	settings, err := config.LoadWorker(filepath.Join(cluster.Directory, "worker-0", clustersetup.ConfigFileName))
	testcheck.RequireNoError(t, err)
	settings.MetricsListen = ""
	stopped := make(chan error)
	go func() {
		stopped <- worker.RunWithPool(t.Context(), settings, piecerpc.PoolConfig{Dial: dial}, slog.New(slog.DiscardHandler))
	}()
	t.Cleanup(func() { testcheck.RequireNoError(t, <-stopped) })
}

// replaceWorker runs the only worker in this process, without a route to the nodes at
// indexes until the result is called.
func (cluster *auditCluster) replaceWorker(indexes ...int) (restoreRoute func()) {
	var unrouted []string
	for _, index := range indexes {
		unrouted = append(unrouted, cluster.runNodeCommand("show", index).Address)
	}
	var isRestored atomic.Bool
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if !isRestored.Load() && slices.Contains(unrouted, address) {
			return nil, syscall.EHOSTUNREACH
		}
		return (&net.Dialer{}).DialContext(ctx, network, address)
	}
	runWorkerWithDialer(cluster.t, cluster.Cluster, dial)
	return func() { isRestored.Store(true) }
}

// The worker has no route to an honest node, and cannot distinguish it from two wiped nodes that
// refuse it. One of those answers the coordinators, and the other stalls.
func TestWorkersRouteDisqualifiesCheatersAndNoHonestNode(t *testing.T) {
	t.Parallel()
	const honestIndex, wipedIndex, stallingIndex = 0, 1, 2
	const serviceInterval = 300 * time.Millisecond
	cluster := startAuditCluster(t, map[string]string{
		"containment.overdue":         "2s",
		"containment.deadline":        "4s",
		"reputation.disqualify_delay": "2s",
		"audit.timeout":               "2s",
		"repair.paused":               "true",
		"service.interval":            serviceInterval.String(),
	})
	restoreRoute := cluster.replaceWorker(honestIndex, wipedIndex, stallingIndex)
	cluster.waitForNode(honestIndex, "a pending challenge", func(report admin.NodeAudit) bool {
		return len(report.Owed) > 0
	})
	cluster.restartNode(wipedIndex, "", "--drop", "1")
	cluster.restartNode(stallingIndex, "stall-missing", "--drop", "1")
	cluster.WaitForStatus(t, "the alert about the route", func(status admin.Status) bool {
		return hasAlert(status, "but not the workers")
	})

	for index, cause := range map[int]string{wipedIndex: "not_found", stallingIndex: "deadline_exceeded"} {
		report := cluster.waitForState(index, fleet.StateDisqualified)
		if !slices.ContainsFunc(report.Failures, func(failure admin.AuditFailure) bool {
			return failure.Cause == cause
		}) {
			t.Errorf("node %d has the failures %+v, expected the cause %s", index, report.Failures, cause)
		}
	}
	honest := cluster.runNodeCommand("show", honestIndex)
	if honest.State != fleet.StateContained || len(honest.Failures) > 0 {
		t.Errorf("the honest node is %+v, expected it to be contained, without a failure", honest)
	}
	cluster.waitForNode(honestIndex, "unserving", func(report admin.NodeAudit) bool { return !report.Serving })

	ledger := operatedCluster{Cluster: cluster.Cluster, t: t}
	cluster.waitForInterval(honestIndex) // This period has the last time that was not deferred.
	ledger.closeLedgerPeriod()
	if paidTime, _ := cluster.waitForInterval(honestIndex); paidTime != 0 {
		t.Errorf("the unserving node was paid for %s, expected its pay to be deferred", paidTime)
	}
	deferredPeriod := ledger.getStatement("nodes", ledger.closeLedgerPeriod()).Period
	deferredTime := time.Duration(deferredPeriod.Milliseconds) * time.Millisecond
	restoreRoute()
	cluster.requireNoPenalty(wipedIndex, stallingIndex)
	devtest.WaitUntil(t, func(context.Context) error {
		if paidTime, periodTime := cluster.waitForInterval(honestIndex); paidTime < periodTime+deferredTime {
			return fmt.Errorf("the node was paid for %s, expected the period's %s and the deferred %s", paidTime, periodTime, deferredTime)
		}
		return nil
	})
}

// waitForInterval waits for the next accounting interval. It returns the length of the open period, and the time for
// which that period pays the node at index, whose pieces must not change.
func (cluster *auditCluster) waitForInterval(index int) (paidTime, periodTime time.Duration) {
	t := cluster.t
	ledger := operatedCluster{Cluster: cluster.Cluster, t: t}
	earlierCount := ledger.getStatement("nodes", 0).Period.Intervals
	var statement ledgeradmin.Statement
	devtest.WaitUntil(t, func(context.Context) error {
		statement = ledger.getStatement("nodes", 0)
		if statement.Period.Intervals == earlierCount {
			return fmt.Errorf("the period still has %d intervals", earlierCount)
		}
		return nil
	})
	id := cluster.nodes[index].NodeID
	var pieceBytes uint64
	cluster.waitForAllNodes("the piece bytes", nil, func(node admin.Node) bool {
		if node.NodeID.String() == id {
			pieceBytes = node.PieceBytes
		}
		return node.NodeID.String() != id || pieceBytes > 0
	})
	for _, line := range statement.Lines {
		if line.Name == id {
			paidTime = time.Duration(line.ByteMilliseconds.Uint64()/pieceBytes) * time.Millisecond
		}
	}
	return paidTime, time.Duration(statement.Period.Milliseconds) * time.Millisecond
}
