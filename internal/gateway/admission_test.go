package gateway

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// admissionLoad is open-loop traffic on a queue with 10 permits, in virtual time.
type admissionLoad struct {
	queue    *admissionQueue
	requests sync.WaitGroup

	mutex                       sync.Mutex
	admittedCount, refusedCount int
	maxDelay                    time.Duration
}

func (load *admissionLoad) offerRequests(t *testing.T, count int, interval, serviceTime time.Duration) {
	for range count {
		load.requests.Go(func() {
			arrivedAt := time.Now()
			release := load.queue.admitRequest(t.Context())
			load.mutex.Lock()
			load.maxDelay = max(load.maxDelay, time.Since(arrivedAt))
			if release == nil {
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

func (load *admissionLoad) resetCounts() {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	load.admittedCount, load.refusedCount, load.maxDelay = 0, 0, 0
}

func TestOverloadIsRefusedQuicklyAtFullThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The capacity is 100 requests a second, and 200 are offered.
		load := &admissionLoad{queue: newAdmissionQueue(10)}
		load.offerRequests(t, 600, 5*time.Millisecond, 100*time.Millisecond)
		load.resetCounts()
		load.offerRequests(t, 2000, 5*time.Millisecond, 100*time.Millisecond)
		load.requests.Wait()
		if load.maxDelay > overloadDelay || load.admittedCount < 990 || load.refusedCount < 950 {
			t.Errorf("%d requests were admitted and %d refused after at most %s, expected 1,000 of each within %s",
				load.admittedCount, load.refusedCount, load.maxDelay, overloadDelay)
		}
	})
}

func TestBurstsAndSlowTransfersAreNotRefused(t *testing.T) {
	for name, offer := range map[string]func(*testing.T, *admissionLoad){
		"bursts of 15 times the permits": func(t *testing.T, load *admissionLoad) {
			for range 3 {
				load.offerRequests(t, 150, 0, 100*time.Millisecond)
				time.Sleep(burstDuration)
			}
		},
		"slow transfers": func(t *testing.T, load *admissionLoad) {
			load.offerRequests(t, 500, 200*time.Millisecond, time.Hour)
			load.offerRequests(t, 500, 20*time.Millisecond, 100*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				load := &admissionLoad{queue: newAdmissionQueue(10)}
				offer(t, load)
				load.requests.Wait()
				if load.refusedCount > 0 || !load.queue.permits.TryAcquire(10) {
					t.Errorf("%d requests were refused, expected none and all permits to be free", load.refusedCount)
				}
			})
		})
	}
}
