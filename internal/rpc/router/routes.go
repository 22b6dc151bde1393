package router

import (
	"context"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// observeIncarnation requires mutex. It discards the routes if answer starts a new cluster
// incarnation, and removes the claims from an answer of a superseded one.
func (router *Router) observeIncarnation(answer *clusterpb.GetTopologyResponse) error {
	answerIncarnation := ids.Incarnation(answer.GetIncarnation())
	if err := router.incarnations.Observe(answerIncarnation); err != nil {
		answer.Current = false
		answer.Groups = nil
		answer.Members = nil
		return err
	}
	if answerIncarnation == router.routedIncarnation {
		return nil
	}
	router.routedIncarnation = answerIncarnation
	router.members = nil
	for group := range router.leaders {
		router.replaceRoute(&router.leaders[group], nil, 0)
	}
	for _, target := range router.endpoints {
		target.isCurrent = false
		target.groups = nil
	}
	return nil
}

// updateLeaders requires mutex. A claim replaces a route if its term is at least as
// high, or if the routed coordinator is not current: terms start again in a
// restored cluster.
func (router *Router) updateLeaders(source *endpoint, answer *clusterpb.GetTopologyResponse) {
	if len(router.leaders) == 0 && len(answer.GetGroups()) > 1 {
		router.leaders = make([]*route, len(answer.GetGroups()))
	}
	for group, leadership := range answer.GetGroups()[:min(len(answer.GetGroups()), len(router.leaders))] {
		leader := router.endpoints[router.members[leadership.GetLeader()]]
		if leader == nil {
			continue
		}
		previous := router.leaders[group]
		if previous == nil || leadership.GetTerm() >= previous.term || previous.endpoint == source ||
			!previous.endpoint.isCurrent {
			router.replaceRoute(&router.leaders[group], leader, leadership.GetTerm())
		}
	}
}

// updateAnyRoute requires mutex.
func (router *Router) updateAnyRoute() {
	var best *endpoint
	for _, candidate := range router.endpoints {
		if candidate.isCurrent && (best == nil || candidate.isPreferredTo(best)) {
			best = candidate
		}
	}
	router.replaceRoute(&router.anyRoute, best, 0)
}

func (target *endpoint) isPreferredTo(other *endpoint) bool {
	if target.isDemoted != other.isDemoted {
		return other.isDemoted
	}
	return target.rank < other.rank
}

// replaceRoute requires mutex. target may be nil.
func (router *Router) replaceRoute(slot **route, target *endpoint, term uint64) {
	if previous := *slot; previous != nil {
		if previous.endpoint == target {
			previous.term = term
			return
		}
		previous.cancel()
	}
	*slot = nil
	if target != nil {
		ctx, cancel := context.WithCancel(router.ctx)
		*slot = &route{endpoint: target, term: term, ctx: ctx, cancel: cancel}
	}
}
