package audit

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	minUsageInterval = time.Second
	maxUsageInterval = time.Minute
	usageTimeout     = 10 * time.Second
)

// usageTable is what each node holds in each shard. It is immutable.
type usageTable struct {
	// weights is indexed by shard, weighting and alias. The alias sample.AnyNode has
	// the shard's total.
	weights [][schedule.WeightingCount][]uint64
	// pieceCounts is the sum over the shards, indexed by alias.
	pieceCounts []int64
	// unknownShardCount shards have not answered in this term. They have no weights and no pieces.
	unknownShardCount int
}

func (table *usageTable) isComplete() bool {
	return len(table.weights) > 0 && table.unknownShardCount == 0
}

// estimatePieceCount extrapolates to the unknown shards, because an understated count would tighten
// the rules for small nodes.
func (table *usageTable) estimatePieceCount(alias ids.NodeAlias) int64 {
	knownShardCount := max(1, len(table.weights)-table.unknownShardCount)
	return table.getPieceCount(alias) * int64(len(table.weights)) / int64(knownShardCount)
}

func (table *usageTable) getPieceCount(alias ids.NodeAlias) int64 {
	if int(alias) >= len(table.pieceCounts) {
		return 0
	}
	return table.pieceCounts[alias]
}

// waitForUsage keeps a new leader from reporting that a node holds no piece. It gives up after
// usageTimeout, so that a node's verdicts stay readable while a shard is unavailable.
func (current *term) waitForUsage(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	for len(current.usage.Load().weights) == 0 {
		if poll.SleepFor(ctx, minUsageInterval/10) != nil {
			return
		}
	}
}

// refreshUsage keeps the term's usage table current until ctx ends.
func (service *Service) refreshUsage(ctx context.Context, current *term) {
	var fetchedAt time.Time
	poll.RunNowAndAtEachTick(ctx, minUsageInterval, func() {
		// The interval is evaluated on every tick, so a changed setting applies at once.
		policy, _ := service.getPolicy()
		if time.Since(fetchedAt) >= min(policy.CoverageInterval/2, maxUsageInterval) &&
			service.fetchUsage(ctx, current) {
			fetchedAt = time.Now()
		}
	})
}

// fetchUsage reports whether every shard answered. A shard that did not keeps its
// previous figures, if it has any.
func (service *Service) fetchUsage(ctx context.Context, current *term) bool {
	callContext, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	shards, err := service.config.Shards.FetchUsage(callContext)
	if err != nil && ctx.Err() == nil {
		service.config.Logger.Warn("audit scheduling has no current piece counts", "error", err)
	}
	previous := current.usage.Load()
	table := &usageTable{weights: make([][schedule.WeightingCount][]uint64, len(shards))}
	for shard, usage := range shards {
		switch {
		case usage != nil:
			table.weights[shard][schedule.ByCount] = addTotal(usage.PieceCounts)
			table.weights[shard][schedule.ByBytes] = addTotal(usage.PieceBytes)
		case shard < len(previous.weights) && previous.weights[shard][schedule.ByCount] != nil:
			table.weights[shard] = previous.weights[shard]
		default:
			table.unknownShardCount++
		}
		counts := table.weights[shard][schedule.ByCount]
		table.pieceCounts = append(table.pieceCounts, make([]int64, max(0, len(counts)-len(table.pieceCounts)))...)
		for alias, count := range counts {
			table.pieceCounts[alias] += int64(count)
		}
	}
	if len(shards) > table.unknownShardCount {
		current.usage.Store(table)
	}
	return err == nil
}

// addTotal returns a copy of weights that has their sum at sample.AnyNode.
func addTotal(weights []uint64) []uint64 {
	result := make([]uint64, max(1, len(weights)))
	for alias := 1; alias < len(weights); alias++ {
		result[alias] = weights[alias]
		result[sample.AnyNode] += weights[alias]
	}
	return result
}

// shardDrawer chooses the shard of a draw. It is not safe for concurrent use.
type shardDrawer struct{ random *rand.Rand }

// drawShard returns each shard in proportion to what alias holds there, so that the
// draw within the shard is uniform over all the node's pieces or bytes.
func (drawer shardDrawer) drawShard(
	table *usageTable, alias ids.NodeAlias, weighting schedule.Weighting,
) (ids.ShardID, bool) {
	shard := sample.DrawIndex(drawer.random, len(table.weights), func(shard int) float64 {
		if weights := table.weights[shard][weighting]; int(alias) < len(weights) {
			return float64(weights[alias])
		}
		return 0
	})
	return ids.ShardID(shard), shard >= 0
}
