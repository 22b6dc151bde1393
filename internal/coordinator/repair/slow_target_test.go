package repair_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

const slowTargetNodeCount = 140

// startSlowTargetRepair starts the repair of one segment of initialHealth. The only targets are the aliases up to
// slowAlias, which does not answer within waitTimeout.
func startSlowTargetRepair(t *testing.T, initialHealth, slowAlias int) *testCluster {
	cluster := startCluster(t, slowTargetNodeCount, 0)
	cluster.addSegments(1, largeSize, initialHealth)
	// The put of a piece of this size times out after twice waitTimeout.
	cluster.nodes[slowAlias].SetBehavior(piecetest.Frozen)
	cluster.setRangeFacts(slowAlias+1, slowTargetNodeCount, fleet.Full)
	cluster.startWorkerWithPool(piecerpc.PoolConfig{StallTimeout: time.Hour})
	cluster.waitForHealth(slowAlias - 1)
	return cluster
}

func (cluster *testCluster) waitForHealth(minHealth int) {
	cluster.t.Helper()
	cluster.waitUntil("the first segment has minHealth", func(totals) bool {
		health, err := cluster.verifySegment(cluster.uploads[0])
		testcheck.RequireNoError(cluster.t, err)
		return health >= minHealth
	})
}

func TestSlowTargetDoesNotDelayRepairAfterFurtherFailures(t *testing.T) {
	t.Parallel()
	const slowAlias = 58
	cluster := startSlowTargetRepair(t, 45, slowAlias)
	cluster.setFacts(22, fleet.Disqualified)
	cluster.setRangeFacts(slowAlias+1, slowTargetNodeCount, 0)
	cluster.waitForHealth(ids.TotalPieces - 1)
}

func TestRepairedSegmentDoesNotWaitForAStraggler(t *testing.T) {
	t.Parallel()
	cluster := startSlowTargetRepair(t, 45, 70)
	cluster.waitUntilRepaired()
}
