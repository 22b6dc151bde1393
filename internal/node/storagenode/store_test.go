package storagenode_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/base/tomlfile"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

func waitForBinding(t *testing.T, node *nodetest.Node) {
	t.Helper()
	testcheck.WaitUntil(t, "the store is bound", func() bool {
		_, err := os.Stat(filepath.Join(node.DataDirectory, "cluster.id"))
		return err == nil
	})
}

// runWithStoppedNodes calls check for a stopped node with one piece, once with a manifest
// and once with only the files that releases without manifests wrote.
func runWithStoppedNodes(t *testing.T, check func(*testing.T, *nodetest.Node, piecerpc.PutItem)) {
	t.Parallel()
	removedFiles := map[string][]string{
		"with manifest":    nil,
		"without manifest": {"cluster.id", "pieces/store.manifest"},
	}
	for name, paths := range removedFiles {
		t.Run(name, func(t *testing.T) {
			node, stop := startJoinedNode(t, 1)
			put := node.NewPut(t, 1000)
			node.StorePieces(t, put)
			waitForBinding(t, node)
			stop()
			for _, path := range paths {
				testcheck.RequireNoError(t, os.Remove(filepath.Join(node.DataDirectory, path)))
			}
			check(t, node, put)
		})
	}
}

func TestRunRefusesEmptyMountPoint(t *testing.T) {
	runWithStoppedNodes(t, func(t *testing.T, node *nodetest.Node, put piecerpc.PutItem) {
		path := storagenode.GetPieceDirectory(node.DataDirectory)
		testcheck.RequireNoError(t, errors.Join(os.Rename(path, path+".unmounted"), os.Mkdir(path, 0o700)))
		for range 2 {
			err := storagenode.Run(t.Context(), node.DataDirectory, storagenode.Options{})
			if !errors.Is(err, piecestore.ErrUnidentified) {
				t.Fatalf("Run returned %v, expected %v", err, piecestore.ErrUnidentified)
			}
		}
		waitForOwnerStatus(t, node, "the reason is shown", func(actual storagenode.Status) bool {
			return strings.Contains(actual.String(), "mount the node's disk")
		})
		testcheck.RequireNoError(t, errors.Join(os.Remove(path), os.Rename(path+".unmounted", path)))
		node.Start(t, storagenode.Options{})
		waitForBinding(t, node)
		testcheck.RequireNoError(t, node.VerifyStripes(t, put, merkle.StripeRange{}))
	})
}

func TestTokenOfAnotherClusterIsRefused(t *testing.T) {
	runWithStoppedNodes(t, func(t *testing.T, node *nodetest.Node, _ piecerpc.PutItem) {
		other := nodetest.NewNetwork(t, 1)
		config, err := storagenode.LoadConfig(node.DataDirectory)
		testcheck.RequireNoError(t, err)
		config.JoinToken = other.Token
		if err := storagenode.SaveConfig(node.DataDirectory, config); !errors.Is(err, storagenode.ErrOtherCluster) {
			t.Fatalf("SaveConfig returned %v, expected %v", err, storagenode.ErrOtherCluster)
		}
		// A node that has never joined may change its cluster.
		testcheck.RequireNoError(t, storagenode.SaveConfig(node.Network.InitNode(t).DataDirectory, config))

		testcheck.RequireNoError(t, tomlfile.Save(filepath.Join(node.DataDirectory, "node.toml"), config))
		err = storagenode.Run(t.Context(), node.DataDirectory, storagenode.Options{})
		if !errors.Is(err, storagenode.ErrOtherCluster) && !errors.Is(err, storagenode.ErrUnknownPieces) {
			t.Fatalf("Run with an edited token returned %v, expected a refusal", err)
		}
		other.AccessState(func(state *nodetest.State) {
			if len(state.Members) != 0 {
				t.Error("the node has joined the other cluster")
			}
		})
	})
}

