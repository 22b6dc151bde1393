package objectapi

import (
	"context"
	"testing"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// upgradingGroups reports featureVersion for every group.
type upgradingGroups struct {
	replication.Groups
	featureVersion uint32
}

func (groups *upgradingGroups) GetGroup(id ids.GroupID) replication.Group {
	return upgradingGroup{groups.Groups.GetGroup(id), groups}
}

type upgradingGroup struct {
	replication.Group
	groups *upgradingGroups
}

func (group upgradingGroup) GetFeatureVersion() uint32 { return group.groups.featureVersion }

// newVersion2Fixture has regions of 60, 30 and 12 nodes. One owner has 30 of the first and 10 of the last, so the owner
// cap is 10 at feature.Version2 and 40 at feature.Version3.
func newVersion2Fixture(t *testing.T) (*fixture, *upgradingGroups) {
	server := newFixture(t, 102)
	server.nodes = fleettest.ModifyNodes(fleet.View{Nodes: server.nodes}, func(node *fleet.Node) {
		node.Region = fleet.RegionID(max(node.Alias-1, 30)/30 - 1)
		if node.Alias <= 30 || node.Alias > 92 {
			node.Owner = 1
		}
	}).Nodes
	groups := &upgradingGroups{Groups: server.groups, featureVersion: feature.Version2}
	config := server.config
	config.Groups = groups
	server.Server = NewServer(config)
	// Another leader stores the rules.
	server.expectError(metadata.NewMaintainer(groups, server, config.Logger).SyncFleet(t.Context(), 0, 2), nil)
	return server, groups
}

func (f *fixture) countOwnedNodes(aliases []uint32) (ownedCount int) {
	for _, alias := range convertAliases(aliases) {
		if f.nodes.GetNode(alias).Owner != fleet.NoOwner {
			ownedCount++
		}
	}
	return ownedCount
}

func TestUploadTargetsFollowTheOwnerCapOfTheShardsFeatureVersion(t *testing.T) {
	server, groups := newVersion2Fixture(t)
	begun := server.beginSegment()
	if ownedCount := server.countOwnedNodes(begun.GetOrders().GetAliases()); ownedCount != 10 {
		t.Errorf("BeginSegment selects %d nodes of the owner at version 2, expected 10", ownedCount)
	}
	response, err := server.SelectMoreNodes(t.Context(), &metadatapb.SelectMoreNodesRequest{
		BucketId: 1, Key: "key", Ticket: begun.GetTicket(), PieceNumbers: allPieceNumbers[:],
	})
	server.expectError(err, nil)
	if ownedCount := server.countOwnedNodes(response.GetOrders().GetAliases()); ownedCount != 10 {
		t.Errorf("SelectMoreNodes selects %d nodes of the owner at version 2, expected 10", ownedCount)
	}

	groups.featureVersion = feature.Version3
	if ownedCount := server.countOwnedNodes(server.beginSegment().GetOrders().GetAliases()); ownedCount <= 10 {
		t.Errorf("BeginSegment selects %d nodes of the owner at version 3, expected more than 10", ownedCount)
	}
	// An upload that has begun at version 2 commits at version 3.
	server.commitObject(newCommit(server.storePieces(begun, 0, len(begun.GetOrders().GetAliases()))))
}

func TestInspectionFollowsTheOwnerCapOfTheFeatureVersion(t *testing.T) {
	server, groups := newVersion2Fixture(t)
	server.config.Catalog = control.NewState()
	server.config.SynchronizeControl = func(context.Context) error { return nil }
	ownedNodes := server.nodes
	// The segment is placed before the nodes have their owner.
	server.nodes = fleettest.ModifyNodes(fleet.View{Nodes: ownedNodes}, func(node *fleet.Node) {
		node.Owner = fleet.NoOwner
		node.ChangedAt = ownedNodes.GetEpoch() + 1
	}).Nodes
	begun := server.beginSegment()
	server.commitObject(newCommit(server.storePieces(begun, 0, len(begun.GetOrders().GetAliases()))))
	assumption := &shardpb.Assumption{}
	for node := range ownedNodes.AllNodes() {
		assumption.Nodes = append(assumption.Nodes,
			&shardpb.NodeAssumption{Alias: uint32(node.Alias), OwnerId: new(uint64(node.Owner))})
	}

	service := &inspectionService{server: server.Server}
	pieceCount := uint32(len(begun.GetOrders().GetAliases()))
	for featureVersion, expectsExcess := range map[uint32]bool{feature.Version2: true, feature.Version3: false} {
		groups.featureVersion = featureVersion
		impact, err := service.AssessImpact(t.Context(), &shardpb.AssessImpactRequest{Assumption: assumption})
		server.expectError(err, nil)
		atRisk, err := service.FindAtRiskObjects(t.Context(),
			&shardpb.FindAtRiskObjectsRequest{Assumption: assumption, HealthThreshold: pieceCount})
		server.expectError(err, nil)
		if (impact.MinHealth < pieceCount) != expectsExcess || (len(atRisk.Objects) > 0) != expectsExcess {
			t.Errorf("version %d: %d pieces have health %d and %d objects are at risk, but expectsExcess is %t",
				featureVersion, pieceCount, impact.MinHealth, len(atRisk.Objects), expectsExcess)
		}
	}
}
