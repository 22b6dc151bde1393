package e2e

import (
	"context"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// meteredConnection passes the bytes of both directions to countBytes.
type meteredConnection struct {
	net.Conn
	countBytes func(size int)
}

func (connection meteredConnection) Read(buffer []byte) (int, error) {
	size, err := connection.Conn.Read(buffer)
	connection.countBytes(size)
	return size, err
}

func (connection meteredConnection) Write(buffer []byte) (int, error) {
	size, err := connection.Conn.Write(buffer)
	connection.countBytes(size)
	return size, err
}

// Nodes cannot distinguish urgent repair from downloads, so this test measures the worker's sockets.
func TestUrgentRepairStaysUnderTheLimitAndIsCounted(t *testing.T) {
	t.Parallel()
	const (
		bytesPerSecond = 1_000_000
		// minPayloadFraction allows for handshakes, headers and proofs.
		minPayloadFraction = 0.85
	)
	cluster := devtest.Start(t, devtest.NewShape(63), map[string]string{
		"repair.bandwidth_limit": strconv.Itoa(bytesPerSecond), "repair.paused": "true", "audit.paused": "true",
	})
	newAgedBucket(t, cluster, 29<<16, 8, workload.HealthRange{Min: 38, Max: 40})
	var socketBytes atomic.Int64
	var startedAt atomic.Pointer[time.Time]
	var excessReport sync.Once
	// The worker paces its transfers, so it is at no moment a second ahead of the limit. A bound on each
	// window would not hold, because a loaded machine delays bytes past the start of their transfer.
	countBytes := func(size int) {
		minPieceBytes := minPayloadFraction * float64(socketBytes.Add(int64(size)))
		if start := startedAt.Load(); start != nil {
			elapsed := time.Since(*start)
			if maxBytes := bytesPerSecond * (elapsed + time.Second).Seconds(); minPieceBytes > maxBytes {
				excessReport.Do(func() {
					t.Errorf("repair moved %.0f piece bytes in %s, expected at most %.0f", minPieceBytes, elapsed, maxBytes)
				})
			}
		}
	}
	runWorkerWithDialer(t, cluster, func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return meteredConnection{Conn: connection, countBytes: countBytes}, nil
	})

	startedAt.Store(new(time.Now()))
	applyAssignments(t, cluster, "repair.paused=false")
	cluster.WaitForStatus(t, "the recommendation of an emergency limit", func(status admin.Status) bool {
		return hasAlert(status, "repair.emergency_bandwidth_limit")
	})
	status := waitForScannedStatus(t, cluster, "no injured segment", func(status admin.Status) bool {
		return status.Segments.BelowThreshold == 0 && isRepairIdle(status)
	})
	minPieceBytes := minPayloadFraction * float64(socketBytes.Load())
	t.Logf("the sockets moved %d bytes, and repair is %+v", socketBytes.Load(), status.Repair)

	if minBytes := 2 * bytesPerSecond * bandwidth.Window.Seconds(); minPieceBytes < minBytes {
		t.Errorf("repair moved %.0f piece bytes, expected at least %.0f", minPieceBytes, minBytes)
	}
	cluster.WaitForStatus(t, "counters that match the sockets' traffic", func(status admin.Status) bool {
		countedBytes := float64(status.Repair.BytesRead + status.Repair.BytesWritten)
		return minPieceBytes <= countedBytes && minPayloadFraction*countedBytes <= float64(socketBytes.Load())
	})
}
