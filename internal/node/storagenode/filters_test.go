package storagenode

import (
	"log/slog"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/proto/nodepb"
)

func TestOnlyFiltersOfTheStoresClusterAreApplied(t *testing.T) {
	owner := piecestore.Owner{Cluster: "own"}
	store, err := piecestore.Open(t.TempDir(), piecestore.Options{Allocation: minAllocation, Owner: owner})
	testcheck.RequireNoError(t, err)
	defer store.Close()
	testcheck.RequireNoError(t, store.Put([]piecestore.Piece{{Data: []byte("data")}})[0])
	n := &node{store: store, logger: slog.New(slog.DiscardHandler)}
	message := &nodepb.Filter{ShardTime: 1, ClusterId: "other"}
	message.Seed, message.HashCount, message.Bits = bloom.New(1, 0, 0.03).Encode()
	if err := n.applyFilter(message); err == nil || store.GetUsage().TrashCount != 0 {
		t.Fatalf("filter of another cluster returned %v and left %+v, expected a refusal", err, store.GetUsage())
	}
	message.ClusterId = "own"
	if err := n.applyFilter(message); err != nil || store.GetUsage().TrashCount != 1 {
		t.Fatalf("filter of the own cluster returned %v and left %+v, expected 1 trashed piece", err, store.GetUsage())
	}
}
