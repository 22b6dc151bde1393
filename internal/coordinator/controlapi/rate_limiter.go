package controlapi

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// minSweepSize is the number of keys below which a keyedLimiter never sweeps.
const minSweepSize = 1024

// keyedLimiter has one token bucket per key. Full buckets are deleted whenever the
// map has doubled, so its size is proportional to the recently active keys. The zero
// value is ready for use.
type keyedLimiter[Key comparable] struct {
	mutex     sync.Mutex
	limiters  map[Key]*rate.Limiter
	sweepSize int
}

// rateLimit is the refill rate and the capacity of a token bucket.
type rateLimit struct {
	perSecond rate.Limit
	burst     int
}

// takeToken reports whether the bucket of key had a token.
func (keyed *keyedLimiter[Key]) takeToken(key Key, limit rateLimit) bool {
	return keyed.takeTokens(key, limit, 1, 0)
}

// takeTokens reports whether the bucket of key had tokenCount tokens above minBalance, which may be negative.
func (keyed *keyedLimiter[Key]) takeTokens(key Key, limit rateLimit, tokenCount, minBalance int) bool {
	keyed.mutex.Lock()
	defer keyed.mutex.Unlock()
	now := time.Now()
	limiter := keyed.limiters[key]
	if limiter == nil || limiter.Limit() != limit.perSecond {
		if len(keyed.limiters) >= keyed.sweepSize {
			keyed.deleteFullBuckets(now)
		}
		limiter = rate.NewLimiter(limit.perSecond, limit.burst)
		keyed.limiters[key] = limiter
	}
	return limiter.TokensAt(now) >= float64(minBalance+tokenCount) && limiter.ReserveN(now, tokenCount).OK()
}

// hasToken reports whether takeToken would succeed.
func (keyed *keyedLimiter[Key]) hasToken(key Key) bool {
	keyed.mutex.Lock()
	defer keyed.mutex.Unlock()
	limiter := keyed.limiters[key]
	return limiter == nil || limiter.Tokens() >= 1
}

func (keyed *keyedLimiter[Key]) deleteFullBuckets(now time.Time) {
	active := map[Key]*rate.Limiter{}
	for key, limiter := range keyed.limiters {
		if limiter.TokensAt(now) < float64(limiter.Burst()) {
			active[key] = limiter
		}
	}
	keyed.limiters = active
	keyed.sweepSize = max(2*len(active), minSweepSize)
}
