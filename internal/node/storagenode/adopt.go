package storagenode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/node/piecestore"
)

// Adoption compares a piece store with the network's record of its node.
type Adoption struct {
	StoredPieceCount int64
	// ListedPieceCount is 0 if the cluster does not know the node.
	ListedPieceCount uint64
	// Damage, if not nil, concerns pieces that StoredPieceCount and ComparePieces may count as present.
	Damage error

	node *node
}

// Each comparison waits for a scan of its shard. Pieces are spread evenly, so a few shards represent a large cluster.
const (
	// comparisonPollInterval keeps the calls of maxOpenComparisons shards within the coordinators' rate limit.
	comparisonPollInterval = 4 * time.Second
	// No further shard is awaited after minComparisonDuration, unless none has been compared.
	minComparisonDuration = 30 * time.Second
	maxComparisonDuration = 5 * time.Minute
)

// PieceComparison has the listed pieces that a store lacks, whatever other pieces it has.
type PieceComparison struct {
	// MissingPieceCount is a lower bound for ComparedShardCount of the ShardCount shards.
	MissingPieceCount, ComparedShardCount, ShardCount int
}

// ComparePieces compares the store with the records of some shards, piece by piece.
func (adoption Adoption) ComparePieces(ctx context.Context) (PieceComparison, error) {
	comparison := newStoreComparison(adoption.node)
	var result PieceComparison
	for startedAt := time.Now(); ; {
		completedCount, err := comparison.runStep(ctx)
		result.MissingPieceCount = comparison.missingCount
		result.ComparedShardCount += completedCount
		result.ShardCount = result.ComparedShardCount + len(comparison.remainingShards)
		elapsed := time.Since(startedAt)
		switch {
		case len(comparison.remainingShards) == 0, result.ComparedShardCount > 0 && (err != nil || elapsed >= minComparisonDuration):
			return result, nil //nolint:nilerr // The result states which part was compared before the error.
		case err != nil:
			return result, err
		case elapsed >= maxComparisonDuration:
			return result, fmt.Errorf("no shard was compared within %s; the network may have paused its audits", maxComparisonDuration)
		}
		if err := poll.SleepFor(ctx, comparisonPollInterval); err != nil {
			return result, err
		}
	}
}

// AdoptStore makes the piece directory of the stopped node in dataDirectory its current
// store, if confirm returns nil. It overrides missing files and an outdated counter,
// but not the manifest of another node, cluster or format.
func AdoptStore(ctx context.Context, dataDirectory string, confirm func(Adoption) error) (err error) {
	loaded, err := loadMember(dataDirectory)
	if err != nil {
		return err
	}
	// A symbolic link into an unmounted disk exists, so openStore refuses it.
	if err := os.Mkdir(GetPieceDirectory(dataDirectory), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	store, err := loaded.openStore(piecestore.Options{RequiredContent: piecestore.RequireNothing, AcceptsLoss: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()

	saved, _ := loadSession(loaded.getPath(sessionFileName)) // The token has addresses too.
	record, err := loaded.fetchRecord(ctx, saved)
	if err != nil && status.Code(err) != codes.NotFound {
		return fmt.Errorf("read the network's record of node %s: %w", loaded.id, err)
	}
	adoption := Adoption{
		StoredPieceCount: store.GetUsage().PieceCount, ListedPieceCount: record.GetListedPieceCount(),
		Damage: cmp.Or(store.GetAcceptedLoss(), store.GetDiskFault()),
		node:   &node{member: loaded, store: store, logger: slog.New(slog.DiscardHandler)},
	}
	adoption.node.session.Store(saved)
	if err := confirm(adoption); err != nil {
		return err
	}
	return errors.Join(loaded.bindStore(store, record.GetNextStoreCounter()), store.SaveInventory())
}
