package coordinator

import (
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/replication"
)

// addressMaxAge is far below the interval between the heartbeats of one node.
const addressMaxAge = 250 * time.Millisecond

// addressCache provides the coordinator addresses of heartbeat replies. Host.GetStatus
// holds the mutex of all Raft groups, so a heartbeat must not call it.
type addressCache struct {
	host *replication.Host

	mutex     sync.Mutex
	addresses []string
	readAt    time.Time
}

// getAddresses returns a slice that the caller must not modify.
func (cache *addressCache) getAddresses() []string {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.readAt) > addressMaxAge {
		cache.addresses, cache.readAt = nil, time.Now()
		for _, member := range cache.host.GetStatus().Members {
			cache.addresses = append(cache.addresses, member.Address)
		}
	}
	return cache.addresses
}
