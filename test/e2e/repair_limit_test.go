package e2e

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// meteredConnection adds the bytes of both directions to byteCount.
type meteredConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (connection meteredConnection) Read(buffer []byte) (int, error) {
	size, err := connection.Conn.Read(buffer)
	connection.byteCount.Add(int64(size))
	return size, err
}

func (connection meteredConnection) Write(buffer []byte) (int, error) {
	size, err := connection.Conn.Write(buffer)
	connection.byteCount.Add(int64(size))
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
	runWorkerWithDialer(t, cluster, func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return meteredConnection{Conn: connection, byteCount: &socketBytes}, nil
	})

	startedAt := time.Now()
	applyAssignments(t, cluster, "repair.paused=false")
	status := waitForScannedStatus(t, cluster, "no injured segment", func(status admin.Status) bool {
		return status.Segments.BelowThreshold == 0 && isRepairIdle(status)
	})
	minPieceBytes := minPayloadFraction * float64(socketBytes.Load())
	elapsed := time.Since(startedAt)
	t.Logf("the sockets moved %d bytes in %s, and repair is %+v", socketBytes.Load(), elapsed, status.Repair)

	// The worker paces its transfers, so it is never a second ahead of the limit.
	minBytes := 2 * bytesPerSecond * bandwidth.Window.Seconds()
	maxBytes := bytesPerSecond * (elapsed + time.Second).Seconds()
	if minPieceBytes < minBytes || minPieceBytes > maxBytes {
		t.Errorf("repair moved at least %.0f piece bytes in %s, expected %.0f to %.0f",
			minPieceBytes, elapsed, minBytes, maxBytes)
	}
	cluster.WaitForStatus(t, "counters that cover the sockets' traffic", func(status admin.Status) bool {
		return float64(status.Repair.BytesRead+status.Repair.BytesWritten) >= minPieceBytes
	})
}
