package transfer_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// preemptedConnection yields after the first large write among the connections that share hasYielded.
type preemptedConnection struct {
	net.Conn
	hasYielded *atomic.Bool
}

func (connection preemptedConnection) Write(data []byte) (int, error) {
	size, err := connection.Conn.Write(data)
	if size > chunkSize && !connection.hasYielded.Swap(true) {
		time.Sleep(time.Microsecond)
	}
	return size, err
}

// The other puts fill the queue in the middle of the preempted one, so its node closes the connection.
func TestPutIsRepeatedAfterTheUplinkQueueHasDrained(t *testing.T) {
	runWithFleet(t, 80, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		var hasYielded atomic.Bool
		config := cluster.newSchedulerConfig(nil)
		config.Pool = piecerpc.NewPool(piecerpc.PoolConfig{
			StallTimeout: 10 * time.Second,
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := cluster.network.dialNode(ctx, network, address)
				return preemptedConnection{Conn: connection, hasYielded: &hasYielded}, err
			},
		})
		t.Cleanup(config.Pool.Close)
		scheduler := transfer.NewScheduler(config)
		runWrites(t, scheduler, newSegment(t, 1, 1).newWrites(cluster.holders))
		cluster.network.extraQueueDelay.Store(int64(15 * time.Second))
		cluster.network.clientUplink.bytesPerSecond.Store(2 * megabit)
		created := newSegment(t, 0, segmentSize)
		writes := created.newWrites(cluster.holders)
		startedAt := time.Now()
		runWrites(t, scheduler, writes)
		requireOutcome(t, writes, transfer.OutcomeOK)
		linkTime := getLinkTime(80*created.Geometry.PieceLength, 2*megabit)
		checkAtMost(t, "the duration", time.Since(startedAt), linkTime*11/10)
	})
}
