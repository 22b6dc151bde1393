package transfer_test

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// A gateway with 4,096 descriptors keeps connections to a twelfth of 50,000 nodes.
func TestRepeatedDownloadWithFewConnectionsNeedsFewHandshakes(t *testing.T) {
	const connectionLimit, maxDialCount = ids.TotalPieces / 12, 20
	runWithFleet(t, ids.TotalPieces, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(30 << 10)
		config := cluster.newSchedulerConfig(nil)
		config.Pool = piecerpc.NewPool(piecerpc.PoolConfig{Dial: cluster.network.dialNode, MaxConnections: connectionLimit})
		t.Cleanup(config.Pool.Close)
		scheduler := transfer.NewScheduler(config)
		timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, ids.RequiredPieces)...)
		earlierDialCount := cluster.countDials()
		timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, ids.RequiredPieces)...)
		bug := testcheck.KnownBug{Name: "K57", ExpectedError: errors.New("the download dials most of its holders")}
		testcheck.ExpectFailure(t, bug, func() error {
			if cluster.countDials()-earlierDialCount > maxDialCount {
				return bug.ExpectedError
			}
			return nil
		})
	})
}
