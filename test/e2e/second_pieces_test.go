package e2e

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/fleetwatch"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// copyListedPiece stores a piece of segment on target, as a repair in a lost history may have.
func copyListedPiece(t *testing.T, watcher *fleetwatch.Watcher, segment record.View, number ids.PieceNumber, target *fleet.Node) {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	signOrder := func(node *fleet.Node, request order.Order) order.Order {
		request.Piece, request.SizeLimit = ids.PieceID{Segment: segment.GetID(), Number: number}, segment.GetPieceSize()
		request.Expiry, request.KeyVersion = watcher.GetControlTime().Add(time.Hour), node.KeyVersion
		watcher.GetKeyring().SignOrder(node.ID, &request)
		return request
	}
	view, _ := watcher.GetView()
	source := view.Nodes.GetNode(segment.GetSlot(number).Alias)
	get := &piecerpc.Call{
		Node: piecerpc.Node{ID: source.ID, Address: source.Address},
		Gets: []piecerpc.GetItem{{Order: signOrder(source, order.Order{Action: order.ActionGet})}},
	}
	testcheck.RequireNoError(t, pool.Do(t.Context(), get))
	put := &piecerpc.Call{Node: piecerpc.Node{ID: target.ID, Address: target.Address}, Puts: []piecerpc.PutItem{{
		Order: signOrder(target, order.Order{Action: order.ActionPut, CommitDeadline: math.MaxInt64}),
		Root:  segment.GetRoot(), ShareSize: segment.GetShareSize(), Path: get.GetResults[0].Proof, Data: get.GetResults[0].Data,
	}}}
	testcheck.RequireNoError(t, pool.Do(t.Context(), put))
	if status := put.PutResults[0].Status; status != piecerpc.StatusOK {
		t.Fatalf("the copy of piece %d has status %q", number, status)
	}
}

func TestSegmentWhosePiecesAreOnTooFewNodesIsReadableAfterAReconciliation(t *testing.T) {
	t.Parallel()
	const holderCount = ids.RequiredPieces - 2
	cluster := startSmallCluster(t, map[string]string{"repair.paused": "true", "gc.paused": "true"})
	bucket := newCheckedBucket(t, cluster.Cluster, "second", 200_000, 1)
	for range ids.RequiredPieces - holderCount {
		startAdditionalNode(t, cluster.nodes[0])
	}
	operated := operatedCluster{Cluster: cluster.Cluster, t: t}
	operated.waitForNodeCount(fleet.StateOnline, smallClusterNodeCount+ids.RequiredPieces-holderCount)
	backupDirectory := createBackup(t, cluster.Cluster)
	watcher, err := fleetwatch.New(t.Context(), cluster.Router, cli.NewLogger())
	testcheck.RequireNoError(t, err)
	var segments []record.View
	testcheck.RequireNoError(t, verify.NewClusterSource(cluster.Router, verify.Scope{})(t.Context(), func(page []record.View) error {
		segments = append(segments, page...)
		return nil
	}))
	view, _ := watcher.GetView()
	var holders []*fleet.Node
	for number := range ids.PieceNumber(ids.TotalPieces) {
		if slot := segments[0].GetSlot(number); !slot.IsEmpty() {
			if index := len(holders); index >= holderCount && index < ids.RequiredPieces {
				copyListedPiece(t, watcher, segments[0], number, holders[index-holderCount])
			}
			holders = append(holders, view.Nodes.GetNode(slot.Alias))
		}
	}
	for _, node := range cluster.nodes {
		if slices.ContainsFunc(holders[holderCount:], func(holder *fleet.Node) bool { return holder.Address == node.Address }) {
			testcheck.RequireNoError(t, cluster.Kill(node.Name))
		}
	}

	restoreCoordinators(t, cluster.Cluster, backupDirectory)
	waitForOfflineCount(t, cluster.Cluster, len(holders)-holderCount)
	if result := decodeAdminOutput[backup.Reconciliation](t, cluster.Cluster, "reconcile", "--mark-unread"); result.UnrecoverableSegments != 0 {
		t.Fatalf("reconcile returned %+v, expected no unrecoverable segment", result)
	}
	bucket.requireAllReadable(t)
}
