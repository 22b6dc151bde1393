// Package clustertime defines replicated time.
//
// Each Raft group has its own clock. It starts at the Unix time of the
// cluster's creation, and only the monotonic elapsed time of the group's leader
// advances it, so it stops while the group has no leader and ignores wall clock
// jumps. Times of different groups are not comparable: order expiry, reputation
// and pay use the control group's time; commit deadlines and garbage collection
// use the time of the segment's shard.
package clustertime

import "time"

// Time is a group's replicated time in nanoseconds.
type Time int64

// Add returns t advanced by duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns the duration from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Milliseconds returns t in milliseconds.
func (t Time) Milliseconds() int64 { return int64(t) / int64(time.Millisecond) }

// ToUTC reads t as a Unix time. It lags the wall clock by the total time for which the
// group had no leader, unless a coordinator has converted t with control.State.ToWallTime.
func (t Time) ToUTC() time.Time { return time.Unix(0, int64(t)).UTC() }
