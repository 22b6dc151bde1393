package coordinator

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/replication"
)

// addressMaxAge is far below the interval between the heartbeats of one node.
const addressMaxAge = 250 * time.Millisecond

// addressCache provides the coordinator addresses of heartbeat replies. Host.ListMembers
// holds the mutex of all Raft groups, so a heartbeat must not call it.
type addressCache struct {
	host *replication.Host

	// refreshMutex admits one refresh. Meanwhile other callers get the previous list.
	refreshMutex sync.Mutex
	current      atomic.Pointer[addressList]
}

type addressList struct {
	addresses []string
	readAt    time.Time
}

func newAddressCache(host *replication.Host) *addressCache {
	cache := &addressCache{host: host}
	cache.refreshAddresses()
	return cache
}

func (cache *addressCache) refreshAddresses() {
	cache.current.Store(&addressList{readAt: time.Now(), addresses: listMemberAddresses(cache.host)})
}

func listMemberAddresses(host *replication.Host) (addresses []string) {
	for _, member := range host.ListMembers() {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// getAddresses returns a slice that the caller must not modify.
func (cache *addressCache) getAddresses() []string {
	if time.Since(cache.current.Load().readAt) > addressMaxAge && cache.refreshMutex.TryLock() {
		defer cache.refreshMutex.Unlock()
		cache.refreshAddresses()
	}
	return cache.current.Load().addresses
}
