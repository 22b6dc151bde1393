package ranking

import "time"

// LeaseDuration bounds the delay that a frozen or killed worker causes.
const LeaseDuration = 3 * time.Second

// LeaseRenewInterval is far below LeaseDuration, so that the byte counters follow the transfers closely.
const LeaseRenewInterval = 200 * time.Millisecond

// WorkerID identifies the process that holds a lease.
type WorkerID uint64

const (
	// MinTakeoverAge is the lease age from which a faster worker may take over a segment. The lease age is the time
	// since the segment was leased or last gained a piece, scaled by Priority.ScaleLeaseAge.
	MinTakeoverAge = 10 * time.Second
	// MaxCheapRepairBytes is the most that a repair transfers whose duplicate costs less than waiting for a slow worker.
	MaxCheapRepairBytes = 256 << 10
	// normalLeaseAgeDivisor gives a repair that is not urgent a minute.
	normalLeaseAgeDivisor = 6
)

// ScaleLeaseAge returns the lease age that work of priority gains in elapsed. Work that no injured segment waits
// for keeps its lease until the commit deadline.
func (priority Priority) ScaleLeaseAge(elapsed time.Duration) time.Duration {
	switch priority {
	case PriorityUrgent:
		return elapsed
	case PriorityNormal:
		return elapsed / normalLeaseAgeDivisor
	default:
		return 0
	}
}

// GetRankPriority returns the priority with which a worker runs work of rank.
func (policy *Policy) GetRankPriority(rank Rank) Priority {
	switch {
	case rank == RankMove:
		return PriorityNone
	case int(rank) < policy.UrgentThreshold:
		return PriorityUrgent
	case int(rank) < policy.Threshold, rank == RankSalvage:
		return PriorityNormal
	default:
		return PriorityBackground
	}
}

// IsSupersededBy reports whether work that was leased at rank does not do what a segment of currentRank needs. A
// move and a salvage attempt depend on single nodes, which must not delay a repair from any 29.
func (rank Rank) IsSupersededBy(currentRank Rank) bool {
	return rank >= RankRestoringMove && currentRank < rank
}
