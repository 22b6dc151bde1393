package fitness

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

type constantFleet struct{ view fleet.View }

func (source constantFleet) GetView() (fleet.View, <-chan struct{}) { return source.view, nil }

func TestProbesThatTimeOutBehindReceivedPiecesSuspendNoWorker(t *testing.T) {
	for bytesPerSecond, expectedShare := range map[int64]float64{1_250_000: 1, 0: 0} {
		synctest.Test(t, func(t *testing.T) {
			poolConfig := piecerpc.PoolConfig{
				ReceivedSize: new(atomic.Int64),
				Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
					<-ctx.Done()
					return nil, ctx.Err()
				},
			}
			view := fleettest.ModifyNodes(fleettest.NewView(20), func(node *fleet.Node) {
				node.ID[0] = byte(node.Alias)
				node.Address = "127.0.0.1:1"
			})
			monitor := NewMonitor(Config{
				Fleet: constantFleet{view}, PoolConfig: poolConfig, Logger: slog.New(slog.DiscardHandler),
			})
			go monitor.runProbes(t.Context())
			for range 10 {
				poolConfig.ReceivedSize.Add(bytesPerSecond)
				time.Sleep(time.Second)
			}
			if share := monitor.updateWorkShare(nil, time.Now()).WorkShare; share != expectedShare {
				t.Errorf("at %d bytes a second the work share is %v, expected %v", bytesPerSecond, share, expectedShare)
			}
		})
	}
}
