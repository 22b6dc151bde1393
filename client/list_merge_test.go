package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// groupKeys returns the sorted, distinct keys and common prefixes of delimiter "/".
func groupKeys(keys []string) (names []string) {
	for _, key := range keys {
		if index := strings.Index(key, "/"); index >= 0 {
			key = key[:index+1]
		}
		names = append(names, key)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listAllPages lists keys through a shardMerge, and counts the entries that the leaders return. The shards have 3 leaders.
func listAllPages(t *testing.T, keys []string, shardCount, limit int) (names []string, fetchedCount int) {
	shardNames := make([][]string, shardCount)
	for _, key := range keys {
		shard := ids.LocateShard(1, key, shardCount)
		shardNames[shard] = append(shardNames[shard], key)
	}
	shardNames = convertAll(shardNames, groupKeys)
	var counter atomic.Int64
	listShards := func(_ context.Context, shards []ids.ShardID, after listPosition, limit int) ([]listPage[string], error) {
		var remaining []string
		for _, shard := range shards {
			start, _ := slices.BinarySearch(shardNames[shard], after.key+"\x00")
			remaining = append(remaining, shardNames[shard][start:min(start+limit+1, len(shardNames[shard]))]...)
		}
		remaining = groupKeys(remaining)
		pageNames := remaining[:min(limit, len(remaining))]
		counter.Add(int64(len(pageNames)))
		page := newListPage[string](nil, pageNames, len(pageNames) < len(remaining), nil)
		page.shards = shards
		return []listPage[string]{page}, nil
	}
	partitionShards := func(shards []ids.ShardID) [][]ids.ShardID {
		return slices.Collect(slices.Chunk(shards, (shardCount+2)/3))
	}
	merge := shardMerge[string]{shardCount: shardCount, partitionShards: partitionShards, listShards: listShards}
	for after := (listPosition{}); ; {
		page := requireValue(merge.mergePages(t.Context(), after, limit))
		_, pageNames, next := page.split()
		if len(pageNames) > limit || (page.isTruncated && len(pageNames) < limit) ||
			(len(pageNames) == 0 && len(names) > 0) {
			t.Fatalf("page has %d entries and isTruncated %t, with limit %d", len(pageNames), page.isTruncated, limit)
		}
		if names, after = append(names, pageNames...), next; !page.isTruncated {
			return names, int(counter.Load())
		}
	}
}

func TestMergedPagesEqualSortedKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for iteration := range 200 {
		keys := make([]string, random.IntN(300))
		for index := range keys {
			keys[index] = fmt.Sprint(random.IntN(1+iteration), []string{"/", "-"}[random.IntN(2)], random.IntN(50))
		}
		actual, _ := listAllPages(t, keys, 1+random.IntN(16), 1+random.IntN(60))
		if !slices.Equal(actual, groupKeys(keys)) {
			t.Fatalf("iteration %d listed %v, expected %v", iteration, actual, groupKeys(keys))
		}
	}
}

func TestMergeFetchesLittleMoreThanItReturns(t *testing.T) {
	keys := make([]string, 50_000)
	for index := range keys {
		keys[index] = fmt.Sprint("key", index)
	}
	_, fetchedCount := listAllPages(t, keys, 16, MaxListLimit)
	t.Logf("fetched %d entries for %d keys", fetchedCount, len(keys))
	if fetchedCount > len(keys)*6/5 {
		t.Fatalf("shards returned %d entries, expected at most 1.2 times %d", fetchedCount, len(keys))
	}
}
