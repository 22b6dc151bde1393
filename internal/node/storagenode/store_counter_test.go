package storagenode_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// createRecentCopy returns a copy of a stopped node that lacks the second of two listed pieces. The node
// has stored that piece after the last periodic advance of its counter.
func createRecentCopy(t *testing.T, canReportAtStop bool) (copied *nodetest.Node, missingPiece ids.PieceID) {
	node := nodetest.NewNetwork(t, 1).InitNode(t)
	coordinator := node.Network.Coordinators[0]
	firstPut, secondPut := node.NewPut(t, 1000), node.NewPut(t, 1000)
	node.Network.AccessState(func(state *nodetest.State) {
		state.OfflineTimeout = time.Hour
		state.StoreCounters = map[ids.NodeID]int64{}
	})
	stop := node.Start(t, storagenode.Options{})
	node.WaitForKeys(t)
	node.StorePieces(t, firstPut)
	node.Network.WaitForState(t, "an advance", func(state *nodetest.State) bool {
		return state.StoreCounters[node.ID] > 0
	})
	var copyDirectory string
	testcheck.WaitUntil(t, "a copy during which no file is renamed", func() bool {
		copyDirectory = t.TempDir()
		return os.CopyFS(copyDirectory, os.DirFS(node.DataDirectory)) == nil
	})
	node.StorePieces(t, secondPut)
	coordinator.IsFrozen.Store(!canReportAtStop)
	stop()
	coordinator.IsFrozen.Store(false)
	node.Network.AccessState(func(state *nodetest.State) {
		state.ListedPieces = []ids.PieceID{firstPut.Order.Piece, secondPut.Order.Piece}
	})
	return node.Network.LoadNode(t, copyDirectory), secondPut.Order.Piece
}

func TestStopMakesRecentCopyOutdated(t *testing.T) {
	t.Parallel()
	copied, _ := createRecentCopy(t, true)
	coordinator := copied.Network.Coordinators[0]
	expectedCount := coordinator.HeartbeatCount.Load() + 3
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- storagenode.Run(ctx, copied.DataDirectory, storagenode.Options{}) }()
	testcheck.WaitUntil(t, "the copy is accepted or refused", func() bool {
		return len(result) > 0 || coordinator.HeartbeatCount.Load() >= expectedCount
	})
	cancel()
	if err := <-result; status.Code(err) != codes.OutOfRange {
		t.Fatalf("Run returned %v, expected code %s", err, codes.OutOfRange)
	}
}

func TestRecentCopyReportsItsMissingPieceAfterUnreportedStop(t *testing.T) {
	t.Parallel()
	copied, missingPiece := createRecentCopy(t, false)
	copied.Start(t, storagenode.Options{ScrubInterval: 10 * time.Millisecond})
	var reported []ids.PieceID
	copied.Network.WaitForState(t, "a report", func(state *nodetest.State) bool {
		reported = piecelist.ParsePieceIDs(state.DamagedPieceIDs)
		return len(reported) > 0
	})
	if !slices.Equal(reported, []ids.PieceID{missingPiece}) {
		t.Fatalf("reported pieces are %v, expected only %s", reported, missingPiece)
	}
}

func TestNodeConfirmsNoPieceBeforeItsStoreIsAccepted(t *testing.T) {
	t.Parallel()
	node, stop := startJoinedNode(t, 1)
	stop()
	coordinator := node.Network.Coordinators[0]
	coordinator.IsFrozen.Store(true)
	node.Start(t, storagenode.Options{})
	sendPut := func() piecerpc.Status {
		call := piecerpc.Call{Puts: []piecerpc.PutItem{node.NewPut(t, 1000)}}
		testcheck.RequireNoError(t, node.SendCall(t.Context(), &call))
		return call.PutResults[0].Status
	}
	if actual := sendPut(); actual != piecerpc.StatusUnavailable {
		t.Fatalf("put has status %q, expected %q", actual, piecerpc.StatusUnavailable)
	}
	coordinator.IsFrozen.Store(false)
	testcheck.WaitUntil(t, "a put succeeds", func() bool { return sendPut() == piecerpc.StatusOK })
}

// slowManifestFile delays the save of a manifest far beyond a put.
type slowManifestFile struct{ piecestore.File }

func (file slowManifestFile) SyncData() error {
	time.Sleep(2 * time.Second)
	return file.File.SyncData()
}

// A store with pieces but no manifest cannot rejoin a cluster that is restored from an older backup.
func TestNewNodeConfirmsNoPieceBeforeItsManifestIsDurable(t *testing.T) {
	t.Parallel()
	node := nodetest.NewNetwork(t, 1).InitNode(t)
	node.Start(t, storagenode.Options{WrapFile: func(name string, opened piecestore.File) piecestore.File {
		if strings.Contains(name, piecestore.ManifestFileName) {
			return slowManifestFile{opened}
		}
		return opened
	}})
	node.WaitForKeys(t)
	node.StorePieces(t, node.NewPut(t, 1000))
	_, err := os.Stat(filepath.Join(node.DataDirectory, "pieces", piecestore.ManifestFileName))
	testcheck.RequireNoError(t, err)
}