func TestRunRefusesStoreOfAnotherNode(t *testing.T) {
	runWithStoppedNodes(t, func(t *testing.T, node *nodetest.Node, _ piecerpc.PutItem) {
		other := node.Network.InitNode(t)
		pieces := os.DirFS(storagenode.GetPieceDirectory(node.DataDirectory))
		testcheck.RequireNoError(t, os.CopyFS(storagenode.GetPieceDirectory(other.DataDirectory), pieces))
		err := storagenode.Run(t.Context(), other.DataDirectory, storagenode.Options{})
		if !errors.Is(err, piecestore.ErrOtherOwner) && !errors.Is(err, storagenode.ErrUnknownPieces) {
			t.Fatalf("Run returned %v, expected a refusal", err)
		}
	})
}

type readOnlyFile struct{ piecestore.File }

func (readOnlyFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.EROFS }

func TestNodeWithUnwritableDiskServesReadsAndTellsItsOwner(t *testing.T) {
	runWithStoppedNodes(t, func(t *testing.T, node *nodetest.Node, put piecerpc.PutItem) {
		node.Start(t, storagenode.Options{
			WrapFile: func(_ string, opened piecestore.File) piecestore.File { return readOnlyFile{opened} },
		})
		node.Network.WaitForState(t, "a heartbeat without free space", func(state *nodetest.State) bool {
			return state.LastHeartbeat.GetFreeBytes() == 0
		})
		waitForOwnerStatus(t, node, "the fault is shown", func(actual storagenode.Status) bool {
			return strings.Contains(actual.String(), syscall.EROFS.Error())
		})
		testcheck.RequireNoError(t, node.VerifyStripes(t, put, merkle.StripeRange{}))
	})
}

type fileWithFailingSync struct {
	piecestore.File
	isFailing *atomic.Bool
}

func (file fileWithFailingSync) SyncData() error {
	if file.isFailing.Load() {
		return syscall.EIO
	}
	return file.File.SyncData()
}

func TestNodeTakesPiecesOnceTheDiskThatFailedItsStartRecovers(t *testing.T) {
	runWithStoppedNodes(t, func(t *testing.T, node *nodetest.Node, put piecerpc.PutItem) {
		var isFailing atomic.Bool
		isFailing.Store(true)
		node.Start(t, storagenode.Options{
			WrapFile: func(_ string, opened piecestore.File) piecestore.File { return fileWithFailingSync{opened, &isFailing} },
		})
		waitForOwnerStatus(t, node, "the fault is shown", func(actual storagenode.Status) bool {
			return strings.Contains(actual.DiskProblem, "at the start")
		})
		node.Network.WaitForState(t, "a heartbeat without free space", func(state *nodetest.State) bool {
			return state.LastHeartbeat.GetFreeBytes() == 0
		})
		isFailing.Store(false)
		node.Network.WaitForState(t, "a heartbeat with free space", func(state *nodetest.State) bool {
			return state.LastHeartbeat.GetFreeBytes() > 0
		})
		testcheck.WaitUntil(t, "the old piece is served", func() bool { return node.VerifyStripes(t, put, merkle.StripeRange{}) == nil })
		node.StorePieces(t, node.NewPut(t, 1000))
	})
}

func TestAdoptionFindsAMissingPieceAlthoughTheTotalsAreEqual(t *testing.T) {
	t.Parallel()
	node, stop := startJoinedNode(t, 1)
	node.StorePieces(t, node.NewPut(t, 1000))
	stop()
	node.Network.AccessState(func(state *nodetest.State) { state.ListedPieces = []ids.PieceID{{Number: 7}} })
	testcheck.RequireNoError(t, storagenode.AdoptStore(t.Context(), node.DataDirectory, func(adoption storagenode.Adoption) error {
		actual, err := adoption.ComparePieces(t.Context(), func(storagenode.PieceComparison) {})
		if expected := (storagenode.PieceComparison{MissingPieceCount: 1, ComparedShardCount: 1, ShardCount: 1}); actual != expected {
			t.Errorf("the comparison is %+v, expected %+v", actual, expected)
		}
		return err
	}))
}

