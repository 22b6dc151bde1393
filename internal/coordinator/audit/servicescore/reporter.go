package servicescore

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// Role is the kind of process that reads pieces. A node must serve both.
type Role uint8

// The roles.
const (
	RoleWorker Role = iota
	RoleGateway
	roleCount
)

func (role Role) String() string { return [roleCount]string{"worker", "gateway"}[role] }

// Reporter identifies a gateway or a worker by its certificate.
type Reporter struct {
	Role Role
	Name string
}

const (
	// faultyFraction is the part of the online nodes, of the fleet or of a region, that
	// must fail a reporter before the fault is the reporter's. It exceeds one half, so that
	// nodes that refuse reads are still found when they are half of those online.
	faultyFraction = 0.6
	// failureIntervals is the number of intervals for which a node counts as failing a
	// reporter. A reporter that loses toleratedFraction of its reads everywhere, with one
	// read per node and interval, then exceeds faultyFraction.
	failureIntervals = 10
	// recentIntervals is the number of intervals for which a report shows that the reporter
	// runs, and a served read that its route works.
	recentIntervals = 3
	// baselineSampleCount is the memory of the baseline. Route checks supply it in 9 intervals.
	baselineSampleCount = 64
)

// route is what one reporter has seen of one region.
type route struct {
	// samples has one bit for each of the last 8 results at nodes that were not failing
	// already, and 1 is a failure. Failing nodes are challenged more often, and would
	// dominate it.
	samples  uint8
	servedAt clustertime.Time
	// isFailing is set if over faultyFraction of the region fails the reporter, and isFaulty
	// if it also serves another reporter of the role.
	isFailing, isFaulty bool
	// hasUnansweredRead and hasServedRead describe the open interval.
	hasUnansweredRead, hasServedRead bool
	// contrastCount counts the intervals since isFaulty was set in which the region left a read of the reporter unanswered
	// and served another reporter. isFaulty alone also follows an outage of the region that only this reporter has noticed.
	contrastCount int
}

type reporterState struct {
	Reporter
	reportedAt, servedAt clustertime.Time
	// failedAt has the nodes with failing reads in the last failureIntervals.
	failedAt map[ids.NodeAlias]clustertime.Time
	// unansweredAt has those of them whose failures may be the reporter's fault.
	unansweredAt map[ids.NodeAlias]clustertime.Time
	routes       map[fleet.RegionID]*route
	// failsOnMostNodes is set if over faultyFraction of all online nodes fail the reporter, and
	// isConfirmed if they also fail the coordinators' crossChecks.
	failsOnMostNodes, isConfirmed bool
	// baseline is a moving average of the unserved fraction at nodes that were not failing already.
	baseline float64
	// faultyIntervalCount is the number of consecutive intervals with any fault.
	faultyIntervalCount int
	nextRouteCheckAt    clustertime.Time
	congestedUntil      clustertime.Time
	// spareAlias is the node of the last spare challenge, or 0.
	spareAlias ids.NodeAlias
}

func (policy *Policy) isRecent(eventTime, now clustertime.Time) bool {
	return eventTime != 0 && now.Sub(eventTime) <= recentIntervals*policy.Interval+policy.ResponseTimeout
}

// isIsolated reports whether the failures at most nodes are the reporter's own fault.
func (reporter *reporterState) isIsolated() bool {
	return reporter.failsOnMostNodes && !reporter.isConfirmed
}

func (reporter *reporterState) listUnansweredAliases() []ids.NodeAlias {
	return slices.Sorted(maps.Keys(reporter.unansweredAt))
}

func (reporter *reporterState) getRoute(region fleet.RegionID) *route {
	if reporter.routes[region] == nil {
		reporter.routes[region] = &route{}
	}
	return reporter.routes[region]
}

// isComparable reports whether a failure at a node with facts says something about the reporter.
func isComparable(facts fleet.Facts) bool {
	return !facts.IsFinal() && !facts.HasAny(fleet.Offline|fleet.Unserving|fleet.Suspended)
}

