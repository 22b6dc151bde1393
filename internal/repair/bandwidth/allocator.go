// Package bandwidth enforces repair.bandwidth_limit with byte leases. The control
// leader's Allocator spaces the leases, and a worker's Pacer starts no transfer
// without one.
//
// The transfers that start in any window of length W were leased in an interval of
// at most W + LeasePeriod, and the Allocator leases at most
// utilization * limit * (interval + maxCredit) bytes plus one lease in an interval.
// For W = 10 s that is 98.9% of W * limit.
package bandwidth

import "time"

const (
	// LeasePeriod is the time within which the holder of a lease must start its transfers.
	LeasePeriod = 250 * time.Millisecond
	// leaseSpan is the size of a lease, as time at the limit.
	leaseSpan = 50 * time.Millisecond
	// maxCredit is the unused time that later leases may make up. It covers the
	// round trip between a worker's consecutive requests.
	maxCredit = 100 * time.Millisecond
	// utilization is the fraction of the limit that is leased.
	utilization = 0.95
	// minLeaseSize is one share, the smallest unit of a transfer.
	minLeaseSize = 4096
)

// GetLeaseSize returns the largest byte count of one lease under limit.
func GetLeaseSize(limit int64) int64 {
	return max(minLeaseSize, int64(float64(limit)*leaseSpan.Seconds()))
}

// Allocator is a token bucket that may go into debt by one lease. It has no clock
// and is not safe for concurrent use.
type Allocator struct {
	// balance is in bytes at updatedAt.
	balance   float64
	updatedAt time.Time
}

// NewAllocator returns the Allocator of a leader whose term began at now. It leases
// nothing until the leases and the debt of the previous leader have expired.
func NewAllocator(now time.Time) *Allocator {
	return &Allocator{updatedAt: now.Add(LeasePeriod + leaseSpan + maxCredit)}
}

// TryLease leases byteCount bytes under limit, in bytes per second, and returns 0,
// or leases nothing and returns the time until it can succeed. limit must be positive.
func (allocator *Allocator) TryLease(byteCount, limit int64, now time.Time) time.Duration {
	if now.Before(allocator.updatedAt) {
		return allocator.updatedAt.Sub(now)
	}
	rate := utilization * float64(limit)
	allocator.balance = min(allocator.balance+rate*now.Sub(allocator.updatedAt).Seconds(), rate*maxCredit.Seconds())
	allocator.updatedAt = now
	if allocator.balance < 0 {
		return time.Duration(-allocator.balance/rate*float64(time.Second)) + time.Microsecond
	}
	allocator.balance -= float64(byteCount)
	return 0
}
