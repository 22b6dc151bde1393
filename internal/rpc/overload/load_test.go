package overload

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// gateLoad is open-loop traffic on a gate, in virtual time.
type gateLoad struct {
	gate     *Gate
	requests sync.WaitGroup

	mutex                       sync.Mutex
	admittedCount, refusedCount int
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
	load.admittedCount, load.refusedCount, load.maxDelay = 0, 0, 0
}

func TestOverloadIsRefusedQuicklyAtFullThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The capacity is 100 requests a second, and 200 are offered. The first refusal is due
		// after 4 s, and the last request with the long timeout has left the queue after 6 s.
		load := &gateLoad{gate: NewGate(testLimits)}
		load.offerRequests(t, 1300, 5*time.Millisecond, 100*time.Millisecond)
		load.resetCounts()
		load.offerRequests(t, 2000, 5*time.Millisecond, 100*time.Millisecond)
		load.requests.Wait()
		if load.maxDelay > testLimits.OverloadTimeout || load.admittedCount < 990 || load.refusedCount < 950 {
			t.Errorf("%d requests were admitted and %d refused after at most %s, expected 1,000 of each within %s",
				load.admittedCount, load.refusedCount, load.maxDelay, testLimits.OverloadTimeout)
		}
	})
}

func TestBurstsAndSlowTransfersAreNotRefused(t *testing.T) {
	for name, offer := range map[string]func(*testing.T, *gateLoad){
		"bursts of 15 times the permits": func(t *testing.T, load *gateLoad) {
			for range 3 {
				load.offerRequests(t, 150, 0, 100*time.Millisecond)
				time.Sleep(testLimits.BurstTimeout)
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
