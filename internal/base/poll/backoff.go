package poll

import "time"

// DoubleDelay returns the delay of an exponential backoff that follows previous, which is 0 before the first.
// maxDelay takes precedence over minDelay.
func DoubleDelay(previous, minDelay, maxDelay time.Duration) time.Duration {
	return min(max(2*previous, minDelay), maxDelay)
}

// GetBackoffDelay returns minDelay doubled doublingCount times, and at most maxDelay.
func GetBackoffDelay(doublingCount int, minDelay, maxDelay time.Duration) time.Duration {
	if minDelay > maxDelay>>doublingCount {
		return maxDelay
	}
	return minDelay << doublingCount
}
