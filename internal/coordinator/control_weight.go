package coordinator

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/replication"
)

const (
	// The control leader of nodesPerAllShards nodes would work as much as the leaders of all shards together.
	// journal/fitness-to-lead.md derives the value.
	nodesPerAllShards = 256_000
	// maxWeightedNodeCount limits what the other coordinators take over to an eighth of the shards.
	maxWeightedNodeCount  = nodesPerAllShards / 8
	controlWeightInterval = 10 * time.Second
)

// getControlWeight returns the argument of replication.Host.SetControlWeight. It counts offline nodes, so that an
// outage moves no shard.
func getControlWeight(nodes *fleet.Table, shardCount int) int {
	nodeCount := 0
	for node := range nodes.AllNodes() {
		if !node.Facts.IsFinal() {
			nodeCount++
		}
	}
	return shardCount * min(nodeCount, maxWeightedNodeCount) / nodesPerAllShards
}

// trackControlWeight returns nil when ctx ends.
func trackControlWeight(ctx context.Context, source fleet.Source, host *replication.Host) error {
	poll.RunNowAndAtEachTick(ctx, controlWeightInterval, func() {
		view, _ := source.GetView()
		host.SetControlWeight(getControlWeight(view.Nodes, host.GetShardCount()))
	})
	return nil
}
