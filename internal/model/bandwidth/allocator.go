// Package bandwidth enforces repair.bandwidth_limit with byte leases. The control
// leader's Allocator spaces the leases, and a worker's Pacer starts no transfer
// without one.
//
// The transfers of a lease start within LeasePeriod and its extension. The Allocator counts each lease for a Window
// beyond that, and admits at most Window * limit bytes, so no Window has more.
// The only exception is a single piece that is larger than that.
package bandwidth

import (
	"slices"
	"time"
)

const (
	// Window is the interval over which the limit holds.
	Window = 10 * time.Second
	// LeasePeriod is the time within which the holder of a lease must start its transfers.
	LeasePeriod = 250 * time.Millisecond
	// MaxExtension bounds the time that a lease adds to LeasePeriod for the round trip of its request.
	MaxExtension = Window
	// leaseSpan is the size of a lease, as time at the limit.
	leaseSpan = 50 * time.Millisecond
	// maxCredit is the unused time that later leases may make up. It covers the
	// round trip between a worker's consecutive requests.
	maxCredit = 100 * time.Millisecond
	// utilization is the fraction of the limit that is leased. It is the highest for which
	// utilization * (Window + LeasePeriod + maxCredit) + leaseSpan < Window.
	utilization = 0.96
)

// GetLeaseSize returns the byte count that a lease under limit exceeds only if it is
// for a single piece.
func GetLeaseSize(limit int64) int64 {
	return int64(float64(limit) * leaseSpan.Seconds())
}

// Allocator is a token bucket that may go negative by one lease, which spaces the
// leases evenly, and a sliding window, which keeps a lease for a large piece from
// exceeding the limit. It has no clock and is not safe for concurrent use.
type Allocator struct {
	// balance is in bytes at updatedAt.
	balance   float64
	updatedAt time.Time
	// recent holds the leases under recentLimit that are in the sliding window, in order of expiry.
	recent          []grant
	recentByteCount int64
	recentLimit     int64
}

type grant struct {
	byteCount int64
	// expiry is the time at which the grant leaves the sliding window.
	expiry time.Time
}

// NewAllocator returns the Allocator of a leader whose term began at now. It leases
// nothing until the leases and the negative balance of the previous leader have expired.
func NewAllocator(now time.Time) *Allocator {
	return &Allocator{updatedAt: now.Add(LeasePeriod + leaseSpan + maxCredit)}
}

// TryLease leases byteCount bytes under limit, in bytes per second, and returns 0,
// or leases nothing and returns the time to wait before the next attempt. limit
// must be positive, and extension at most MaxExtension.
func (allocator *Allocator) TryLease(byteCount, limit int64, extension time.Duration, now time.Time) time.Duration {
	if now.Before(allocator.updatedAt) {
		return allocator.updatedAt.Sub(now)
	}
	if limit != allocator.recentLimit {
		// Bytes that were leased under another limit do not count against this one.
		*allocator = Allocator{updatedAt: now, recentLimit: limit}
	}
	rate := utilization * float64(limit)
	allocator.balance = min(allocator.balance+rate*now.Sub(allocator.updatedAt).Seconds(), rate*maxCredit.Seconds())
	allocator.updatedAt = now
	if allocator.balance < 0 {
		return time.Duration(min(-allocator.balance/rate, Window.Seconds())*float64(time.Second)) + time.Microsecond
	}
	for len(allocator.recent) > 0 && !now.Before(allocator.recent[0].expiry) {
		allocator.recentByteCount -= allocator.recent[0].byteCount
		allocator.recent = allocator.recent[1:]
	}
	if len(allocator.recent) > 0 && float64(allocator.recentByteCount+byteCount) > float64(limit)*Window.Seconds() {
		return allocator.recent[0].expiry.Sub(now)
	}
	allocator.balance -= float64(byteCount)
	allocator.recentByteCount += byteCount
	added := grant{byteCount: byteCount, expiry: now.Add(Window + LeasePeriod + extension)}
	index, _ := slices.BinarySearchFunc(allocator.recent, added, func(left, right grant) int {
		return left.expiry.Compare(right.expiry)
	})
	allocator.recent = slices.Insert(allocator.recent, index, added)
	return 0
}
