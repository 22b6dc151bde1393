package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// maxConcurrentShardCalls bounds the fan-out of one listing or bulk deletion. With the
// default number of shards, a page takes one round trip.
const maxConcurrentShardCalls = 128

// listPosition orders the entries of a listing.
type listPosition struct {
	key string
	// uploadID is set only for uploads.
	uploadID string
	// These are set only for versions. versionID is the form of sequence that a shard takes.
	sequence  uint64
	versionID string
}

func (position listPosition) compare(other listPosition) int {
	if order := strings.Compare(position.key, other.key); order != 0 {
		return order
	}
	return cmp.Or(strings.Compare(position.uploadID, other.uploadID), cmp.Compare(other.sequence, position.sequence))
}

type listEntry[Item any] struct {
	position       listPosition
	item           Item
	isCommonPrefix bool
}

// listPage has its entries in ascending order.
type listPage[Item any] struct {
	entries     []listEntry[Item]
	isTruncated bool
}

func newListPage[Item any](
	items []Item, commonPrefixes []string, isTruncated bool, getPosition func(Item) listPosition,
) listPage[Item] {
	entries := make([]listEntry[Item], 0, len(items)+len(commonPrefixes))
	for _, item := range items {
		entries = append(entries, listEntry[Item]{position: getPosition(item), item: item})
	}
	for _, prefix := range commonPrefixes {
		entries = append(entries, listEntry[Item]{position: listPosition{key: prefix}, isCommonPrefix: true})
	}
	slices.SortFunc(entries, func(left, right listEntry[Item]) int { return left.position.compare(right.position) })
	return listPage[Item]{entries: entries, isTruncated: isTruncated}
}

// split separates the kinds of entries, and returns where a truncated page ends.
func (page listPage[Item]) split() (items []Item, commonPrefixes []string, next listPosition) {
	for _, entry := range page.entries {
		if entry.isCommonPrefix {
			commonPrefixes = append(commonPrefixes, entry.position.key)
		} else {
			items = append(items, entry.item)
		}
		if page.isTruncated {
			next = entry.position
		}
	}
	return items, commonPrefixes, next
}

type shardLister[Item any] func(ctx context.Context, shard ids.ShardID, after listPosition, limit int) (listPage[Item], error)

// mergeShards returns the first limit entries after start of all shards. Keys
// are hashed to shards, so it first asks each for its expected share plus three
// standard deviations. A shard needs a second call mainly for common prefixes,
// which can occur in every shard.
func mergeShards[Item any](
	ctx context.Context, shardCount int, start listPosition, limit int, listShard shardLister[Item],
) (listPage[Item], error) {
	expectedCount := float64(limit) / float64(shardCount)
	shardLimit := int(expectedCount+3*math.Sqrt(expectedCount)) + 1
	unmerged := make([]listPage[Item], shardCount)
	for shard := range unmerged {
		unmerged[shard].isTruncated = true
	}
	merged := listPage[Item]{entries: make([]listEntry[Item], 0, limit)}
	for after := start; len(merged.entries) < limit; {
		if slices.ContainsFunc(unmerged, listPage[Item].needsRefill) {
			err := refillShards(ctx, unmerged, after, min(shardLimit, limit-len(merged.entries)), listShard)
			if err != nil {
				return merged, err
			}
			shardLimit = min(4*shardLimit, limit)
		}
		entry, exists := popLowestEntry(unmerged)
		if !exists {
			break
		}
		merged.entries = append(merged.entries, entry)
		after = entry.position
	}
	merged.isTruncated = slices.ContainsFunc(unmerged, func(page listPage[Item]) bool {
		return page.isTruncated || len(page.entries) > 0
	})
	return merged, nil
}

func (page listPage[Item]) needsRefill() bool { return page.isTruncated && len(page.entries) == 0 }

func refillShards[Item any](
	ctx context.Context, pages []listPage[Item], after listPosition, limit int, listShard shardLister[Item],
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentShardCalls)
	for shard := range pages {
		if !pages[shard].needsRefill() {
			continue
		}
		group.Go(func() (err error) {
			pages[shard], err = listShard(ctx, ids.ShardID(shard), after, limit)
			if err == nil && pages[shard].needsRefill() {
				return fmt.Errorf("shard %d returned a truncated page without entries", shard)
			}
			return err
		})
	}
	return group.Wait()
}

// popLowestEntry removes the lowest entry from every page that starts with it.
func popLowestEntry[Item any](pages []listPage[Item]) (lowest listEntry[Item], exists bool) {
	for _, page := range pages {
		if len(page.entries) > 0 && (!exists || page.entries[0].position.compare(lowest.position) < 0) {
			lowest = page.entries[0]
			exists = true
		}
	}
	for index, page := range pages {
		if len(page.entries) > 0 && page.entries[0].position == lowest.position {
			pages[index].entries = page.entries[1:]
		}
	}
	return lowest, exists
}
