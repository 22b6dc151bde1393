package consensus

import (
	"slices"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// assignmentPlanner chooses voters among the staying members. Members without a zone share the zone "".
type assignmentPlanner struct {
	names []string
	// zones and replicaCounts are keyed by member name.
	zones         map[string]string
	replicaCounts map[string]int
	voterCount    int
	// zoneLimit bounds a group's voters in one zone. It is the largest minority of voterCount,
	// or else the lowest limit with which the members can supply voterCount voters.
	zoneLimit int
}

func newAssignmentPlanner(membership *pb.Membership) *assignmentPlanner {
	planner := &assignmentPlanner{
		names: listStayingMembers(membership), zones: map[string]string{}, replicaCounts: map[string]int{},
	}
	for _, member := range membership.Members {
		planner.zones[member.Name] = member.Zone
	}
	planner.voterCount = min(int(membership.ReplicaCount), len(planner.names))
	planner.zoneLimit = getLargestMinority(planner.voterCount)
	for len(planner.selectVoters(planner.names)) < planner.voterCount {
		planner.zoneLimit++
	}
	return planner
}

// getLargestMinority returns the number of voters that a group of voterCount can lose.
func getLargestMinority(voterCount int) int { return (voterCount - 1) / 2 }

func (planner *assignmentPlanner) countInZone(voters []string, zone string) (voterCount int) {
	for _, voter := range voters {
		if planner.zones[voter] == zone {
			voterCount++
		}
	}
	return voterCount
}

func (planner *assignmentPlanner) mayAddVoter(voters []string, name string) bool {
	return !slices.Contains(voters, name) && planner.countInZone(voters, planner.zones[name]) < planner.zoneLimit
}

// selectVoters returns the first staying members of candidates that voterCount and zoneLimit admit.
func (planner *assignmentPlanner) selectVoters(candidates []string) (voters []string) {
	for _, name := range candidates {
		if len(voters) < planner.voterCount && slices.Contains(planner.names, name) && planner.mayAddVoter(voters, name) {
			voters = append(voters, name)
		}
	}
	return voters
}

func (planner *assignmentPlanner) compareReplicaCounts(left, right string) int {
	return planner.replicaCounts[left] - planner.replicaCounts[right]
}

// findAdditionalVoter returns the member with the fewest replicas that may join voters.
// One exists if voters has fewer than voterCount elements.
func (planner *assignmentPlanner) findAdditionalVoter(voters []string) (chosen string) {
	for _, name := range planner.names {
		if (chosen == "" || planner.compareReplicaCounts(name, chosen) < 0) && planner.mayAddVoter(voters, name) {
			chosen = name
		}
	}
	return chosen
}

func omitVoter(voters []string, index int) []string {
	return slices.Concat(voters[:index], voters[index+1:])
}

// moveReplica replaces one of voters by a member with at least two replicas fewer, if zoneLimit admits one.
func (planner *assignmentPlanner) moveReplica(voters []string) (hasMoved bool) {
	sources := slices.Clone(voters)
	slices.SortStableFunc(sources, func(left, right string) int { return planner.compareReplicaCounts(right, left) })
	for _, source := range sources {
		index := slices.Index(voters, source)
		target := planner.findAdditionalVoter(omitVoter(voters, index))
		if planner.compareReplicaCounts(source, target) >= 2 {
			voters[index] = target
			planner.replicaCounts[source]--
			planner.replicaCounts[target]++
			return true
		}
	}
	return false
}

// rebalanceAssignments gives each group its number of voters within the zone limit, and moves
// replicas until the counts of any two members of a zone differ by at most one.
func rebalanceAssignments(membership *pb.Membership) {
	planner := newAssignmentPlanner(membership)
	for _, assignment := range membership.Assignments {
		assignment.Voters = planner.selectVoters(assignment.Voters)
		for _, name := range assignment.Voters {
			planner.replicaCounts[name]++
		}
	}
	for _, assignment := range membership.Assignments {
		for len(assignment.Voters) < planner.voterCount {
			name := planner.findAdditionalVoter(assignment.Voters)
			assignment.Voters = append(assignment.Voters, name)
			planner.replicaCounts[name]++
		}
	}
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for _, assignment := range slices.Backward(membership.Assignments) {
			if planner.moveReplica(assignment.Voters) {
				hasMoved = true
			}
		}
	}
}
