package overload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// gateLoad is open-loop traffic on a gate, in virtual time.
type gateLoad struct {
	gate     *Gate
	requests sync.WaitGroup

	mutex                       sync.Mutex
	admittedCount, refusedCount int
	slowRefusalCount            int
	maxDelay                    time.Duration
}

func (load *gateLoad) offerRequests(t *testing.T, count int, interval, serviceTime time.Duration) {
	for range count {
		load.requests.Go(func() {
			arrivedAt := time.Now()
			release, err := load.gate.AcquirePermit(t.Context(), true)
			load.mutex.Lock()
			load.maxDelay = max(load.maxDelay, time.Since(arrivedAt))
			if err != nil {
				load.refusedCount++
				if time.Since(arrivedAt) > 0 {
					load.slowRefusalCount++
				}
				load.mutex.Unlock()
				return
			}
			load.admittedCount++
			load.mutex.Unlock()
			time.Sleep(serviceTime)
			release()
		})
		time.Sleep(interval)
	}
}

func (load *gateLoad) resetCounts() {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	load.admittedCount, load.refusedCount, load.slowRefusalCount = 0, 0, 0
}

func TestOverloadIsRefusedQuicklyAtFullThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The capacity is 100 requests a second, and 1,000 are offered.
		load := &gateLoad{gate: NewGate(testLimits)}
		load.offerRequests(t, 6000, time.Millisecond, 100*time.Millisecond)
		load.resetCounts()
		load.offerRequests(t, 10_000, time.Millisecond, 100*time.Millisecond)
		load.mutex.Lock()
		if load.admittedCount < 990 || load.refusedCount < 8900 || load.slowRefusalCount > 200 {
			t.Errorf("%d requests were admitted and %d refused, %d of them after a wait; expected 1,000, 9,000 and at most 200",
				load.admittedCount, load.refusedCount, load.slowRefusalCount)
		}
		load.mutex.Unlock()
		load.requests.Wait()
		if load.maxDelay > testLimits.Timeout {
			t.Errorf("a request waited %s, expected at most %s", load.maxDelay, testLimits.Timeout)
		}
	})
}

// Each of 100 clients waits 900 ms for a permit, and repeats a refused request after 10 ms.
func TestRefusalsEndWithTheOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := &gateLoad{gate: NewGate(testLimits)}
		load.offerRequests(t, 6000, time.Millisecond, 100*time.Millisecond)
		overloadEnd := time.Now()
		var lateRefusalCount atomic.Int64
		for range 100 {
			load.requests.Go(func() {
				for time.Since(overloadEnd) < 30*time.Second {
					release, err := load.gate.AcquirePermit(t.Context(), true)
					if err == nil {
						time.Sleep(100 * time.Millisecond)
						release()
						continue
					}
					if time.Since(overloadEnd) > 2*testLimits.Timeout {
						lateRefusalCount.Add(1)
					}
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		load.requests.Wait()
		if count := lateRefusalCount.Load(); count > 0 {
			t.Errorf("%d requests were refused after the backlog, expected 0", count)
		}
	})
}

// measureGoodput offers operations for duration seconds. Each needs all of 12 gates, whose capacity is 100 a second.
func measureGoodput(t *testing.T, offeredPerSecond, duration int) int64 {
	gates := make([]*Gate, 12)
	for index := range gates {
		gates[index] = NewGate(testLimits)
	}
	random := rand.New(rand.NewPCG(1, 0))
	var successCount atomic.Int64
	var operations sync.WaitGroup
	for range offeredPerSecond * duration {
		request := Request{PermitCount: 1, IsRefusable: true, Rank: random.Float64()}
		var calls errgroup.Group
		for _, gate := range gates {
			networkDelay := time.Duration(random.IntN(20)) * time.Millisecond
			serviceTime := time.Duration(50+random.IntN(100)) * time.Millisecond
			calls.Go(func() error {
				time.Sleep(networkDelay)
				release, err := gate.AdmitRequest(t.Context(), request)
				if err == nil {
					time.Sleep(serviceTime)
					release()
				}
				return err
			})
		}
		operations.Go(func() {
			if calls.Wait() == nil {
				successCount.Add(1)
			}
		})
		time.Sleep(time.Second / time.Duration(offeredPerSecond))
	}
	goodput := successCount.Load() / int64(duration)
	operations.Wait()
	t.Logf("%d operations a second succeeded", goodput)
	return goodput
}

func TestOverloadedGatesAdmitTheSameOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if goodput := measureGoodput(t, 250, 30); goodput < 70 {
			t.Errorf("%d operations a second succeeded, expected at least 70", goodput)
		}
	})
}

