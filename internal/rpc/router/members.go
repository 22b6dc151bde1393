package router

import (
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/proto/clusterpb"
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

// updateMembers requires mutex. Only a current coordinator may replace a known member list.
func (router *Router) updateMembers(answer *clusterpb.GetTopologyResponse) {
	if len(answer.GetMembers()) == 0 || (router.members != nil && !answer.GetCurrent()) {
		return
	}
	members := map[string]string{}
	addresses := slices.Concat(router.seedAddresses, router.listedAddresses)
	for _, member := range answer.GetMembers() {
		address := router.selectAddress(member)
		if err := router.openEndpoint(address); err != nil {
			router.pollError = err
			continue
		}
		members[member.GetName()] = address
		addresses = append(addresses, address)
	}
	router.members = members
	router.hasCurrentMembers = answer.GetCurrent()
	for address, target := range router.endpoints {
		if !slices.Contains(addresses, address) {
			delete(router.endpoints, address)
			_ = target.connection.Close() // Calls in progress are canceled and retried.
		}
	}
}

// selectAddress requires mutex. It keeps the known address of member until a poll fails there. Coordinators
// may have different addresses for one member, and each change cancels the calls in progress.
func (router *Router) selectAddress(member *clusterpb.Member) string {
	known := router.endpoints[router.members[member.GetName()]]
	if known == nil {
		return member.GetAddress()
	}
	if known.answeredName == member.GetName() || !known.wasPolled && router.hasCurrentMembers {
		return known.address
	}
	return member.GetAddress()
}
