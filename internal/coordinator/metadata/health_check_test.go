package metadata

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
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
		shard.expectError(precheckHealth(t.Context(), shard, nodes, mutation), nil)
		return mutation
	}

	shard.setFacts(1, fleet.Offline)
	shard.expectMutation(newCheckedCompletion(injuredFleet), objecterror.ErrTooFewPieces)
	outdated := newCheckedCompletion(healthyFleet)
	shard.sweepAfter(2 * precheckLifetime)
	shard.expectMutation(outdated, objecterror.ErrTooFewPieces)
	shard.expectMutation(newCheckedCompletion(healthyFleet), nil)
}

func TestApplyNeverChecksTheSegmentsOfLargeContent(t *testing.T) {
	shard := newTestShard(t)
	content, _ := shard.createStream(maxAppliedCheckSegments+1, 4096)
	uploadID := shard.createUpload("key")
	// The proposer's table differs from the shard's, so that a rejection shows who has checked.
	var offlineNodes []fleet.Node
	for alias := range ids.NodeAlias(ids.TotalPieces) {
		offlineNodes = append(offlineNodes, fleet.Node{Alias: alias + 1, Facts: fleet.Offline})
	}
	expectCommit := func(mutation *shardpb.Mutation, nodes *fleet.Table, expectedCount int, expected error) {
		t.Helper()
		proposalCount := 0
		_, err := ProposeContent(t.Context(), shard, func() *fleet.Table { return nodes }, mutation, func() (*shardpb.Result, error) {
			proposalCount++
			return shard.propose(mutation)
		})
		if !errors.Is(err, expected) || proposalCount != expectedCount {
			t.Fatalf("the commit returned %v after %d proposals, expected %v after %d", err, proposalCount, expected, expectedCount)
		}
	}
	injuredFleet := shard.nodes.WithChanges(shard.nodes.GetEpoch()+1, offlineNodes)
	rejected := shard.newPut("key", content)
	expectCommit(rejected, injuredFleet, 2, objecterror.ErrTooFewPieces)
	expectCommit(rejected, shard.nodes, 1, objecterror.ErrTooFewPieces)
	expectCommit(shard.newPut("key", content), &fleet.Table{}, 1, rpcerror.ErrUnavailable)
	expectCommit(shard.newPart("key", uploadID, 1, content), injuredFleet, 2, objecterror.ErrTooFewPieces)
	expectCommit(shard.newPart("key", uploadID, 1, content), shard.nodes, 2, nil)

	outdated := shard.newCompletion("key", uploadID, 1)
	shard.expectError(precheckHealth(t.Context(), shard, shard.nodes, outdated), nil)
	shard.AdvanceTime(2 * largePrecheckLifetime)
	expectCommit(outdated, shard.nodes, 2, nil)
}