func TestGatesKeepTheGoodputAtTenTimesTheirCapacity(t *testing.T) {
	if testing.Short() {
		t.Skip("the previous test suffices for the race detector")
	}
	synctest.Test(t, func(t *testing.T) {
		bug := testcheck.KnownBug{Name: "limits-1", ExpectedError: errors.New("gates serve calls that another one refuses")}
		testcheck.ExpectFailure(t, bug, func() error {
			if goodput := measureGoodput(t, 1000, 15); goodput < 80 {
				return fmt.Errorf("%d operations a second succeeded, expected at least 80: %w", goodput, bug.ExpectedError)
			}
			return nil
		})
	})
}

func TestContinuationPrecedesNewOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := &gateLoad{gate: NewGate(testLimits)}
		load.offerRequests(t, 150, 0, 100*time.Millisecond)
		synctest.Wait()
		start := time.Now()
		release, err := load.gate.AcquirePermit(t.Context(), false)
		if err != nil || time.Since(start) > 100*time.Millisecond {
			t.Fatalf("AcquirePermit returned %v after %s, expected nil after one service time", err, time.Since(start))
		}
		release()
		load.requests.Wait()
	})
}

func TestBurstsAndSlowTransfersAreNotRefused(t *testing.T) {
	for name, offer := range map[string]func(*testing.T, *gateLoad){
		"bursts of 15 times the permits": func(t *testing.T, load *gateLoad) {
			for range 3 {
				load.offerRequests(t, 150, 0, 100*time.Millisecond)
				time.Sleep(testLimits.Timeout)
			}
		},
		"slow transfers": func(t *testing.T, load *gateLoad) {
			load.offerRequests(t, 500, 200*time.Millisecond, time.Hour)
			load.offerRequests(t, 500, 20*time.Millisecond, 100*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				load := &gateLoad{gate: NewGate(testLimits)}
				offer(t, load)
				load.requests.Wait()
				if load.refusedCount > 0 || load.gate.permits.GetHeldSize() > 0 {
					t.Errorf("%d requests were refused, expected none and all permits to be free", load.refusedCount)
				}
			})
		})
	}
}

// The capacity is 100 requests a second. 400 are offered, each by another account, and every tenth is a listing.
func TestOverloadByManyAccountsIsRefusedEarlyAndEvenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const warmUpCount, measuredCount, serviceTime = 4000, 20_000, 100 * time.Millisecond
		gate := NewGate(testLimits)
		var requests sync.WaitGroup
		var listingCount, slowRefusalCount, slowCommitCount atomic.Int64
		for index := range warmUpCount + measuredCount {
			request := Request{PermitCount: 1, IsRefusable: index%100 != 1, Rank: 1}
			if index%10 == 0 {
				request.Rank = float64(index%1000) / 1000
			}
			requests.Go(func() {
				arrivedAt := time.Now()
				release, err := gate.AdmitRequest(fairshare.WithAccount(t.Context(), uint64(1+index)), request)
				switch delay := time.Since(arrivedAt); {
				case index < warmUpCount:
				case err != nil && delay > 0:
					slowRefusalCount.Add(1)
				case !request.IsRefusable && delay > serviceTime:
					slowCommitCount.Add(1)
				case err == nil && request.Rank < 1:
					listingCount.Add(1)
				}
				if err == nil {
					time.Sleep(serviceTime)
					release()
				}
			})
			time.Sleep(2500 * time.Microsecond)
		}
		requests.Wait()
		if slowRefusalCount.Load() > measuredCount/20 || slowCommitCount.Load() > 0 || listingCount.Load() < measuredCount/100 {
			t.Errorf("%d refusals and %d commits waited, and %d listings passed; expected at most %d, 0 and at least %d",
				slowRefusalCount.Load(), slowCommitCount.Load(), listingCount.Load(), measuredCount/20, measuredCount/100)
		}
	})
}
