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

// Witness identifies a gateway or a worker by its certificate.
type Witness struct {
	Role Role
	Name string
}

const (
	// faultyFraction is the part of the online nodes, of the fleet or of a region, that
	// must fail a witness before the fault is the witness's. It exceeds one half, so that
	// nodes that refuse reads are still found when they are half of those online.
	faultyFraction = 0.6
	// failureIntervals is the number of intervals for which a node counts as failing a
	// witness. A witness that loses toleratedFraction of its reads everywhere, with one
	// read per node and interval, then exceeds faultyFraction.
	failureIntervals = 10
	// recentIntervals is the number of intervals for which a report shows that the witness
	// runs, and a served read that its route works.
	recentIntervals = 3
	// baselineSampleCount is the memory of the baseline. Route checks supply it in 9 intervals.
	baselineSampleCount = 64
)

// route is what one witness has seen of one region.
type route struct {
	// samples has one bit for each of the last 8 results at nodes that were not failing
	// already, and 1 is a failure. Failing nodes are challenged more often, and would
	// dominate it.
	samples  uint8
	servedAt clustertime.Time
	// isFailing is set if over faultyFraction of the region fails the witness, and isFaulty
	// if it also serves another witness of the role.
	isFailing, isFaulty bool
}

type witnessState struct {
	Witness
	reportedAt, servedAt clustertime.Time
	// failedAt has the nodes with failing reads in the last failureIntervals.
	failedAt map[ids.NodeAlias]clustertime.Time
	// unansweredAt has those of them whose failures may be the witness's fault.
	unansweredAt map[ids.NodeAlias]clustertime.Time
	routes       map[fleet.RegionID]*route
	// failsOnMostNodes is set if over faultyFraction of all online nodes fail the witness, and
	// isConfirmed if they also fail the coordinators' crossChecks.
	failsOnMostNodes, isConfirmed bool
	// baseline is a moving average of the unserved fraction at nodes that were not failing already.
	baseline float64
	// faultyIntervalCount is the number of consecutive intervals with any fault.
	faultyIntervalCount int
	nextRouteCheckAt    clustertime.Time
	congestedUntil      clustertime.Time
}

func (policy *Policy) isRecent(eventTime, now clustertime.Time) bool {
	return eventTime != 0 && now.Sub(eventTime) <= recentIntervals*policy.Interval+policy.ResponseTimeout
}

// isIsolated reports whether the failures at most nodes are the witness's own fault.
func (witness *witnessState) isIsolated() bool {
	return witness.failsOnMostNodes && !witness.isConfirmed
}

func (witness *witnessState) listUnansweredAliases() []ids.NodeAlias {
	return slices.Sorted(maps.Keys(witness.unansweredAt))
}

func (witness *witnessState) getRoute(region fleet.RegionID) *route {
	if witness.routes[region] == nil {
		witness.routes[region] = &route{}
	}
	return witness.routes[region]
}

// isComparable reports whether a failure at a node with facts says something about the witness.
func isComparable(facts fleet.Facts) bool {
	return !facts.IsFinal() && !facts.HasAny(fleet.Offline|fleet.Unserving|fleet.Suspended)
}

func (witness *witnessState) recordReads(policy *Policy, node *fleet.Node, reads Reads, now clustertime.Time) {
	route := witness.getRoute(node.Region)
	if reads.ServedCount > 0 {
		witness.servedAt = now
		route.servedAt = now
	}
	if !isComparable(node.Facts) {
		return
	}
	isUnanswered := reads.isFailing()
	// A refusal proves the route, and a read that any node has served proves the witness's
	// orders, clock and verification.
	if policy.isRecent(witness.servedAt, now) {
		isUnanswered = reads.markAnswered().isFailing()
	}
	if _, wasUnanswered := witness.unansweredAt[node.Alias]; !wasUnanswered {
		route.samples <<= 1
		if isUnanswered {
			route.samples |= 1
		}
	}
	if isUnanswered {
		witness.unansweredAt[node.Alias] = now
	}
	if _, wasFailing := witness.failedAt[node.Alias]; !wasFailing && !route.isFaulty && !witness.isConfirmed {
		witness.baseline += (reads.getUnservedFraction() - witness.baseline) / baselineSampleCount
	}
	if reads.isFailing() {
		witness.failedAt[node.Alias] = now
	}
}

