package router

import (
	"maps"
	"slices"
)

// ListMembers returns the names of the coordinators as of the last topology poll, in order.
func (router *Router) ListMembers() []string {
	router.mutex.RLock()
	defer router.mutex.RUnlock()
	if len(router.members) == 0 {
		router.requestRefresh()
	}
	return slices.Sorted(maps.Keys(router.members))
}
