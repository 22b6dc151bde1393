package queue

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

var (
	origin     = time.Unix(1_000_000, 0)
	allRepairs = Limit{
		MaxRank: ranking.RankSalvage - 1,
		Load:    ranking.Load{SegmentCount: math.MaxInt64, ByteCount: math.MaxInt64},
	}
	allMoves = Limit{MaxRank: ranking.RankMove, Load: allRepairs.Load}
)

func newItem(index int, rank ranking.Rank) Item {
	item := Item{Rank: rank, ByteCount: 100}
	binary.BigEndian.PutUint32(item.ID[12:], uint32(index))
	return item
}

func checkLease(t *testing.T, queue *Queue, id LeaseID, limit Limit, now time.Time, expected ...Item) {
	t.Helper()
	queue.Advance(now)
	leased := queue.Lease(id, limit, now)
	if !slices.EqualFunc(leased, expected, func(id ids.SegmentID, item Item) bool { return id == item.ID }) {
		t.Fatalf("lease %d at %v has %v, expected %v", id, now.Sub(origin), leased, expected)
	}
}

func TestRestoredLeaseTakesOnlyUnleasedSegmentsAndExpires(t *testing.T) {
	const otherLease, restoredLease = 1, 2
	leased := newItem(0, 1)
	waiting := newItem(1, 2)
	unscanned := newItem(2, 3)
	queue := New(10, origin.Add(-ranking.LeaseDuration))
	queue.Offer(leased)
	checkLease(t, queue, otherLease, allRepairs, origin, leased)
	queue.Offer(waiting)
	if _, isKnown := queue.Renew(restoredLease, origin); isKnown {
		t.Fatal("a lease is known before it was restored")
	}

	queue.RestoreLease(restoredLease, Limit{MaxRank: unscanned.Rank}, []Item{leased, waiting, unscanned}, origin)
	queue.Offer(unscanned)
	checkLease(t, queue, 3, allRepairs, origin)

	expiry := origin.Add(ranking.LeaseDuration)
	if _, isKnown := queue.Renew(otherLease, expiry); !isKnown {
		t.Fatal("the other lease is unknown")
	}
	checkLease(t, queue, 4, allRepairs, expiry, waiting, unscanned)
}

func TestFullQueueKeepsLowestRanks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity := rapid.IntRange(1, 20).Draw(t, "capacity")
		ranks := rapid.SliceOf(rapid.IntRange(0, int(allRepairs.MaxRank))).Draw(t, "ranks")
		queue, rankByID := New(capacity, origin), map[ids.SegmentID]int{}
		for index, rank := range ranks {
			item := newItem(index, ranking.Rank(rank))
			rankByID[item.ID] = rank
			queue.Offer(item)
		}
		var leasedRanks []int
		for _, id := range queue.Lease(1, allRepairs, origin) {
			leasedRanks = append(leasedRanks, rankByID[id])
		}
		expected := slices.Sorted(slices.Values(ranks))[:min(capacity, len(ranks))]
		if !slices.Equal(leasedRanks, expected) {
			t.Fatalf("leased ranks are %v, expected %v", leasedRanks, expected)
		}
		if needsRefill, expected := queue.NeedsRefill(), len(ranks) > capacity; needsRefill != expected {
			t.Fatalf("NeedsRefill is %t, expected %t", needsRefill, expected)
		}
	})
}

// The model is a map from segment to rank and lease, with lease 0 for a waiting segment.
func TestQueueMatchesModel(t *testing.T) {
	type modelEntry struct {
		rank      ranking.Rank
		lease     LeaseID
		isOffered bool
	}
	rapid.Check(t, func(t *rapid.T) {
		queue, model, now := New(1000, origin), map[ids.SegmentID]modelEntry{}, origin
		expiries, lastLease := map[LeaseID]time.Time{}, LeaseID(0)
		drawItem := func(t *rapid.T) Item {
			return newItem(rapid.IntRange(0, 15).Draw(t, "index"), ranking.Rank(rapid.IntRange(40, 44).Draw(t, "rank")))
		}
		drawLease := func(t *rapid.T) LeaseID { return LeaseID(rapid.IntRange(1, int(lastLease)+1).Draw(t, "lease")) }
		t.Repeat(map[string]func(*rapid.T){
			"offer": func(t *rapid.T) {
				item := drawItem(t)
				queue.Offer(item)
				model[item.ID] = modelEntry{rank: item.Rank, lease: model[item.ID].lease, isOffered: true}
			},
			"remove": func(t *rapid.T) {
				item := drawItem(t)
				queue.Remove(item.ID)
				delete(model, item.ID)
			},
			"lease": func(t *rapid.T) {
				lastLease++
				limit := allRepairs
				limit.Load.SegmentCount = rapid.Int64Range(1, 4).Draw(t, "count")
				for _, id := range queue.Lease(lastLease, limit, now) {
					leased, found := model[id]
					for _, other := range model {
						if !found || leased.lease != 0 || (other.lease == 0 && other.rank < leased.rank) {
							t.Fatalf("leased %+v (found: %t) while the queue has %+v", leased, found, other)
						}
					}
					leased.lease, expiries[lastLease] = lastLease, now.Add(ranking.LeaseDuration)
					model[id] = leased
				}
			},
			"renew": func(t *rapid.T) {
				id := drawLease(t)
				queue.Renew(id, now)
				expiries[id] = now.Add(ranking.LeaseDuration)
			},
			"requeue": func(t *rapid.T) {
				id, item := drawLease(t), drawItem(t)
				if queue.Requeue(id, item); model[item.ID].lease == id {
					model[item.ID] = modelEntry{rank: item.Rank, isOffered: true}
				}
			},
			"advance": func(*rapid.T) {
				now = now.Add(ranking.LeaseDuration / 2)
				queue.Advance(now)
				for id, entry := range model {
					if !now.Before(expiries[entry.lease]) {
						entry.lease = 0
						model[id] = entry
					}
				}
			},
			"scan": func(*rapid.T) {
				queue.CompleteScan()
				queue.BeginScan()
				maps.DeleteFunc(model, func(_ ids.SegmentID, entry modelEntry) bool {
					return !entry.isOffered && entry.lease == 0
				})
				for id, entry := range model {
					entry.isOffered = false
					model[id] = entry
				}
			},
			"": func(t *rapid.T) {
				var expected Status
				for _, entry := range model {
					if entry.lease != 0 {
						expected.LeasedCount++
						continue
					}
					expected.Waiting[entry.rank].SegmentCount++
					expected.Waiting[entry.rank].ByteCount += 100
				}
				if status := queue.GetStatus(); status != expected {
					t.Fatalf("status is %v, expected %v", status, expected)
				}
			},
		})
	})
}

