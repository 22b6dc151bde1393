package client

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// maxConcurrentShardCalls bounds the fan-out of one listing or bulk deletion.
const maxConcurrentShardCalls = 128

// listPosition is that of an entry of a listing.
type listPosition struct {
	key string
	// uploadID is set only for uploads, and versionID only for versions.
	uploadID, versionID string
}

// listEntry is kept small, because a merge copies it.
type listEntry[Item any] struct {
	// key is a common prefix if item is nil.
	key  string
	item *Item
}

// listOrder returns the position of an item.
type listOrder[Item any] func(*Item) listPosition

func (order listOrder[Item]) getPosition(entry listEntry[Item]) listPosition {
	if entry.item == nil {
		return listPosition{key: entry.key}
	}
	return order(entry.item)
}

// listPage has its entries in ascending order.
type listPage[Item any] struct {
	entries     []listEntry[Item]
	isTruncated bool
	// last is the position of the last entry of a merged page.
	last listPosition
	// shards are those whose entries an unmerged page has.
	shards []ids.ShardID
}

// newListPage merges items and commonPrefixes, which are both in ascending order.
func newListPage[Item any](
	items []*Item, commonPrefixes []string, isTruncated bool, getKey func(*Item) string,
) listPage[Item] {
	entries := make([]listEntry[Item], 0, len(items)+len(commonPrefixes))
	for len(items) > 0 || len(commonPrefixes) > 0 {
		if len(items) == 0 || len(commonPrefixes) > 0 && commonPrefixes[0] < getKey(items[0]) {
			entries = append(entries, listEntry[Item]{key: commonPrefixes[0]})
			commonPrefixes = commonPrefixes[1:]
		} else {
			entries = append(entries, listEntry[Item]{key: getKey(items[0]), item: items[0]})
			items = items[1:]
		}
	}
	return listPage[Item]{entries: entries, isTruncated: isTruncated}
}

// split separates the kinds of entries, and returns where a truncated page ends.
func (page listPage[Item]) split() (items []*Item, commonPrefixes []string, next listPosition) {
	for _, entry := range page.entries {
		if entry.item == nil {
			commonPrefixes = append(commonPrefixes, entry.key)
		} else {
			items = append(items, entry.item)
		}
	}
	if page.isTruncated {
		next = page.last
	}
	return items, commonPrefixes, next
}

func (page listPage[Item]) needsRefill() bool { return page.isTruncated && len(page.entries) == 0 }

// newUnreadPage returns a page that needs a refill.
func newUnreadPage[Item any](shards []ids.ShardID) listPage[Item] {
	return listPage[Item]{shards: shards, isTruncated: true}
}

// shardMerge merges the pages of the shards' leaders.
type shardMerge[Item any] struct {
	shardCount int
	order      listOrder[Item]
	// partitionShards groups shards by leader.
	partitionShards func(shards []ids.ShardID) [][]ids.ShardID
	// listShards returns pages that together cover shards. If there are several, any may be unread.
	listShards func(ctx context.Context, shards []ids.ShardID, after listPosition, limit int) ([]listPage[Item], error)
}

// mergePages returns the first limit entries after start of all shards. A leader needs a second
// call mainly for common prefixes and versions, which are not spread evenly.
func (merge shardMerge[Item]) mergePages(ctx context.Context, start listPosition, limit int) (listPage[Item], error) {
	unmerged := []listPage[Item]{newUnreadPage[Item](ids.ListShards(merge.shardCount))}
	merged := listPage[Item]{last: start}
	for growthFactor := 1; len(merged.entries) < limit; {
		if slices.ContainsFunc(unmerged, listPage[Item].needsRefill) {
			getLimit := func(shardCount int) int {
				return min(growthFactor*merge.estimateShare(limit, shardCount), limit-len(merged.entries))
			}
			var err error
			if unmerged, err = merge.refillPages(ctx, unmerged, merged.last, getLimit); err != nil {
				return merged, err
			}
			growthFactor = min(4*growthFactor, limit)
		}
		entry, exists := popLowestEntry(unmerged)
		if !exists {
			break
		}
		merged.entries = append(merged.entries, entry)
		merged.last = merge.order.getPosition(entry)
	}
	merged.isTruncated = slices.ContainsFunc(unmerged, func(page listPage[Item]) bool {
		return page.isTruncated || len(page.entries) > 0
	})
	return merged, nil
}

// estimateShare returns the expected number of keyCount hashed keys in shardCount shards, plus three standard deviations.
func (merge shardMerge[Item]) estimateShare(keyCount, shardCount int) int {
	fraction := float64(shardCount) / float64(merge.shardCount)
	expectedCount := float64(keyCount) * fraction
	return int(expectedCount+3*math.Sqrt(expectedCount*(1-fraction))) + 1
}

// refillPages replaces the pages that need a refill, with one call for each leader of their shards.
func (merge shardMerge[Item]) refillPages(
	ctx context.Context, pages []listPage[Item], after listPosition, getLimit func(shardCount int) int,
) ([]listPage[Item], error) {
	for slices.ContainsFunc(pages, listPage[Item].needsRefill) {
		var partitions [][]ids.ShardID
		for _, page := range pages {
			if page.needsRefill() {
				partitions = append(partitions, merge.partitionShards(page.shards)...)
			}
		}
		results := make([][]listPage[Item], len(partitions))
		calls, callContext := errgroup.WithContext(ctx)
		calls.SetLimit(maxConcurrentShardCalls)
		for index, shards := range partitions {
			calls.Go(func() (err error) {
				results[index], err = merge.listShards(callContext, shards, after, getLimit(len(shards)))
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return nil, err
		}
		pages = append(slices.DeleteFunc(pages, listPage[Item].needsRefill), slices.Concat(results...)...)
	}
	return pages, nil
}

// popLowestEntry removes the lowest entry from every page that starts with it. All items of a key are in one page.
func popLowestEntry[Item any](pages []listPage[Item]) (lowest listEntry[Item], exists bool) {
	for index := range pages {
		if entries := pages[index].entries; len(entries) > 0 && (!exists || entries[0].key < lowest.key) {
			lowest = entries[0]
			exists = true
		}
	}
	for index := range pages {
		if entries := pages[index].entries; len(entries) > 0 && entries[0].key == lowest.key {
			pages[index].entries = entries[1:]
		}
	}
	return lowest, exists
}
