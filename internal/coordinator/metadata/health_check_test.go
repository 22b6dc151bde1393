package metadata

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestOnlyARecentSuccessfulPrecheckReplacesTheHealthCheck(t *testing.T) {
	shard := newTestShard(t)
	uploadID := shard.createUpload("key")
	var partNumbers []uint32
	for index := range uint32(minPrecheckedPartCount) {
		content := &shardpb.NewContent{Record: shard.encodeRecord(objectlimit.MinPartSize, ids.MinimumCommitPieces)}
		shard.expectMutation(shard.newPart("key", uploadID, index+1, content), nil)
		partNumbers = append(partNumbers, index+1)
	}
	var nodes []fleet.Node
	for alias := range ids.NodeAlias(ids.TotalPieces) {
		nodes = append(nodes, fleet.Node{Alias: alias + 1})
	}
	healthyFleet := new(fleet.Table).WithChanges(1, nodes)
	injuredFleet := healthyFleet.WithChanges(2, []fleet.Node{{Alias: 1, Facts: fleet.Offline}})
	newCheckedCompletion := func(nodes *fleet.Table) *shardpb.Mutation {
		mutation := shard.newCompletion("key", uploadID, partNumbers...)
		PrecheckHealth(t.Context(), shard, nodes, mutation)
		return mutation
	}

	shard.setFacts(1, fleet.Offline)
	shard.expectMutation(newCheckedCompletion(injuredFleet), objecterror.ErrTooFewPieces)
	outdated := newCheckedCompletion(healthyFleet)
	shard.sweepAfter(2 * precheckLifetime)
	shard.expectMutation(outdated, objecterror.ErrTooFewPieces)
	shard.expectMutation(newCheckedCompletion(healthyFleet), nil)
}