func (reporter *reporterState) recordReads(policy *Policy, node *fleet.Node, reads Reads, now clustertime.Time) {
	route := reporter.getRoute(node.Region)
	if reads.ServedCount > 0 {
		reporter.servedAt = now
		route.servedAt = now
		route.hasServedRead = true
	}
	if !isComparable(node.Facts) {
		return
	}
	isUnanswered := reads.isFailing()
	// A refusal proves the route, and a read that any node has served proves the reporter's
	// orders, clock and verification.
	if policy.isRecent(reporter.servedAt, now) {
		isUnanswered = reads.markAnswered().isFailing()
	}
	if _, wasUnanswered := reporter.unansweredAt[node.Alias]; !wasUnanswered {
		route.samples <<= 1
		if isUnanswered {
			route.samples |= 1
		}
	}
	if isUnanswered {
		reporter.unansweredAt[node.Alias] = now
		route.hasUnansweredRead = true
	}
	if _, wasFailing := reporter.failedAt[node.Alias]; !wasFailing && !route.isFaulty && !reporter.isConfirmed {
		reporter.baseline += (reads.getUnservedFraction() - reporter.baseline) / baselineSampleCount
	}
	if reads.isFailing() {
		reporter.failedAt[node.Alias] = now
	}
}

// estimateFailures sets failsOnMostNodes and each route's isFailing. nodeCounts has the number
// of comparable nodes with pieces in each region.
func (reporter *reporterState) estimateFailures(
	policy *Policy, nodes *fleet.Table, nodeCounts map[fleet.RegionID]int, now clustertime.Time,
) {
	isObsolete := func(alias ids.NodeAlias, failedAt clustertime.Time) bool {
		node := nodes.GetNode(alias)
		return node == nil || !isComparable(node.Facts) || now.Sub(failedAt) > failureIntervals*policy.Interval
	}
	maps.DeleteFunc(reporter.failedAt, isObsolete)
	maps.DeleteFunc(reporter.unansweredAt, isObsolete)
	knownCounts := map[fleet.RegionID]int{}
	for alias := range reporter.unansweredAt {
		knownCounts[nodes.GetNode(alias).Region]++
	}
	maps.DeleteFunc(reporter.routes, func(region fleet.RegionID, _ *route) bool { return nodeCounts[region] == 0 })
	var failingTotal, nodeTotal float64
	for region, nodeCount := range nodeCounts {
		route := reporter.getRoute(region)
		sampledFraction := float64(bits.OnesCount8(route.samples)) / 8
		unknownCount := float64(max(0, nodeCount-knownCounts[region]))
		failingCount := float64(knownCounts[region]) + sampledFraction*unknownCount
		route.isFailing = failingCount > faultyFraction*float64(nodeCount)
		failingTotal += failingCount
		nodeTotal += float64(nodeCount)
	}
	reporter.failsOnMostNodes = failingTotal > faultyFraction*nodeTotal
}

func (reporter *reporterState) hasRouteTo(region fleet.RegionID) bool {
	route := reporter.routes[region]
	return !reporter.isIsolated() && (route == nil || !route.isFaulty)
}

// areReportsValid reports whether the reporter's reads in region count for or against nodes.
func (reporter *reporterState) areReportsValid(policy *Policy, region fleet.RegionID, now clustertime.Time) bool {
	return reporter.hasRouteTo(region) && (reporter.isConfirmed || policy.isRecent(reporter.servedAt, now))
}

// canEndVerdict reports whether the reads that node serves count although the reporter has a fault.
// That fault may have caused the mass failure, and the resulting repair would prolong a congestion.
func (tracker *Tracker) canEndVerdict(policy *Policy, reporter *reporterState, node *fleet.Node, now clustertime.Time) bool {
	return tracker.getNode(node).hasCommonCause(node) && policy.isRecent(reporter.servedAt, now)
}

