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

// Each comparison waits for a scan of its shard.
const (
	// comparisonPollInterval keeps the calls of maxOpenComparisons shards within the coordinators' rate limit.
	comparisonPollInterval = 4 * time.Second
	// No further shard is awaited after minComparisonDuration if a piece is missing, or if a call fails after that long without progress.
	minComparisonDuration = 30 * time.Second
	// comparisonTimeout is the longest wait for the next shard.
	comparisonTimeout = 5 * time.Minute
)

// PieceComparison has the listed pieces that a store lacks, whatever other pieces it has.
type PieceComparison struct {
	// MissingPieceCount is a lower bound for ComparedShardCount of the ShardCount shards.
	MissingPieceCount, ComparedShardCount, ShardCount int
}

// ComparePieces compares the store with the shards' records, piece by piece, until it has found a missing one or compared
// every shard. It calls reportProgress while shards remain. With an error, the result covers the shards that it has compared.
func (adoption Adoption) ComparePieces(ctx context.Context, reportProgress func(PieceComparison)) (PieceComparison, error) {
	comparison := newStoreComparison(adoption.node)
	return awaitComparison(ctx, reportProgress, func(result *PieceComparison) error {
		completedCount, err := comparison.runStep(ctx)
		result.MissingPieceCount = comparison.missingCount
		result.ComparedShardCount += completedCount
		result.ShardCount = result.ComparedShardCount + len(comparison.remainingShards)
		return err
	})
}

func awaitComparison(
	ctx context.Context, reportProgress func(PieceComparison), runStep func(*PieceComparison) error,
) (result PieceComparison, err error) {
	startedAt := time.Now()
	progressedAt := startedAt
	for {
		previousCount := result.ComparedShardCount
		err := runStep(&result)
		if result.ComparedShardCount == result.ShardCount || result.MissingPieceCount > 0 && time.Since(startedAt) >= minComparisonDuration {
			return result, nil
		}
		switch {
		case result.ComparedShardCount > previousCount:
			progressedAt = time.Now()
			reportProgress(result)
		case err != nil && (result.ComparedShardCount == 0 || time.Since(progressedAt) >= minComparisonDuration):
			return result, err
		case time.Since(progressedAt) >= comparisonTimeout:
			return result, fmt.Errorf("no shard was compared for %s; the network may have paused its audits", comparisonTimeout)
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