func TestQuicklyFillingStoreSendsEarlyHeartbeat(t *testing.T) {
	t.Parallel()
	node := nodetest.NewNetwork(t, 1).InitNode(t)
	node.Network.AccessState(func(state *nodetest.State) { state.HeartbeatInterval = time.Hour })
	node.Start(t, storagenode.Options{})
	node.WaitForKeys(t)
	node.StorePieces(t, node.NewPut(t, 12<<20))
	node.Network.WaitForState(t, "a heartbeat with the piece", func(state *nodetest.State) bool {
		return state.LastHeartbeat.GetPieceCount() == 1
	})
}

func TestLostFilesAreShownAndCanBeAdopted(t *testing.T) {
	t.Parallel()
	for pattern, remedy := range map[string]string{"pieces": "mount the node's disk", "pieces/0*": "complete the copy"} {
		node, stop := startJoinedNode(t, 1)
		waitForBinding(t, node)
		node.StorePieces(t, node.NewPut(t, 1000))
		stop()
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
		testcheck.RequireNoError(t, err)
		for _, path := range paths {
			testcheck.RequireNoError(t, os.RemoveAll(path))
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if storagenode.Run(ctx, node.DataDirectory, storagenode.Options{}) == nil {
			t.Fatalf("Run without %s returned nil, expected a refusal", pattern)
		}
		waitForOwnerStatus(t, node, "the remedy is shown", func(actual storagenode.Status) bool {
			return strings.Contains(actual.String(), remedy)
		})
		confirmAdoption := func(storagenode.Adoption) error { return nil }
		testcheck.RequireNoError(t, storagenode.AdoptStore(t.Context(), node.DataDirectory, confirmAdoption))
		node.Start(t, storagenode.Options{})
		node.StorePieces(t, node.NewPut(t, 1000))
	}
}

func TestStoreThatAnEarlierReleaseCompactedIsAccepted(t *testing.T) {
	t.Parallel()
	node, stop := startJoinedNode(t, 1)
	waitForBinding(t, node)
	statusPath := filepath.Join(node.DataDirectory, "status.json")
	removeLogs := func() {
		paths, err := filepath.Glob(filepath.Join(storagenode.GetPieceDirectory(node.DataDirectory), "*.log"))
		testcheck.RequireNoError(t, err)
		for _, path := range paths {
			testcheck.RequireNoError(t, os.Remove(path))
		}
	}
	requireRefusal := func() {
		t.Helper()
		if _, err := storagenode.OpenStore(node.DataDirectory, nil); !errors.Is(err, piecestore.ErrIncomplete) {
			t.Fatalf("OpenStore returned %v, expected %v", err, piecestore.ErrIncomplete)
		}
	}
	node.StorePieces(t, node.NewPut(t, 1000))
	stop()

	// An earlier release rewrites the status file, and removes a log of garbage without a tombstone.
	testcheck.RequireNoError(t, os.WriteFile(statusPath, []byte(`{"updated_at":"2027-01-01T00:00:00Z"}`), 0o600))
	removeLogs()
	store, err := storagenode.OpenStore(node.DataDirectory, nil)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, store.Close())

	// A run that cannot replace the inventory must not make the next one trust it.
	stop = node.Start(t, storagenode.Options{
		WrapFile: func(_ string, opened piecestore.File) piecestore.File { return readOnlyFile{opened} },
	})
	stop()
	stop = node.Start(t, storagenode.Options{})
	node.StorePieces(t, node.NewPut(t, 1000))
	stop()

	removeLogs()
	testcheck.RequireNoError(t, os.Rename(statusPath, statusPath+".saved"))
	requireRefusal()
	testcheck.RequireNoError(t, os.Rename(statusPath+".saved", statusPath))
	requireRefusal()
}
