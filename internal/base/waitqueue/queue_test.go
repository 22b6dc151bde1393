package waitqueue

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func isAdmitted(waiter *Waiter[int]) bool {
	select {
	case <-waiter.WatchAdmission():
		return true
	default:
		return false
	}
}

func TestQueueOrdersByRankAndThenByArrival(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[int]
		// added is indexed by request, and queued is in the order of arrival.
		added := []*Waiter[int]{queue.Add(0, 0)}
		queued := slices.Clone(added)
		ranks := map[int]Rank{}
		admitted := map[int]bool{}
		drawRank := func(t *rapid.T) Rank { return Rank(rapid.IntRange(-1, 2).Draw(t, "rank")) }
		drawWaiter := func(t *rapid.T) *Waiter[int] { return rapid.SampledFrom(added).Draw(t, "waiter") }
		dequeueWaiter := func(waiter *Waiter[int]) (wasQueued bool) {
			wasQueued = slices.Contains(queued, waiter)
			queued = slices.DeleteFunc(queued, func(other *Waiter[int]) bool { return other == waiter })
			return wasQueued
		}
		t.Repeat(map[string]func(*rapid.T){
			"Add": func(t *rapid.T) {
				request := len(added)
				ranks[request] = drawRank(t)
				added = append(added, queue.Add(request, ranks[request]))
				queued = append(queued, added[request])
			},
			"Remove": func(t *rapid.T) {
				waiter := drawWaiter(t)
				if actual, expected := queue.Remove(waiter), dequeueWaiter(waiter); actual != expected {
					t.Fatalf("Remove = %t, expected %t", actual, expected)
				}
			},
			"Admit": func(t *rapid.T) {
				waiter := drawWaiter(t)
				wasQueued := dequeueWaiter(waiter)
				admitted[waiter.Request] = admitted[waiter.Request] || wasQueued
				if actual := queue.Admit(waiter); actual != wasQueued {
					t.Fatalf("Admit = %t, expected %t", actual, wasQueued)
				}
			},
			"SetRank": func(t *rapid.T) {
				waiter := drawWaiter(t)
				ranks[waiter.Request] = drawRank(t)
				queue.SetRank(waiter, ranks[waiter.Request])
			},
			"UpdateRanks": func(t *rapid.T) {
				for request := range added {
					ranks[request] = drawRank(t)
				}
				queue.UpdateRanks(func(request int) Rank { return ranks[request] })
			},
			"MoveToBack": func(t *rapid.T) {
				if waiter := drawWaiter(t); dequeueWaiter(waiter) {
					queued = append(queued, waiter)
					queue.MoveToBack(waiter)
				}
			},
			"": func(t *rapid.T) {
				expected := slices.SortedStableFunc(slices.Values(queued), func(left, right *Waiter[int]) int {
					return cmp.Compare(ranks[left.Request], ranks[right.Request])
				})
				if !slices.Equal(queue.ListInOrder(), expected) || queue.GetFirst() != append(expected, nil)[0] {
					t.Fatalf("the %d waiters differ from the %d expected ones", queue.Len(), len(expected))
				}
				for request, waiter := range added {
					if isAdmitted(waiter) != admitted[request] {
						t.Fatalf("request %d: isAdmitted = %t, expected %t", request, isAdmitted(waiter), admitted[request])
					}
				}
			},
		})
	})
}

func TestWaitEndsWithTheContextOrTheAdmission(t *testing.T) {
	var queue Queue[int]
	waiter := queue.Add(0, 0)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := waiter.WaitForAdmission(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("WaitForAdmission = %v, expected %v", err, context.Canceled)
	}
	queue.Admit(waiter)
	if err := waiter.WaitForAdmission(t.Context()); err != nil {
		t.Errorf("WaitForAdmission = %v after Admit, expected nil", err)
	}
}
