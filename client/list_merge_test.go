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

// listAllPages lists keys through mergeShards, and counts the entries that the shards return.
func listAllPages(t *testing.T, keys []string, shardCount, limit int) (names []string, fetchedCount int) {
	shards := make([][]string, shardCount)
	for _, key := range keys {
		shard := ids.LocateShard(1, key, shardCount)
		shards[shard] = append(shards[shard], key)
	}
	shards = convertAll(shards, groupKeys)
	var counter atomic.Int64
	listShard := func(_ context.Context, shard ids.ShardID, after listPosition, limit int) (listPage[string], error) {
		start, _ := slices.BinarySearch(shards[shard], after.key+"\x00")
		remaining := shards[shard][start:]
		page := remaining[:min(limit, len(remaining))]
		counter.Add(int64(len(page)))
		return newListPage(page, nil, len(page) < len(remaining), func(name string) listPosition {
			return listPosition{key: name}
		}), nil
	}
	for after := (listPosition{}); ; {
		page := requireValue(mergeShards(t.Context(), shardCount, after, limit, listShard))
		pageNames, _, next := page.split()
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
	if fetchedCount > len(keys)*3/2 {
		t.Fatalf("shards returned %d entries, expected at most 1.5 times %d", fetchedCount, len(keys))
	}
}
