package fairshare

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// acquireShare takes single units for accountID until it is refused.
func acquireShare(t *testing.T, semaphore *Semaphore, accountID uint64) (grants []*Grant) {
	for {
		grant := semaphore.TryAcquire(WithAccount(t.Context(), accountID), 1)
		if grant == nil {
			return grants
		}
		grants = append(grants, grant)
	}
}

func startWaiter(t *testing.T, semaphore *Semaphore, accountID uint64, size int64) chan *Grant {
	granted := make(chan *Grant, 1)
	go func() {
		grant, _ := semaphore.Acquire(WithAccount(t.Context(), accountID), size)
		granted <- grant
	}()
	synctest.Wait()
	return granted
}

func TestEachAccountLeavesCapacityForTheNext(t *testing.T) {
	const capacity = 4096
	semaphore := NewSemaphore(capacity)
	var counts []int
	for semaphore.GetHeldSize() < capacity {
		counts = append(counts, len(acquireShare(t, semaphore, uint64(len(counts)+1))))
	}
	if len(counts) != 38 || counts[0] != capacity*3/4 || counts[1] < capacity/8 {
		t.Errorf("the accounts acquired %v, expected three quarters, then an eighth, and 38 accounts in all", counts)
	}
}

func TestWaiterContendsOnlyWithAccountsThatHoldAsMuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := NewSemaphore(16)
		large := acquireShare(t, semaphore, 1)[0]
		contended := large.WatchContention()
		startWaiter(t, semaphore, 1, 1)
		<-contended
		small := semaphore.TryAcquire(WithAccount(t.Context(), 2), 1)
		if small == nil || small.IsContended() || !large.IsContended() {
			t.Error("account 2 was refused or is contended, expected the waiter to affect only account 1")
		}
	})
}

func TestAccountThatHoldsLeastIsServedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := NewSemaphore(16)
		grants := acquireShare(t, semaphore, 1)
		earlier := startWaiter(t, semaphore, 1, 1)
		later := startWaiter(t, semaphore, 2, 8)
		for _, grant := range grants[:4] {
			grant.Release()
		}
		synctest.Wait()
		if len(earlier) != 0 || len(later) != 1 {
			t.Errorf("accounts 1 and 2 received %d and %d grants, expected 0 and 1", len(earlier), len(later))
		}
	})
}

func TestEveryWaitOfAnAccountTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := NewSemaphore(2)
		semaphore.TryAcquire(t.Context(), 1)
		ctx := WithAccount(t.Context(), 1)
		for _, expectedWait := range []time.Duration{admissionTimeout, continuationTimeout} {
			start := time.Now()
			if _, err := semaphore.Acquire(ctx, 2); !errors.Is(err, ErrTimeout) || time.Since(start) != expectedWait {
				t.Errorf("Acquire returned %v after %s, expected a timeout after %s",
					err, time.Since(start), expectedWait)
			}
			semaphore.TryAcquire(ctx, 1).Release()
		}
	})
}

func TestRandomUseKeepsTheCapacityAndLeaksNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 100
		semaphore := NewSemaphore(capacity)
		var heldSize atomic.Int64
		var users sync.WaitGroup
		for seed := range uint64(40) {
			users.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 200 {
					timeout := time.Duration(random.IntN(20)) * time.Millisecond
					ctx, cancel := context.WithTimeout(WithAccount(t.Context(), 1+seed%7), timeout)
					size := random.Int64N(40)
					grant, err := semaphore.Acquire(ctx, size)
					cancel()
					if err != nil {
						continue
					}
					if total := heldSize.Add(size); total > capacity {
						t.Errorf("seed %d: %d units are held, expected at most %d", seed, total, capacity)
					}
					time.Sleep(time.Duration(random.IntN(5)) * time.Millisecond)
					heldSize.Add(-size)
					grant.Release()
				}
			})
		}
		users.Wait()
		accountCount := len(semaphore.accounts) + len(semaphore.waitingAccounts) + len(semaphore.queue)
		if semaphore.GetHeldSize() != 0 || accountCount != 0 {
			t.Errorf("%d units and %d accounts remain, expected none", semaphore.GetHeldSize(), accountCount)
		}
	})
}

func TestWaiterAtItsAccountLimitContendsOnlyWithItsAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := NewSemaphore(128)
		semaphore.AccountLimit = 64
		own := semaphore.TryAcquire(WithAccount(t.Context(), 1), 4)
		other := semaphore.TryAcquire(WithAccount(t.Context(), 2), 8)
		contended := own.WatchContention()
		granted := startWaiter(t, semaphore, 1, 64)
		<-contended
		if !own.IsContended() || other.IsContended() || semaphore.TryAcquire(WithAccount(t.Context(), 2), 2) == nil {
			t.Errorf("contention is %t for the waiter's account and %t for another, expected only the first",
				own.IsContended(), other.IsContended())
		}
		own.Release()
		if <-granted == nil {
			t.Error("the waiter timed out, expected a grant after its account's release")
		}
	})
}

func TestManyAccountsAreServedByHeldSizeAndThenByArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const accountCount = 300
		semaphore := NewSemaphore(accountCount)
		semaphore.ShareRule = func(_, size, freeSize int64) bool { return size <= freeSize }
		var holdingWaiters, otherWaiters []chan *Grant
		for id := uint64(3); id <= accountCount; id += 3 {
			semaphore.TryAcquire(WithAccount(t.Context(), id), 1)
		}
		blocker := semaphore.TryAcquire(t.Context(), accountCount-semaphore.GetHeldSize())
		for id := uint64(accountCount); id > 0; id-- {
			if granted := startWaiter(t, semaphore, id, 1); id%3 == 0 {
				holdingWaiters = append(holdingWaiters, granted)
			} else {
				otherWaiters = append(otherWaiters, granted)
			}
		}
		blocker.Shrink(int(blocker.size) - 1)
		for index, granted := range append(otherWaiters, holdingWaiters...) {
			synctest.Wait()
			if len(granted) == 0 {
				t.Fatalf("waiter %d of the expected order has no grant", index)
			}
			(<-granted).Release()
		}
	})
}

// BenchmarkReleaseAmongWaitingAccounts passes one permit along 10,000 accounts.
func BenchmarkReleaseAmongWaitingAccounts(b *testing.B) {
	semaphore := NewSemaphore(1)
	grant := semaphore.TryAcquire(b.Context(), 1)
	for id := range uint64(10_000) {
		semaphore.addWaiter(id+1, 1, false)
	}
	for b.Loop() {
		next := semaphore.selectAccount().getFirstRequest()
		grant.Release()
		grant = next.grant
		semaphore.addWaiter(grant.holder.id, 1, false)
	}
}
