package bandwidth

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

// simulateLeases requests leases of leaseSize back to back, with a new Allocator every
// termLength, and returns the times of the leases.
func simulateLeases(
	limit, leaseSize int64, termLength, duration time.Duration, random *rand.Rand,
) (times []time.Duration) {
	origin := time.Unix(1_000_000, 0)
	allocator, termEnd := NewAllocator(origin), termLength
	for now := time.Duration(0); now < duration; {
		if now >= termEnd {
			allocator, termEnd = NewAllocator(origin.Add(now)), now+termLength
		}
		delay := allocator.TryLease(leaseSize, limit, 0, origin.Add(now))
		if delay == 0 {
			times = append(times, now)
		}
		roundTrip := time.Duration(1+random.IntN(10)) * time.Millisecond
		now = min(now+delay+roundTrip, max(termEnd, now+roundTrip))
	}
	return times
}

// getPeakCount returns the most leases whose transfers can start in one Window.
func getPeakCount(times []time.Duration) (peak int64) {
	start := 0
	for end := range times {
		for times[end]-times[start] >= Window+LeasePeriod {
			start++
		}
		peak = max(peak, int64(end-start+1))
	}
	return peak
}

func TestLimitHoldsInEveryWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.Int64Range(1000, 1e10).Draw(t, "limit")
		leaseSize := GetLeaseSize(limit)
		termLength := time.Duration(rapid.IntRange(500, 30_000).Draw(t, "termMilliseconds")) * time.Millisecond
		if rapid.Bool().Draw(t, "hasLargePieces") {
			leaseSize, termLength = rapid.Int64Range(leaseSize, 10*limit).Draw(t, "pieceSize"), time.Hour
		}
		times := simulateLeases(
			limit, leaseSize, termLength, time.Minute, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
		)
		if peak := getPeakCount(times) * leaseSize; peak == 0 || peak > 10*limit {
			t.Fatalf("peak is %d bytes in 10 s, expected 1 to %d", peak, 10*limit)
		}
	})
}

func TestLeasesUseMostOfTheLimit(t *testing.T) {
	const limit, seconds = 1_000_000, 600
	// The last piece is larger than a whole window.
	for _, leaseSize := range []int64{GetLeaseSize(limit), limit / 2, 25 * limit} {
		times := simulateLeases(limit, leaseSize, time.Hour, seconds*time.Second, rand.New(rand.NewPCG(1, 2)))
		if fraction := float64(int64(len(times))*leaseSize) / (limit * seconds); fraction < 0.93 || fraction > 1 {
			t.Errorf("leases of %d bytes use %.3f of the limit, expected 0.93 to 1", leaseSize, fraction)
		}
	}
}

// The near worker takes over at the moment at which the distant one starts the transfers of its last leases.
func TestExtendedLeasesCountUntilTheirTransfersLeaveTheWindow(t *testing.T) {
	const limit, extension, switchTime = 1_000_000, 2 * time.Second, 15 * time.Second
	origin := time.Unix(1_000_000, 0)
	allocator := NewAllocator(origin)
	var windowBytes int64
	for now := time.Duration(0); now < switchTime+Window; now += time.Millisecond {
		leaseExtension := time.Duration(0)
		if now < switchTime {
			leaseExtension = extension
		}
		isLeased := allocator.TryLease(GetLeaseSize(limit), limit, leaseExtension, origin.Add(now)) == 0
		if isLeased && now+leaseExtension+LeasePeriod > switchTime {
			windowBytes += GetLeaseSize(limit)
		}
	}
	if windowBytes > 10*limit {
		t.Errorf("%d bytes can start in 10 s, expected at most %d", windowBytes, 10*limit)
	}
}

func isNeverUrgent() bool { return false }

func TestPacerAdmitsATransferFirstOnceItIsUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, transferCount = 1000, 10
		pacer := NewPacer(func() int64 { return limit }, func(context.Context, int64, time.Duration) (time.Time, error) {
			time.Sleep(time.Second)
			return time.Now().Add(LeasePeriod), nil
		})
		var isUrgent [transferCount]atomic.Bool
		admissions := make(chan int, transferCount)
		for index := range transferCount {
			go func() {
				if pacer.WaitForLease(t.Context(), limit, isUrgent[index].Load) == nil {
					admissions <- index
				}
			}()
			synctest.Wait()
		}
		isUrgent[7].Store(true)
		go pacer.Run(t.Context())
		for _, expected := range []int{7, 0, 1, 2, 3, 4, 5, 6, 8, 9} {
			if index := <-admissions; index != expected {
				t.Errorf("transfer %d was admitted, expected %d", index, expected)
			}
		}
	})
}

func TestPacerAdmitsOnlyUnderValidLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, transferSize, transferCount = 100_000, 1000, 20
		var limitSetting, leasedBytes, admittedBytes atomic.Int64
		var isLeaseValid atomic.Bool
		limitSetting.Store(limit)
		pacer := NewPacer(limitSetting.Load, func(_ context.Context, byteCount int64, extension time.Duration) (time.Time, error) {
			if byteCount > GetLeaseSize(limit) {
				t.Errorf("lease has %d bytes, expected at most %d", byteCount, GetLeaseSize(limit))
			}
			if !isLeaseValid.Load() {
				return time.Now().Add(-extension), nil
			}
			leasedBytes.Add(byteCount)
			return time.Now().Add(LeasePeriod), nil
		})
		go pacer.Run(t.Context())
		checkBytes := func(expectedLeased, expectedAdmitted int64) {
			t.Helper()
			time.Sleep(time.Second)
			leased, admitted := leasedBytes.Load(), admittedBytes.Load()
			if leased != expectedLeased || admitted != expectedAdmitted {
				t.Fatalf("%d bytes are leased and %d admitted, expected %d and %d",
					leased, admitted, expectedLeased, expectedAdmitted)
			}
		}
		startTransfer := func(ctx context.Context) {
			go func() {
				if pacer.WaitForLease(ctx, transferSize, isNeverUrgent) == nil {
					admittedBytes.Add(transferSize)
				}
			}()
			synctest.Wait()
		}
		canceled, cancel := context.WithCancel(t.Context())
		startTransfer(canceled)
		cancel()
		for range transferCount {
			startTransfer(t.Context())
		}
		checkBytes(0, 0)
		isLeaseValid.Store(true)
		checkBytes(transferCount*transferSize, transferCount*transferSize)

		isLeaseValid.Store(false)
		startTransfer(t.Context())
		limitSetting.Store(0)
		checkBytes(transferCount*transferSize, (transferCount+1)*transferSize)
	})
}

func TestPacerSpacesTransfersAndStopsAtLeaseExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, transferSize, transferCount = 100_000, 1000, 20
		const transferTime = time.Second * transferSize / limit
		var expiry atomic.Value
		pacer := NewPacer(func() int64 { return limit }, func(_ context.Context, _ int64, extension time.Duration) (time.Time, error) {
			time.Sleep(transferTime)
			expiry.Store(time.Now().Add(2 * transferTime))
			return expiry.Load().(time.Time).Add(-extension), nil
		})
		admissions := make(chan time.Time, transferCount)
		for range transferCount {
			go func() {
				err := pacer.WaitForLease(t.Context(), transferSize, isNeverUrgent)
				if late := time.Since(expiry.Load().(time.Time)); err != nil || late >= 0 {
					t.Errorf("WaitForLease returned %v at %s after the expiry, expected nil before it", err, late)
				}
				admissions <- time.Now()
			}()
		}
		synctest.Wait()
		go pacer.Run(t.Context())
		var previous time.Time
		for range transferCount {
			admittedAt := <-admissions
			if gap := admittedAt.Sub(previous); gap < transferTime/2 {
				t.Errorf("transfers started %s apart, expected at least %s", gap, transferTime/2)
			}
			previous = admittedAt
		}
	})
}

func TestPacerShortensAnExtensionThatIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delay := time.Second
		pacer := NewPacer(func() int64 { return 1000 }, func(_ context.Context, _ int64, extension time.Duration) (time.Time, error) {
			if extension > 100*time.Millisecond {
				return time.Time{}, context.DeadlineExceeded
			}
			expiry := time.Now().Add(LeasePeriod)
			time.Sleep(delay)
			delay = 0
			return expiry, nil
		})
		go pacer.Run(t.Context())
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := pacer.WaitForLease(ctx, 1, isNeverUrgent); err != nil {
			t.Errorf("WaitForLease returned %v after one slow lease, expected nil", err)
		}
	})
}
