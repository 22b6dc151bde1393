package storagenode_test

import (
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

func TestRestartedNodeRefusesASupersededCoordinator(t *testing.T) {
	network := nodetest.NewNetwork(t, 1)
	network.AccessState(func(state *nodetest.State) { state.Incarnation = 7 })
	node := network.InitNode(t)
	stop := node.Start(t, storagenode.Options{})
	node.WaitForKeys(t)
	put := node.NewPut(t, 1000)
	node.StorePieces(t, put)
	stop()

	// A node that accepted these replies would refuse orders under its present key.
	network.AccessState(func(state *nodetest.State) {
		state.Incarnation = 0
		state.KeyVersions = []uint16{9}
	})
	heartbeatCount := &network.Coordinators[0].HeartbeatCount
	expectedCount := heartbeatCount.Load() + 3
	node.Start(t, storagenode.Options{})
	testcheck.WaitUntil(t, "three heartbeats", func() bool { return heartbeatCount.Load() >= expectedCount })
	node.WaitForStatus(t, node.NewGet(put), piecerpc.StatusOK)
}