func TestLeaseExceedsByteLimitOnlyWithOneSegment(t *testing.T) {
	queue := New(10, origin)
	items := []Item{newItem(0, 40), newItem(1, 41), newItem(2, 42), newItem(3, 43)}
	for _, item := range items {
		queue.Offer(item)
	}
	limit := allRepairs
	limit.Load.ByteCount = 1
	checkLease(t, queue, 1, limit, origin, items[0])
	limit.Load.ByteCount = 299
	checkLease(t, queue, 2, limit, origin, items[1], items[2])
}

func TestRepairsDoNotDisplaceMoves(t *testing.T) {
	queue := New(1, origin)
	move, repair := newItem(0, ranking.RankMove), newItem(1, 30)
	queue.Offer(move)
	queue.Offer(repair)
	checkLease(t, queue, 1, allMoves, origin, move)
	checkLease(t, queue, 2, allRepairs, origin, repair)
}

func TestDeferredSegmentIsRetriedWithBackoff(t *testing.T) {
	queue, item, now := New(10, origin), newItem(0, 40), origin
	queue.Offer(item)
	checkLease(t, queue, 1, allRepairs, now, item)
	for attempt := range 30 {
		queue.Defer(1, item, now)
		if !queue.Offer(item) {
			t.Fatal("Offer returned false for a deferred segment, expected true")
		}
		now = now.Add(min(minRetryDelay<<attempt, maxRetryDelay))
		checkLease(t, queue, 1, allRepairs, now.Add(-time.Millisecond))
		checkLease(t, queue, 1, allRepairs, now, item)
	}
	queue.Defer(1, item, now)
	queue.ShortenRetryDelays()
	checkLease(t, queue, 1, allRepairs, now.Add(maxEarlyRetryDelay-time.Millisecond))
	checkLease(t, queue, 1, allRepairs, now.Add(maxEarlyRetryDelay), item)
}

func TestDeferredSegmentsLeaveTheQueueBound(t *testing.T) {
	queue, blocked, other := New(1, origin), newItem(0, 30), newItem(1, 50)
	queue.Offer(blocked)
	checkLease(t, queue, 1, allRepairs, origin, blocked)
	queue.Defer(1, blocked, origin)
	queue.Offer(blocked)
	queue.Offer(other)
	checkLease(t, queue, 2, allRepairs, origin, other)
}

func TestLowerRankEndsARetryDelay(t *testing.T) {
	now := time.Now()
	queue := New(10, now)
	move := newItem(0, ranking.RankMove)
	queue.Offer(move)
	for id := range LeaseID(8) {
		now = now.Add(maxRetryDelay)
		queue.Advance(now)
		queue.Lease(id, allMoves, now)
		queue.Defer(id, move, now)
	}
	injured := newItem(0, 37)
	queue.Offer(injured)
	if leased := queue.Lease(8, allRepairs, now); len(leased) != 1 {
		t.Fatalf("leased %v after the rank fell, expected the deferred segment", leased)
	}
	queue.Defer(8, injured, now)
	queue.Advance(now.Add(2 * minRetryDelay))
	if leased := queue.Lease(9, allRepairs, now); len(leased) != 1 {
		t.Fatalf("leased %v after the first failed repair, expected a delay that ignores the failed moves", leased)
	}
}

func TestSegmentThatGainsAPieceOutsideItsLeaseWaitsAgain(t *testing.T) {
	absent, deferred, leased := newItem(0, 35), newItem(1, 36), newItem(2, 37)
	queue := New(10, origin)
	queue.Offer(deferred)
	queue.Offer(leased)
	checkLease(t, queue, 1, allRepairs, origin, deferred, leased)
	queue.Defer(1, deferred, origin)
	for _, item := range []Item{absent, deferred, leased} {
		queue.Resume(item)
	}
	checkLease(t, queue, 2, allRepairs, origin, absent, deferred)
}
