package storagenode_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

var errCopyAccepted = errors.New("a copy that lacks a confirmed piece was accepted")

// runRecentCopy runs a copy that lacks one piece from after the last periodic advance of the
// counter. It returns nil if the copy is refused.
func runRecentCopy(t *testing.T, canReportAtStop bool) error {
	node := nodetest.NewNetwork(t, 1).InitNode(t)
	coordinator := node.Network.Coordinators[0]
	node.Network.AccessState(func(state *nodetest.State) {
		state.OfflineTimeout = time.Hour
		state.StoreCounters = map[ids.NodeID]int64{}
	})
	stop := node.Start(t, storagenode.Options{})
	node.WaitForKeys(t)
	node.StorePieces(t, node.NewPut(t, 1000))
	node.Network.WaitForState(t, "an advance", func(state *nodetest.State) bool {
		return state.StoreCounters[node.ID] > 0
	})
	var copyDirectory string
	testcheck.WaitUntil(t, "a copy during which no file is renamed", func() bool {
		copyDirectory = t.TempDir()
		return os.CopyFS(copyDirectory, os.DirFS(node.DataDirectory)) == nil
	})
	node.StorePieces(t, node.NewPut(t, 1000))
	coordinator.IsFrozen.Store(!canReportAtStop)
	stop()
	coordinator.IsFrozen.Store(false)

	expectedCount := coordinator.HeartbeatCount.Load() + 3
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- storagenode.Run(ctx, copyDirectory, storagenode.Options{}) }()
	testcheck.WaitUntil(t, "the copy is accepted or refused", func() bool {
		return len(result) > 0 || coordinator.HeartbeatCount.Load() >= expectedCount
	})
	cancel()
	switch err := <-result; status.Code(err) {
	case codes.OK:
		return errCopyAccepted
	case codes.OutOfRange:
		return nil
	default:
		return err
	}
}

func TestStopMakesRecentCopyOutdated(t *testing.T) {
	t.Parallel()
	testcheck.RequireNoError(t, runRecentCopy(t, true))
}

func TestRecentCopyIsRefusedAfterUnreportedStop(t *testing.T) {
	t.Parallel()
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "known-42", Symptom: errCopyAccepted}, func() error {
		return runRecentCopy(t, false)
	})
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
