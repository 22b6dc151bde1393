package storagenode

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	// comparisonFalsePositiveRate is the fraction of the missing pieces that one comparison overlooks. It
	// rises for a shard with over 13,000 pieces, whose filter would exceed piecelist.MaxFilterSize.
	comparisonFalsePositiveRate = 1e-4
	// extraFilterCapacity is in pieces. Double hashing gives a filter of a few bytes up to 30 times its nominal rate.
	extraFilterCapacity = 128
	// maxOpenComparisons shards await their scan at a time. A step makes up to twice as many
	// calls, which is within the burst that the coordinators allow.
	maxOpenComparisons = 8
	// maxComparisonDelaySteps bounds the backoff while no comparison completes.
	maxComparisonDelaySteps = 8
)

// runComparisons finds the pieces that the shards list and the store lacks, after the start and then
// once per scrub pass, until ctx ends. The scrub reports them.
//
// No file shows such a piece if this store is a copy that the original outlived by less than one advance
// of the store counter. That copy can be from a clean stop, so every start needs the comparison.
func (n *node) runComparisons(ctx context.Context) {
	interval := cmp.Or(n.options.ScrubInterval, defaultScrubInterval)
	current := newStoreComparison(n)
	for delay := interval/2 + rand.N(interval); poll.SleepFor(ctx, delay) == nil; {
		completedCount, err := current.runStep(ctx)
		if err != nil {
			n.logger.Debug("cannot compare the store with the network's records; retrying", "error", err)
		}
		switch {
		case len(current.remainingShards) == 0:
			current = newStoreComparison(n)
			delay = scrubStepsPerPass * interval
		case completedCount > 0:
			delay = interval
		default:
			delay = min(delay+interval/2, maxComparisonDelaySteps*interval)
		}
	}
}

// storeComparison is one comparison of all shards.
type storeComparison struct {
	node *node
	seed uint64
	// remainingShards has only shard 0 until a response sets hasShardCount.
	remainingShards []int
	hasShardCount   bool
	missingCount    int
}

func newStoreComparison(n *node) *storeComparison {
	return &storeComparison{node: n, seed: rand.Uint64(), remainingShards: []int{0}}
}

// runStep is compareShards at any coordinator.
func (comparison *storeComparison) runStep(ctx context.Context) (completedCount int, err error) {
	n := comparison.node
	err = n.callOnce(ctx, n.session.Load(), reportTimeout, func(ctx context.Context, service nodepb.NodeServiceClient) error {
		addedCount, err := comparison.compareShards(ctx, service)
		completedCount += addedCount
		return err
	})
	return completedCount, err
}

// compareShards requests the first remaining shards, and returns the number that it has completed.
func (comparison *storeComparison) compareShards(
	ctx context.Context, service nodepb.NodeServiceClient,
) (completedCount int, err error) {
	for index := 0; index < min(len(comparison.remainingShards), maxOpenComparisons); {
		shard := comparison.remainingShards[index]
		response, err := service.FindMissingPieces(ctx, comparison.newRequest(ids.ShardID(shard)))
		if err != nil {
			return completedCount, err
		}
		if !comparison.hasShardCount {
			comparison.hasShardCount = true
			// The random order spreads nodes that start together over the shards.
			for _, otherShard := range rand.Perm(int(response.GetShardCount())) {
				if otherShard != shard {
					comparison.remainingShards = append(comparison.remainingShards, otherShard)
				}
			}
		}
		if !response.GetIsComplete() {
			index++
			continue
		}
		comparison.queueMissingPieces(shard, piecelist.ParsePieceIDs(response.GetPieceIds()))
		comparison.remainingShards = slices.Delete(comparison.remainingShards, index, index+1)
		completedCount++
	}
	return completedCount, nil
}

func newComparisonFilter(seed uint64, pieces []ids.PieceID) *bloom.Filter {
	capacity := len(pieces) + extraFilterCapacity
	falsePositiveRate := comparisonFalsePositiveRate
	for bloom.ComputeSize(capacity, falsePositiveRate) > piecelist.MaxFilterSize {
		falsePositiveRate = min(2*falsePositiveRate, (1+falsePositiveRate)/2)
	}
	filter := bloom.New(seed, capacity, falsePositiveRate)
	for _, piece := range pieces {
		filter.Add(piece)
	}
	return filter
}

func (comparison *storeComparison) newRequest(shard ids.ShardID) *nodepb.FindMissingPiecesRequest {
	filter := newComparisonFilter(comparison.seed, comparison.node.store.ListShardPieces(shard))
	request := &nodepb.FindMissingPiecesRequest{Shard: uint32(shard)}
	request.Seed, request.HashCount, request.Bits = filter.Encode()
	return request
}

func (comparison *storeComparison) queueMissingPieces(shard int, candidates []ids.PieceID) {
	missingCount := 0
	for _, piece := range candidates {
		if comparison.node.store.QueueIfMissing(piece) {
			missingCount++
		}
	}
	comparison.missingCount += missingCount
	if missingCount > 0 {
		comparison.node.logger.Warn("the store lacks pieces that the network lists; reporting them",
			"shard", shard, "piece_count", missingCount)
	}
}
