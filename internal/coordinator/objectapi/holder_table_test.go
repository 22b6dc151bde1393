package objectapi

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestReceiptUnderThePreviousKeyExpiresWithThatKey(t *testing.T) {
	for rotationAge, expectedCount := range map[time.Duration]uint32{23 * time.Hour: 80, 24 * time.Hour: 79} {
		f := newFixture(t, 140)
		uploaded := f.storePieces(f.beginSegment(), 0, ids.TotalPieces)
		node := *f.nodes.GetNode(ids.NodeAlias(uploaded.Receipts.Aliases[0]))
		node.KeyVersion++
		node.KeyRotatedAt = f.getControlTime().Add(-rotationAge)
		node.ChangedAt = 2
		f.nodes = f.nodes.WithChanges(2, []fleet.Node{node})
		if count := f.commitObject(newCommit(uploaded)).GetPieceCount(); count != expectedCount {
			t.Errorf("a commit %s after the rotation kept %d pieces, expected %d", rotationAge, count, expectedCount)
		}
	}
}

func TestKeyRotationDuringAnUploadKeepsReceiptsAndRenewsOrders(t *testing.T) {
	f := newFixture(t, 140)
	begun := f.beginSegment()
	uploaded := f.storePieces(begun, 0, ids.TotalPieces)
	var rotated []fleet.Node
	for index, keyVersion := range map[int]uint16{3: 1, 20: 1, 21: 1, 40: 2} { // Version 2 no longer accepts version 0.
		node := *f.nodes.GetNode(ids.NodeAlias(uploaded.Receipts.Aliases[index]))
		node.KeyVersion, node.ChangedAt = keyVersion, 2
		node.KeyRotatedAt = f.getControlTime()
		rotated = append(rotated, node)
	}
	f.nodes = f.nodes.WithChanges(2, rotated)
	uploaded.Receipts.Macs[21*order.MACSize] ^= 1
	uploaded.Receipts.Aliases[50] = 9999
	if count := f.commitObject(newCommit(uploaded)).GetPieceCount(); count != 77 {
		t.Fatalf("commit kept %d pieces, expected 77 without the forged, the outdated and the unknown receipt", count)
	}

	response, err := f.GetObject(t.Context(), &metadatapb.GetObjectRequest{BucketId: 1, Key: "key"})
	f.expectError(err, nil)
	orders := response.GetSegment().GetOrders()
	for index, alias := range orders.GetAliases() {
		node := f.nodes.GetNode(ids.NodeAlias(alias))
		key := f.config.Keys.GetKey(node.ID, node.KeyVersion)
		f.expectError(key.CheckOrder(&order.Order{
			Action: order.ActionGet,
			Piece: ids.PieceID{
				Segment: ids.SegmentID(begun.GetSegmentId()),
				Number:  ids.PieceNumber(orders.GetPieceNumbers()[index]),
			},
			SizeLimit:      orders.GetSizeLimit(),
			Expiry:         clustertime.Time(orders.GetExpiry()),
			KeyVersion:     node.KeyVersion,
			MAC:            order.MAC(orders.GetMacs()[index*order.MACSize:]),
			CommitDeadline: order.UnreportedRead,
		}, order.ActionGet, f.getControlTime()), nil)
	}
}

func TestHolderTablesKeepTheKeysOfTheirOwnView(t *testing.T) {
	keyring := order.NewKeyring(order.RootKey{1})
	tables := []*holderTable{{nodes: &fleet.Table{}}}
	for _, change := range []fleet.Node{
		{Alias: 1, ID: ids.NodeID{1}},
		{Alias: 2, ID: ids.NodeID{2}},
		{Alias: 1, ID: ids.NodeID{1}, KeyVersion: 1},
		{Alias: 2, ID: ids.NodeID{3}}, // An override has lost the first join with this alias.
		{Alias: 3, ID: ids.NodeID{4}},
	} {
		previous := tables[len(tables)-1]
		nodes := previous.nodes.WithChanges(previous.nodes.GetEpoch()+1, []fleet.Node{change})
		tables = append(tables, newHolderTable(nodes, keyring, previous))
	}
	for epoch, table := range tables {
		for node := range table.nodes.AllNodes() {
			expected := holderKey{key: order.PrepareKey(keyring.GetKey(node.ID, node.KeyVersion)), nodeID: node.ID}
			if actual := *table.getKey(node.Alias); actual != expected {
				t.Errorf("node %d has the key %v at epoch %d, expected %v", node.Alias, actual, epoch, expected)
			}
		}
	}
}

// After an override, a generation of the lost entries recurs with another root.
func TestHolderTableFollowsANewRootOfTheSameGeneration(t *testing.T) {
	roots := order.RootKeys{0: {1}}
	keyring := order.NewRotatingKeyring(func() order.RootKeys { return roots })
	node := fleet.Node{Alias: 1, ID: ids.NodeID{1}}
	nodes := (&fleet.Table{}).WithChanges(1, []fleet.Node{node})
	previous := newHolderTable(nodes, keyring, &holderTable{})

	roots = order.RootKeys{0: {2}}
	table := newHolderTable(nodes.WithChanges(2, nil), keyring, previous)
	expected := order.PrepareKey(keyring.GetKey(node.ID, node.KeyVersion))
	if actual := table.getKey(node.Alias).key; actual != expected {
		t.Errorf("the key is %v, expected %v", actual, expected)
	}
}