// estimateFailures sets failsOnMostNodes and each route's isFailing. nodeCounts has the number
// of comparable nodes with pieces in each region.
func (witness *witnessState) estimateFailures(
	policy *Policy, nodes *fleet.Table, nodeCounts map[fleet.RegionID]int, now clustertime.Time,
) {
	isObsolete := func(alias ids.NodeAlias, failedAt clustertime.Time) bool {
		node := nodes.GetNode(alias)
		return node == nil || !isComparable(node.Facts) || now.Sub(failedAt) > failureIntervals*policy.Interval
	}
	maps.DeleteFunc(witness.failedAt, isObsolete)
	maps.DeleteFunc(witness.unansweredAt, isObsolete)
	knownCounts := map[fleet.RegionID]int{}
	for alias := range witness.unansweredAt {
		knownCounts[nodes.GetNode(alias).Region]++
	}
	maps.DeleteFunc(witness.routes, func(region fleet.RegionID, _ *route) bool { return nodeCounts[region] == 0 })
	var failingTotal, nodeTotal float64
	for region, nodeCount := range nodeCounts {
		route := witness.getRoute(region)
		sampledFraction := float64(bits.OnesCount8(route.samples)) / 8
		unknownCount := float64(max(0, nodeCount-knownCounts[region]))
		failingCount := float64(knownCounts[region]) + sampledFraction*unknownCount
		route.isFailing = failingCount > faultyFraction*float64(nodeCount)
		failingTotal += failingCount
		nodeTotal += float64(nodeCount)
	}
	witness.failsOnMostNodes = failingTotal > faultyFraction*nodeTotal
}

func (witness *witnessState) hasRouteTo(region fleet.RegionID) bool {
	route := witness.routes[region]
	return !witness.isIsolated() && (route == nil || !route.isFaulty)
}

// canTestify reports whether the witness's reads in region count for or against nodes.
func (witness *witnessState) canTestify(policy *Policy, region fleet.RegionID, now clustertime.Time) bool {
	return witness.hasRouteTo(region) && (witness.isConfirmed || policy.isRecent(witness.servedAt, now))
}

// canEndVerdict reports whether the reads that node serves count although the witness has a fault.
// That fault may have caused the mass failure, and the resulting repair would prolong a congestion.
func (tracker *Tracker) canEndVerdict(policy *Policy, witness *witnessState, node *fleet.Node, now clustertime.Time) bool {
	return tracker.getNode(node).hasCommonCause(node) && policy.isRecent(witness.servedAt, now)
}

func (witness *witnessState) listFaultyRegions() (regions []fleet.RegionID) {
	for region, route := range witness.routes {
		if route.isFaulty {
			regions = append(regions, region)
		}
	}
	slices.Sort(regions)
	return regions
}

// compareWitnesses drops the witnesses that have stopped, and finds the faults of the others.
func (tracker *Tracker) compareWitnesses(
	policy *Policy, nodes *fleet.Table, nodeCounts map[fleet.RegionID]int, now clustertime.Time,
) {
	tracker.witnesses = slices.DeleteFunc(tracker.witnesses, func(witness *witnessState) bool {
		return !policy.isRecent(witness.reportedAt, now)
	})
	for _, witness := range tracker.witnesses {
		witness.estimateFailures(policy, nodes, nodeCounts, now)
	}
	tracker.applyCrossChecks(policy, now)
	isReached := map[roleRegion]bool{}
	for _, witness := range tracker.witnesses {
		for region, route := range witness.routes {
			if !witness.isIsolated() && !route.isFailing && policy.isRecent(route.servedAt, now) {
				isReached[roleRegion{witness.Role, region}] = true
			}
		}
	}
	for _, witness := range tracker.witnesses {
		for region, route := range witness.routes {
			route.isFaulty = route.isFailing && isReached[roleRegion{witness.Role, region}]
		}
		witness.faultyIntervalCount++
		if !witness.isIsolated() && len(witness.listFaultyRegions()) == 0 {
			witness.faultyIntervalCount = 0
		}
	}
}

type roleRegion struct {
	role   Role
	region fleet.RegionID
}

// HasRoute reports whether witness has no known fault that affects region.
func (tracker *Tracker) HasRoute(witness Witness, region fleet.RegionID) bool {
	state := tracker.findWitness(witness)
	return state == nil || state.hasRouteTo(region)
}

// WitnessFault describes a witness whose failed reads are its own fault.
type WitnessFault struct {
	Witness
	// Regions lists those that only other witnesses reach. It is empty if most nodes of
	// the fleet fail the witness.
	Regions  []fleet.RegionID
	Duration time.Duration
}

// ListWitnessFaults returns the faults, by role and name, that have outlasted the time in
// which nodes that stopped are found offline.
func (tracker *Tracker) ListWitnessFaults(policy *Policy) (faults []WitnessFault) {
	for _, witness := range tracker.witnesses {
		if witness.faultyIntervalCount <= recentIntervals {
			continue
		}
		fault := WitnessFault{
			Witness: witness.Witness, Duration: time.Duration(witness.faultyIntervalCount) * policy.Interval,
		}
		if !witness.isIsolated() {
			fault.Regions = witness.listFaultyRegions()
		}
		faults = append(faults, fault)
	}
	slices.SortFunc(faults, func(left, right WitnessFault) int {
		return cmp.Or(cmp.Compare(left.Role, right.Role), cmp.Compare(left.Name, right.Name))
	})
	return faults
}

// IsIsolated reports whether most nodes fail witness by its own fault.
func (tracker *Tracker) IsIsolated(witness Witness) bool {
	state := tracker.findWitness(witness)
	return state != nil && state.isIsolated()
}
