package admin

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// objectCountTimeout keeps the recount of a large shard from delaying a status.
const objectCountTimeout = time.Second

// CapacityStatus sums the reports of the nodes that have not left permanently.
type CapacityStatus struct {
	// UsedBytes includes TrashBytes.
	UsedBytes  uint64 `json:"used_bytes"`
	TrashBytes uint64 `json:"trash_bytes"`
	// FreeBytes counts only healthy nodes.
	FreeBytes uint64 `json:"free_bytes"`
}

func sumCapacity(nodes []*adminpb.NodeStatus) *CapacityStatus {
	limitBytes := func(byteCount int64) uint64 { return uint64(min(max(byteCount, 0), fleet.MaxNodeBytes)) }
	capacity := &CapacityStatus{}
	for _, status := range nodes {
		node := status.Record.ToFleetNode()
		if node.Facts.IsFinal() {
			continue
		}
		if status.HasHeartbeat {
			node.Space = fleet.Space{FreeBytes: status.FreeBytes, UsedBytes: status.UsedBytes}
		}
		capacity.UsedBytes += limitBytes(node.Space.UsedBytes)
		capacity.TrashBytes += limitBytes(status.TrashBytes)
		if node.Facts.IsHealthy() {
			capacity.FreeBytes += limitBytes(node.Space.FreeBytes)
		}
	}
	return capacity
}

// fetchObjectCount returns nil unless every shard answers in time.
func (client *Client) fetchObjectCount(ctx context.Context) *uint64 {
	ctx, cancel := context.WithTimeout(ctx, objectCountTimeout)
	defer cancel()
	var objectCount atomic.Uint64
	err := client.visitShards(ctx, -1, func(ctx context.Context, shard ids.ShardID) error {
		response, err := verify.CallInspection(ctx, client.router, shard.Group(), shardpb.InspectionClient.CountObjects,
			&shardpb.CountObjectsRequest{Shard: uint32(shard)})
		objectCount.Add(response.GetObjectCount())
		return err
	})
	if err != nil {
		return nil
	}
	return new(objectCount.Load())
}
