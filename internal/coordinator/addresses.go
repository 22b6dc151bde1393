package coordinator

import (
	"slices"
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
	host      *replication.Host
	localName string

	// refreshMutex admits one refresh. Meanwhile other callers get the previous list.
	refreshMutex sync.Mutex
	current      atomic.Pointer[addressList]
}

type addressList struct {
	addresses []string
	readAt    time.Time
}

func newAddressCache(host *replication.Host) *addressCache {
	cache := &addressCache{host: host, localName: host.GetTopology().Name}
	cache.refreshAddresses()
	return cache
}

// refreshAddresses omits the other members with an unresolved address. That may be a former one, and
// a node that follows a trial restore there never returns.
func (cache *addressCache) refreshAddresses() {
	list := &addressList{readAt: time.Now()}
	unresolvedNames := listUnresolvedMembers(cache.host)
	for _, member := range cache.host.ListMembers() {
		if member.Name == cache.localName || !slices.Contains(unresolvedNames, member.Name) {
			list.addresses = append(list.addresses, member.Address)
		}
	}
	cache.current.Store(list)
}

// listUnresolvedMembers returns the names for which Host.HasUnresolvedAddress holds.
func listUnresolvedMembers(host *replication.Host) (names []string) {
	for _, conflict := range host.ListAddressConflicts() {
		if host.HasUnresolvedAddress(conflict.Name) {
			names = append(names, conflict.Name)
		}
	}
	return names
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
