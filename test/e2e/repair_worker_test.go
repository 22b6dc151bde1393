package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/links"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/worker"
)

func TestWorkerThatReachesNoNodeLeavesRepairToItsPeerAndReturnsGradually(t *testing.T) {
	t.Parallel()
	const segmentCount = 100
	shape := devtest.NewShape(84)
	shape.WorkerCount = 2
	cluster := devtest.Start(t, shape, map[string]string{"repair.bandwidth_limit": "2MB"})
	testcheck.RequireNoError(t, cluster.Kill("worker-1"))
	workers, err := cluster.ListProcesses(devcluster.RoleWorker)
	testcheck.RequireNoError(t, err)
	settings, err := config.LoadWorker(cluster.GetConfigPath("worker-1"))
	testcheck.RequireNoError(t, err)
	var hasRoute atomic.Bool
	poolConfig := piecerpc.PoolConfig{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if !hasRoute.Load() {
			return nil, syscall.EHOSTUNREACH
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	stopped := make(chan error)
	go func() {
		stopped <- worker.RunWithPool(t.Context(), settings, poolConfig, slog.New(slog.DiscardHandler))
	}()
	t.Cleanup(func() { testcheck.RequireNoError(t, <-stopped) })

	cluster.WaitForStatus(t, "the alert", func(status admin.Status) bool {
		return hasAlert(status, "worker-1 takes no repair work, because it reaches no storage node")
	})
	page, err := workers[1].FetchPage(t.Context(), "/ready")
	if err == nil || !strings.Contains(page, "no storage node") {
		t.Errorf("/ready returned %q and %v, expected a failure with its cause", page, err)
	}

	bucket := newCheckedBucket(t, cluster, "injured", 29<<10, 0)
	testcheck.RequireNoError(t, workload.ForEachIndex(segmentCount, checkedConcurrency, func(int) error {
		return bucket.Put(t.Context(), workload.ClientStore{Client: cluster.Client, MaxPieces: 50}, bucket.AddKey())
	}))
	cluster.WaitForStatus(t, "repair at the limit", func(status admin.Status) bool {
		return status.Repair.Bottleneck == "cap"
	})
	devtest.WaitUntil(t, func(ctx context.Context) error {
		expectedLine := fmt.Sprintf("nimbara_worker_jobs_total{result=\"stored\"} %d\n", segmentCount)
		page, err := workers[0].FetchPage(ctx, "/metrics")
		if err == nil && !strings.Contains(page, expectedLine) {
			return fmt.Errorf("the metrics of worker-0 lack %q", expectedLine)
		}
		return err
	})

	hasRoute.Store(true)
	cluster.WaitForStatus(t, "a partial work share", func(status admin.Status) bool {
		return slices.ContainsFunc(status.Workers, func(worker admin.WorkerStatus) bool {
			return worker.Name == "worker-1" && worker.WorkShare > 0 && worker.WorkShare < 1
		})
	})
	_, err = workers[1].FetchPage(t.Context(), "/ready")
	testcheck.RequireNoError(t, err)
}

func TestExitOnSlowLinksReadsEachPieceOnce(t *testing.T) {
	t.Parallel()
	const objectSize, objectCount = 8 << 20, 16
	shape := devtest.NewShape(91)
	shape.WorkerCount = 4
	cluster := devtest.StartWithLinks(t, shape, nil, links.Config{Profile: links.Slow})
	bucket := newCheckedBucket(t, cluster, "exits", objectSize, 0)
	testcheck.RequireNoError(t, workload.ForEachIndex(objectCount, checkedConcurrency, func(int) error {
		return bucket.Put(t.Context(), workload.ClientStore{Client: cluster.Client, MaxPieces: 70}, bucket.AddKey())
	}))
	nodes, err := cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, err)
	requestNodeExit(t, cluster, nodes[0])
	if status := waitForOwnerStatus(t, cluster, nodes[0], "a final state", isFinalStatus); status.AuditsFailed > 0 {
		t.Errorf("the node ended as %+v, expected no failed audit", status)
	}
	repair := cluster.WaitForStatus(t, "the copies", func(status admin.Status) bool {
		return status.Repair.BytesWritten > 0
	}).Repair
	t.Logf("the exit read %d bytes and wrote %d", repair.BytesRead, repair.BytesWritten)
	const maxHeldBytes = objectCount * objectSize / ids.RequiredPieces * 101 / 100
	if repair.BytesWritten > maxHeldBytes || repair.BytesRead > repair.BytesWritten*6/5 {
		t.Errorf("expected at most %d bytes written, and at most 1.2 times as many read", maxHeldBytes)
	}
}