func (reporter *reporterState) listFaultyRegions() (regions []fleet.RegionID) {
	for region, route := range reporter.routes {
		if route.isFaulty {
			regions = append(regions, region)
		}
	}
	slices.Sort(regions)
	return regions
}

// compareReporters drops the reporters that have stopped, and finds the faults of the others.
func (tracker *Tracker) compareReporters(
	policy *Policy, nodes *fleet.Table, nodeCounts map[fleet.RegionID]int, now clustertime.Time,
) {
	tracker.reporters = slices.DeleteFunc(tracker.reporters, func(reporter *reporterState) bool {
		return !policy.isRecent(reporter.reportedAt, now)
	})
	for _, reporter := range tracker.reporters {
		reporter.estimateFailures(policy, nodes, nodeCounts, now)
	}
	tracker.applyCrossChecks(policy, now)
	isReached := map[roleRegion]bool{}
	isServedInInterval := map[roleRegion]bool{}
	for _, reporter := range tracker.reporters {
		for region, route := range reporter.routes {
			if !reporter.isIsolated() && !route.isFailing && policy.isRecent(route.servedAt, now) {
				key := roleRegion{reporter.Role, region}
				isReached[key] = true
				isServedInInterval[key] = isServedInInterval[key] || route.hasServedRead
			}
		}
	}
	for _, reporter := range tracker.reporters {
		for region, route := range reporter.routes {
			route.isFaulty = route.isFailing && isReached[roleRegion{reporter.Role, region}]
			route.closeInterval(isServedInInterval[roleRegion{reporter.Role, region}])
		}
		reporter.faultyIntervalCount++
		if !reporter.isIsolated() && len(reporter.listFaultyRegions()) == 0 {
			reporter.faultyIntervalCount = 0
		}
	}
}

func (route *route) closeInterval(hasServedPeer bool) {
	if !route.isFaulty {
		route.contrastCount = 0
	} else if route.hasUnansweredRead && hasServedPeer {
		route.contrastCount++
	}
	route.hasUnansweredRead = false
	route.hasServedRead = false
}

type roleRegion struct {
	role   Role
	region fleet.RegionID
}

// HasRoute reports whether reporter has no known fault that affects region.
func (tracker *Tracker) HasRoute(reporter Reporter, region fleet.RegionID) bool {
	state := tracker.findReporter(reporter)
	return state == nil || state.hasRouteTo(region)
}

// ReporterFault describes a reporter whose failed reads are its own fault.
type ReporterFault struct {
	Reporter
	// Regions lists those that only other reporters reach. It is empty if most nodes of
	// the fleet fail the reporter.
	Regions  []fleet.RegionID
	Duration time.Duration
}

// ListReporterFaults returns the faults, by role and name, that have outlasted the time in
// which nodes that stopped are found offline.
func (tracker *Tracker) ListReporterFaults(policy *Policy) (faults []ReporterFault) {
	for _, reporter := range tracker.reporters {
		if reporter.faultyIntervalCount <= recentIntervals {
			continue
		}
		fault := ReporterFault{
			Reporter: reporter.Reporter, Duration: time.Duration(reporter.faultyIntervalCount) * policy.Interval,
		}
		if !reporter.isIsolated() {
			fault.Regions = slices.DeleteFunc(reporter.listFaultyRegions(), func(region fleet.RegionID) bool {
				return reporter.routes[region].contrastCount <= recentIntervals
			})
		}
		if reporter.isIsolated() || len(fault.Regions) > 0 {
			faults = append(faults, fault)
		}
	}
	slices.SortFunc(faults, func(left, right ReporterFault) int {
		return cmp.Or(cmp.Compare(left.Role, right.Role), cmp.Compare(left.Name, right.Name))
	})
	return faults
}

// IsIsolated reports whether most nodes fail reporter by its own fault.
func (tracker *Tracker) IsIsolated(reporter Reporter) bool {
	state := tracker.findReporter(reporter)
	return state != nil && state.isIsolated()
}
