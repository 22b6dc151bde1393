package queue

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

func checkRevoked(t *testing.T, queue *Queue, id LeaseID, expected ...ids.SegmentID) {
	t.Helper()
	if revoked, _ := queue.Renew(id, origin); !slices.Equal(revoked, expected) {
		t.Fatalf("lease %d has lost %v, expected %v", id, revoked, expected)
	}
}

// countSecondsUntilTakeover ages the leases until worker takes over a segment, under a lease with its own ID. It
// returns 0 if that does not happen within an hour.
func countSecondsUntilTakeover(queue *Queue, worker ranking.WorkerID, rules AgingRules) int {
	rules.Policy = &ranking.Policy{UrgentThreshold: 41, Threshold: 52}
	for second := 1; second <= 3600; second++ {
		now := origin.Add(time.Duration(second) * time.Second)
		queue.AgeLeases(time.Second, rules, now)
		segments, _ := queue.TakeOver(LeaseID(worker), Limit{Worker: worker, Load: allRepairs.Load}, 0, now)
		if len(segments) > 0 {
			return second
		}
	}
	return 0
}

const largeItemBytes = 1_000_000

func newLargeItem(rank ranking.Rank) Item {
	item := newItem(0, rank)
	item.ByteCount = largeItemBytes
	return item
}

func TestRepairsAreTakenOverEarlyOnlyTwice(t *testing.T) {
	for name, test := range map[string]struct {
		item            Item
		otherCount      int
		isInTail        bool
		expectedSeconds []int
	}{
		"in the tail":       {newItem(0, 45), 0, true, []int{1, 2, 241}},
		"before the tail":   {newItem(0, 45), 0, false, []int{61}},
		"large":             {newLargeItem(45), 0, false, []int{61}},
		"large in the tail": {newLargeItem(45), 0, true, []int{10, 20, 241}},
		"not injured":       {newItem(0, 55), 0, true, []int{0}},
		"few urgent":        {newItem(0, 35), 0, false, []int{3, 5, 40}},
		"many urgent":       {newItem(0, 35), maxCheapUrgentCount, false, []int{10}},
	} {
		queue := New(100, origin)
		queue.Offer(test.item)
		queue.Lease(1, allRepairs, origin)
		for index := range test.otherCount {
			queue.Offer(newItem(1+index, test.item.Rank))
		}
		for index, expected := range test.expectedSeconds {
			if seconds := countSecondsUntilTakeover(queue, ranking.WorkerID(index+2), AgingRules{IsInTail: test.isInTail}); seconds != expected {
				t.Errorf("%s: takeover %d after %d s, expected %d", name, index+1, seconds, expected)
			}
		}
	}
}

func TestOnlyUrgentRepairsAreTakenOverWhileTheirLeaseCommits(t *testing.T) {
	rules := AgingRules{IsInTail: true}
	for rank, expectedSeconds := range map[ranking.Rank]int{45: 0, 35: 1} {
		queue := New(100, origin)
		queue.Offer(newItem(0, rank))
		queue.Lease(1, allRepairs, origin)
		endCommit := queue.BeginCommit(1)
		if seconds := countSecondsUntilTakeover(queue, 2, rules); seconds != expectedSeconds {
			t.Errorf("rank %d is taken over after %d s of a commit, expected %d", rank, seconds, expectedSeconds)
		}
		endCommit()
		if countSecondsUntilTakeover(queue, 3, rules) == 0 {
			t.Errorf("rank %d is not taken over after the commit", rank)
		}
	}
}

func TestTakeoverFollowsRankAndBandwidthLimit(t *testing.T) {
	for name, test := range map[string]struct {
		rank            ranking.Rank
		worker          ranking.WorkerID
		bandwidthLimit  int64
		expectedSeconds int
	}{
		"urgent":            {40, 2, 0, 10},
		"injured":           {41, 2, 0, 61},
		"background":        {52, 2, 0, 0},
		"by the holder":     {40, 0, 0, 0},
		"under a low limit": {40, 2, largeItemBytes / 10, 169},
	} {
		queue := New(10, origin)
		queue.Offer(newLargeItem(59))
		queue.Lease(1, allRepairs, origin)
		queue.Offer(newLargeItem(test.rank))
		seconds := countSecondsUntilTakeover(queue, test.worker, AgingRules{BandwidthLimit: test.bandwidthLimit})
		if seconds != test.expectedSeconds {
			t.Errorf("%s: takeover after %d s, expected %d", name, seconds, test.expectedSeconds)
		}
	}
}

func TestUrgentLeaseIsExemptOnlyForItsTimeAtTheEmergencyLimit(t *testing.T) {
	queue := New(10, origin)
	queue.Offer(newLargeItem(40))
	queue.Lease(1, allRepairs, origin)
	rules := AgingRules{BandwidthLimit: largeItemBytes / 10, EmergencyLimit: largeItemBytes}
	if actual, expected := countSecondsUntilTakeover(queue, 2, rules), limitSharingFactor+9; actual != expected {
		t.Errorf("takeover after %d s, expected %d", actual, expected)
	}
}

