package linkshare

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// acquireAll takes permits until one does not come within a millisecond.
func acquireAll(t *testing.T, limiter *Limiter, isUrgent bool, expectedCount int) (permits []*Permit) {
	t.Helper()
	for {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		permit, err := limiter.Acquire(ctx, isUrgent)
		cancel()
		if err != nil {
			break
		}
		permits = append(permits, permit)
	}
	if len(permits) != expectedCount {
		t.Fatalf("acquired %d permits, expected %d", len(permits), expectedCount)
	}
	return permits
}

// completeAll gives permits equal shares of a link that supports supportedCount transfers.
func completeAll(permits []*Permit, supportedCount float64) {
	time.Sleep(time.Second)
	for _, permit := range permits {
		permit.Complete(int(supportedCount*TargetBytesPerSecond)/len(permits), time.Second)
	}
	time.Sleep(time.Millisecond)
}

func TestLimitFollowsTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter Limiter
		completeAll(acquireAll(t, &limiter, false, initialLimit), 100.5)
		// The first completion proves 25 transfers, and each further one adds one.
		completeAll(acquireAll(t, &limiter, false, 25+initialLimit-1), 5.5)
		completeAll(acquireAll(t, &limiter, false, 5), 0.5)
		acquireAll(t, &limiter, false, minLimit)
		acquireAll(t, &limiter, true, minLimit)
	})
}

func TestSlowPeersDoNotLowerTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter Limiter
		slowPermits := acquireAll(t, &limiter, false, initialLimit)
		probe, err := limiter.Acquire(t.Context(), false)
		ctx, cancel := context.WithTimeout(t.Context(), probeInterval-probeDelay)
		defer cancel()
		if _, secondErr := limiter.Acquire(ctx, false); err != nil || secondErr == nil {
			t.Fatalf("two probes returned %v and %v, expected only the first to be admitted", err, secondErr)
		}
		completeAll([]*Permit{probe}, 20.5)
		completeAll(slowPermits, 0.1)
		acquireAll(t, &limiter, false, 20)
	})
}

func TestSlowPeersOnAnIdleLinkReleaseTheirPermits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter Limiter
		permits := acquireAll(t, &limiter, false, initialLimit)
		countActiveAfter := func(totalBytesPerSecond float64) int {
			for _, permit := range permits {
				permit.ReleaseIfLinkIsIdle(totalBytesPerSecond)
			}
			return limiter.activeCount
		}
		countWithoutProof := countActiveAfter(1000)
		time.Sleep(time.Second)
		permits[0].Complete(2*TargetBytesPerSecond, time.Second)
		actual := [3]int{countWithoutProof, countActiveAfter(TargetBytesPerSecond), countActiveAfter(1000)}
		if expected := [3]int{initialLimit, initialLimit - 1, 0}; actual != expected {
			t.Errorf("the numbers of active permits are %v, expected %v", actual, expected)
		}
	})
}

func TestClientsConvergeToEqualShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter Limiter
		firstPermits := acquireAll(t, &limiter, false, initialLimit)
		admittedClients := make(chan uint64, 2*initialLimit)
		for clientID := range uint64(2) {
			for range initialLimit {
				go func() {
					if _, err := limiter.AcquireForClient(t.Context(), clientID, false); err == nil {
						admittedClients <- clientID
					}
				}()
			}
			synctest.Wait()
		}
		if len(admittedClients) != 1 {
			t.Fatalf("%d waiters were admitted beyond the limit, expected 1", len(admittedClients))
		}
		for _, permit := range firstPermits {
			permit.Release()
		}
		synctest.Wait()
		var permitCounts [2]int
		for range len(admittedClients) {
			permitCounts[<-admittedClients]++
		}
		if expected := [2]int{initialLimit / 2, initialLimit / 2}; permitCounts != expected {
			t.Fatalf("the clients hold %v permits, expected %v", permitCounts, expected)
		}
	})
}

func TestLimitBoundsTheNumberOfClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter Limiter
		ctx, cancel := context.WithTimeout(t.Context(), probeDelay/2)
		defer cancel()
		for clientID := range uint64(initialLimit + 1) {
			if _, err := limiter.AcquireForClient(ctx, clientID, false); (err == nil) != (clientID < initialLimit) {
				t.Fatalf("client %d has the error %v, expected %d clients to be admitted", clientID, err, initialLimit)
			}
		}
	})
}
