package router

import (
	"maps"
	"slices"
	"time"
)

// maxMemberListAge is the age at which ListMembers requests a poll. No failed call does
// that if the coordinator that was added or has moved leads no group.
const maxMemberListAge = 2 * time.Second

// ListMembers returns the names of the coordinators as of the last topology poll, in order.
func (router *Router) ListMembers() []string {
	router.mutex.RLock()
	defer router.mutex.RUnlock()
	if len(router.members) == 0 || time.Since(router.lastRefreshTime) > maxMemberListAge {
		router.requestRefresh()
	}
	return slices.Sorted(maps.Keys(router.members))
}

func (router *Router) openListedEndpoints() {
	if router.listAddresses == nil {
		return
	}
	addresses := router.listAddresses()
	router.mutex.Lock()
	defer router.mutex.Unlock()
	router.listedAddresses = addresses
	for _, address := range addresses {
		if err := router.openEndpoint(address); err != nil {
			router.pollError = err
		}
	}
}