func TestHolderKeepsItsLeaseUntilATakeoverStoresAPiece(t *testing.T) {
	queue := New(10, origin)
	item := newLargeItem(30)
	queue.Offer(item)
	queue.Lease(1, allRepairs, origin)
	for index, expectedSeconds := range []int{10, 20, 40, 80} {
		if seconds := countSecondsUntilTakeover(queue, ranking.WorkerID(index+2), AgingRules{}); seconds != expectedSeconds {
			t.Fatalf("takeover %d after %d s, expected %d", index+1, seconds, expectedSeconds)
		}
		checkRevoked(t, queue, 1)
	}
	queue.RecordProgress(5, item.ID, true)
	checkRevoked(t, queue, 1, item.ID)
	queue.RecordProgress(1, item.ID, true)
	checkRevoked(t, queue, 5)
}

func TestMoveLosesItsLeaseWhenTheSegmentNeedsRepair(t *testing.T) {
	move := newItem(0, ranking.RankMove)
	repair := newItem(0, 50)
	queue := New(10, origin)
	queue.Offer(move)
	checkLease(t, queue, 1, allMoves, origin, move)
	queue.Offer(repair)
	checkRevoked(t, queue, 1, move.ID)
	checkLease(t, queue, 2, allRepairs, origin, repair)

	afterFailover := New(10, origin)
	afterFailover.RestoreLease(1, allMoves, []Item{repair}, origin)
	checkRevoked(t, afterFailover, 1, move.ID)
	checkLease(t, afterFailover, 2, allRepairs, origin, repair)
}

func TestRestoredLeaseOfAVettedMoveOmitsAnInjuredSegment(t *testing.T) {
	injured := newItem(0, 35)
	move := newItem(1, ranking.RankRestoringMove)
	queue := New(10, origin)
	queue.RestoreLease(1, Limit{MaxRank: ranking.RankRestoringMove}, []Item{injured, move}, origin)
	checkRevoked(t, queue, 1, injured.ID)
	checkLease(t, queue, 2, allRepairs, origin, injured)
}

func TestVettedMoveLosesALeaseThatWasQueuedAsARepair(t *testing.T) {
	queue := New(10, origin)
	queue.Offer(newItem(0, 55))
	queue.Lease(1, allRepairs, origin)
	queue.Offer(newItem(0, ranking.RankRestoringMove))
	checkRevoked(t, queue, 1)
	injured := newItem(0, 35)
	queue.Offer(injured)
	checkRevoked(t, queue, 1, injured.ID)
}

func TestSalvageThatStoresPiecesKeepsItsLease(t *testing.T) {
	salvage := newItem(0, ranking.RankSalvage)
	queue := New(10, origin)
	queue.Offer(salvage)
	checkLease(t, queue, 1, Limit{MaxRank: ranking.RankSalvage, Load: allRepairs.Load}, origin, salvage)
	queue.RecordProgress(1, salvage.ID, true)
	queue.Offer(newItem(0, 35))
	checkRevoked(t, queue, 1)
}

func TestUnusedBandwidthLimitDoesNotDelayATakeover(t *testing.T) {
	queue := New(10, origin)
	queue.Offer(newLargeItem(40))
	queue.Lease(1, allRepairs, origin)
	queue.SetUnthrottled(1, true)
	if seconds := countSecondsUntilTakeover(queue, 2, AgingRules{BandwidthLimit: largeItemBytes / 10}); seconds != 10 {
		t.Errorf("takeover after %d s, expected 10", seconds)
	}
}

func TestMoveThatIncludesARepairPrecedesOtherMoves(t *testing.T) {
	queue := New(3, origin)
	var moves []Item
	for index := range 4 {
		moves = append(moves, newItem(index, ranking.RankMove))
		queue.Offer(moves[index])
	}
	// The queue has the first of these, and has discarded the second.
	for _, index := range []int{1, 3} {
		moves[index].IsExpedited = true
		queue.Offer(moves[index])
	}
	checkLease(t, queue, 1, allMoves, origin, moves[3], moves[1], moves[0])
}

func TestLateRestorationEndsTheDuplicateJobOnlyJustAfterAFailover(t *testing.T) {
	item := newItem(0, 40)
	for delay, expected := range map[time.Duration][]ids.SegmentID{time.Second: {item.ID}, ranking.LeaseDuration: nil} {
		queue := New(10, origin)
		queue.Offer(item)
		checkLease(t, queue, 2, allRepairs, origin, item)
		queue.RestoreLease(1, Limit{MaxRank: item.Rank}, []Item{item}, origin.Add(delay))
		checkRevoked(t, queue, 2, expected...)
	}
}

func TestReleaseRequeuesInjuredSegmentsOnce(t *testing.T) {
	policy := &ranking.Policy{UrgentThreshold: 41, Threshold: 52}
	queue := New(10, origin)
	urgent, injured, recovered, background := newItem(0, 40), newItem(1, 45), newItem(2, 46), newItem(3, 52)
	for _, item := range []Item{urgent, injured, recovered, background} {
		queue.Offer(item)
	}
	queue.Lease(1, allRepairs, origin)
	queue.RecordRecovery(recovered.ID)
	queue.Release(1, policy)
	checkRevoked(t, queue, 1, injured.ID)
	if segments := queue.Lease(2, allRepairs, origin); !slices.Equal(segments, []ids.SegmentID{injured.ID}) {
		t.Fatalf("the next lease has %v, expected %v", segments, injured.ID)
	}
	queue.Release(1, policy)
	queue.Release(2, policy)
	checkRevoked(t, queue, 1)
	checkRevoked(t, queue, 2)
}
