package audit

import (
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// workerSet decides which worker audits which node, so that one worker's broken route
// contains no node that another reaches. It is not safe for concurrent use.
type workerSet struct {
	reporters *servicescore.Tracker
	// leasedAt has the time of the last lease of each running worker, by name.
	leasedAt map[string]clustertime.Time
	// lastTimeouts names, for each node with an unanswered challenge, the worker that
	// last timed out or could not make its attempt.
	lastTimeouts map[ids.NodeAlias]string
	timeouts     map[reputation.ChallengeID]challengeTimeout
	// voidAttempts has the time at which a worker could not make or report its last attempt at a node with an unanswered challenge.
	voidAttempts map[workerAttempt]clustertime.Time
	// lastVoidWorkers names the worker of each node whose last attempt was void.
	lastVoidWorkers map[ids.NodeAlias]string
}

type workerAttempt struct {
	worker string
	alias  ids.NodeAlias
}

type challengeTimeout struct {
	alias       ids.NodeAlias
	firstWorker string
	isConfirmed bool
	reportedAt  clustertime.Time
}

// confirmation says whether a timeout is known not to depend on the worker.
type confirmation int

const (
	unconfirmed confirmation = iota + 1
	newlyConfirmed
	alreadyConfirmed
)

func newWorkerSet(reporters *servicescore.Tracker) *workerSet {
	return &workerSet{
		reporters:    reporters,
		leasedAt:     map[string]clustertime.Time{},
		lastTimeouts: map[ids.NodeAlias]string{},
		timeouts:     map[reputation.ChallengeID]challengeTimeout{},
		voidAttempts: map[workerAttempt]clustertime.Time{},

		lastVoidWorkers: map[ids.NodeAlias]string{},
	}
}

func newWorkerReporter(name string) servicescore.Reporter {
	return servicescore.Reporter{Role: servicescore.RoleWorker, Name: name}
}

func (workers *workerSet) recordLease(policy *reputation.Policy, worker string, now clustertime.Time) {
	workers.leasedAt[worker] = now
	maps.DeleteFunc(workers.leasedAt, func(_ string, leasedAt clustertime.Time) bool {
		return now >= getLeaseExpiry(policy, leasedAt)
	})
}

// hasAlternative reports whether a running worker other than worker has a route to region. If alias is not 0, that
// worker must also have been able to make its last attempt at the node.
func (workers *workerSet) hasAlternative(worker string, region fleet.RegionID, alias ids.NodeAlias) bool {
	for other := range workers.leasedAt {
		hasRoute := other != worker && workers.reporters.HasRoute(newWorkerReporter(other), region)
		if hasRoute && !workers.hasVoidAttempt(other, alias) {
			return true
		}
	}
	return false
}

func (workers *workerSet) hasVoidAttempt(worker string, alias ids.NodeAlias) bool {
	_, found := workers.voidAttempts[workerAttempt{worker, alias}]
	return found
}

// recordOutcome takes each attempt of worker at alias. A repeat whose lease has expired is void.
func (workers *workerSet) recordOutcome(worker string, alias ids.NodeAlias, outcome reputation.Outcome, now clustertime.Time) {
	if outcome == reputation.OutcomeVoid {
		workers.lastVoidWorkers[alias] = worker
	} else {
		delete(workers.lastVoidWorkers, alias)
	}
	if _, hasTimeout := workers.lastTimeouts[alias]; hasTimeout && outcome == reputation.OutcomeVoid {
		workers.voidAttempts[workerAttempt{worker, alias}] = now
		workers.lastTimeouts[alias] = worker
	} else {
		delete(workers.voidAttempts, workerAttempt{worker, alias})
	}
}

// isExcluded reports whether another worker audits region instead of worker.
func (workers *workerSet) isExcluded(worker string, region fleet.RegionID) bool {
	return !workers.reporters.HasRoute(newWorkerReporter(worker), region) && workers.hasAlternative(worker, region, 0)
}

// defersRetries reports whether the next retries of node are left to another worker.
func (workers *workerSet) defersRetries(worker string, node *fleet.Node) bool {
	lastWorker, found := workers.lastTimeouts[node.Alias]
	hasFailed := found && (lastWorker == worker || workers.hasVoidAttempt(worker, node.Alias))
	return hasFailed && workers.hasAlternative(worker, node.Region, node.Alias)
}

// defersDraws reports whether the next new challenge of node is left to another worker. A worker that always leases just
// before the others would otherwise get nearly all challenges, also if it can attempt none.
func (workers *workerSet) defersDraws(worker string, node *fleet.Node) bool {
	lastWorker, found := workers.lastVoidWorkers[node.Alias]
	return found && lastWorker == worker && workers.hasAlternative(worker, node.Region, node.Alias)
}

// recordTimeout records that the online node left the challenge id of worker unanswered. A
// second worker confirms that, and so does the only worker with a route.
func (workers *workerSet) recordTimeout(
	worker string, node *fleet.Node, id reputation.ChallengeID, now clustertime.Time,
) confirmation {
	if workers.isExcluded(worker, node.Region) {
		return unconfirmed
	}
	workers.lastTimeouts[node.Alias] = worker
	timeout, found := workers.timeouts[id]
	if !found {
		timeout = challengeTimeout{alias: node.Alias, firstWorker: worker}
	}
	result := unconfirmed
	switch {
	case timeout.isConfirmed:
		result = alreadyConfirmed
	case timeout.firstWorker != worker || !workers.hasAlternative(worker, node.Region, node.Alias):
		result = newlyConfirmed
		timeout.isConfirmed = true
	}
	timeout.reportedAt = now
	workers.timeouts[id] = timeout
	return result
}

// dropOldTimeouts forgets the challenges that have missed several retries and are closed. A node
// could otherwise keep every timeout unconfirmed by going offline between its retries.
func (workers *workerSet) dropOldTimeouts(
	policy *reputation.Policy, getReputation func(ids.NodeAlias) *reputation.Record, now clustertime.Time,
) {
	retention := 3 * (policy.RetryInterval + getLeaseExpiry(policy, now).Sub(now))
	hasTimeout := map[ids.NodeAlias]bool{}
	for id, timeout := range workers.timeouts {
		isOpen := now.Sub(timeout.reportedAt) <= retention
		if !isOpen {
			_, _, isOpen = findRepeat(policy, getReputation(timeout.alias), id, now)
		}
		if !isOpen {
			delete(workers.timeouts, id)
		} else {
			hasTimeout[timeout.alias] = true
		}
	}
	maps.DeleteFunc(workers.lastTimeouts, func(alias ids.NodeAlias, _ string) bool { return !hasTimeout[alias] })
	// The worker may have recovered, and may be the only one with a route to the node.
	maps.DeleteFunc(workers.voidAttempts, func(attempt workerAttempt, voidAt clustertime.Time) bool {
		return !hasTimeout[attempt.alias] || now.Sub(voidAt) > retention
	})
}

// auditedRegions says for each region whether one worker audits it.
type auditedRegions map[fleet.RegionID]bool

func (regions auditedRegions) isEmpty() bool {
	return !slices.Contains(slices.Collect(maps.Values(regions)), true)
}

// recordLease records that worker runs, and returns the regions that it audits.
func (service *Service) recordLease(
	current *term, policy *reputation.Policy, worker string, now clustertime.Time,
) auditedRegions {
	view, _ := service.config.Control.GetView()
	regions := auditedRegions{}
	for node := range view.Nodes.AllNodes() {
		regions[node.Region] = true
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	current.lastLeaseAt = now
	current.workers.recordLease(policy, worker, now)
	current.workers.dropOldTimeouts(policy, service.config.State.GetReputation, now)
	for region := range regions {
		regions[region] = !current.workers.isExcluded(worker, region)
	}
	return regions
}

// restrictStripes removes the holders outside regions, which stripe audits and reports draw too.
func (service *Service) restrictStripes(stripes []*auditpb.Stripe, regions auditedRegions) (kept []*auditpb.Stripe) {
	view, _ := service.config.Control.GetView()
	for _, stripe := range stripes {
		restricted := stripe.FilterHolders(func(index int) bool {
			node := view.Nodes.GetNode(ids.NodeAlias(stripe.Aliases[index]))
			return node != nil && regions[node.Region]
		})
		if len(restricted.Aliases) > 0 {
			kept = append(kept, restricted)
		}
	}
	return kept
}
