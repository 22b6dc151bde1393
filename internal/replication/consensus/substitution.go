package consensus

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// minSurvivingZoneCount is the lowest number of zones over which a group can have a minority in each.
const minSurvivingZoneCount = 3

// SetLowOnSpace states whether the node's disk lacks the space for further replicas.
func (n *Node) SetLowOnSpace(isLowOnSpace bool) { n.isLowOnSpace = isLowOnSpace }

func (g *group) hasVoter(member string) bool {
	voters, _ := listMembers(g.getKnownConfiguration())
	return slices.Contains(voters, member)
}

// fitsOnMember reports whether member has the group's data or the space for it.
func (g *group) fitsOnMember(member string) bool {
	isLowOnSpace := g.node.isLowOnSpace
	if member != g.node.name {
		isLowOnSpace = g.node.getGossip(member).GetIsLowOnSpace()
	}
	return !isLowOnSpace || g.hasVoter(member)
}

// listIntendedVoters returns the voters of assignment, with each substitute in the position of its failed member.
func listIntendedVoters(assignment *pb.Assignment) []string {
	voters := slices.Clone(assignment.Voters)
	for _, substitution := range assignment.Substitutions {
		voters[slices.Index(voters, substitution.FailedMember)] = substitution.Substitute
	}
	return voters
}

func (g *group) listSubstitutions() []*pb.Substitution {
	if g.node.membership == nil {
		return nil
	}
	return g.node.membership.Assignments[g.id].Substitutions
}

// findSubstitution returns the substitution in which member is the substitute, or nil.
func (g *group) findSubstitution(member string) *pb.Substitution {
	for _, substitution := range g.listSubstitutions() {
		if substitution.Substitute == member {
			return substitution
		}
	}
	return nil
}

// replaceFailedMembers lets the control leader record the failed members and their substitutes.
func (n *Node) replaceFailedMembers() {
	control := n.groups[ids.ControlGroup]
	if !control.isServing() || control.applied.FeatureVersion < feature.Version4 || n.isReplacementPending {
		return
	}
	applied := control.applied.Membership
	planned := proto.CloneOf(applied)
	n.updateFailedMembers(planned)
	n.assignSubstitutes(planned)
	if proto.Equal(planned, applied) {
		return
	}
	planned.Version++
	n.logger.Warn("changing the substitutes of failed coordinators", "failed_members", listFailedMembers(planned))
	n.isReplacementPending = true
	control.propose(encodeEntry(kindMembership, marshalMessage(planned)), func(any, error) {
		n.isReplacementPending = false
	})
}

// keepSubstitutesOfLeavingMembers makes those substitutions permanent, which avoids a second copy.
func keepSubstitutesOfLeavingMembers(membership *pb.Membership) {
	for _, assignment := range membership.Assignments {
		for _, substitution := range assignment.Substitutions {
			index := slices.Index(assignment.Voters, substitution.FailedMember)
			if index >= 0 && FindMember(membership, substitution.FailedMember).GetIsLeaving() {
				assignment.Voters[index] = substitution.Substitute
			}
		}
	}
}

// substitutePlanner chooses the substitutions of a membership. It changes no Assignment.Voters,
// so the recovery of the failed members restores the earlier placement.
type substitutePlanner struct {
	*assignmentPlanner
	node          *Node
	failedMembers []string
	// candidates are the staying members that have not failed.
	candidates []string
	// ignoresZoneLimit holds if the candidates are in too few zones to survive the loss of another.
	ignoresZoneLimit bool
}

func (n *Node) assignSubstitutes(membership *pb.Membership) {
	planner := substitutePlanner{
		assignmentPlanner: newAssignmentPlanner(membership), node: n, failedMembers: listFailedMembers(membership),
	}
	planner.candidates = slices.DeleteFunc(slices.Clone(planner.names), planner.isFailed)
	candidateZones := map[string]bool{}
	for _, name := range planner.candidates {
		candidateZones[planner.zones[name]] = true
	}
	planner.ignoresZoneLimit = len(candidateZones) < minSurvivingZoneCount
	for id, assignment := range membership.Assignments {
		planner.dropInvalidSubstitutions(n.groups[id], assignment)
		for _, name := range listIntendedVoters(assignment) {
			planner.replicaCounts[name]++
		}
	}
	for id, assignment := range membership.Assignments {
		planner.addSubstitutions(n.groups[id], assignment)
	}
}

func (planner substitutePlanner) isFailed(name string) bool {
	return slices.Contains(planner.failedMembers, name)
}

// maySubstitute reports whether name may replace the failed member voters[index]. A substitute beyond
// zoneLimit would let one zone acknowledge writes alone, which is worse than a missing voter.
func (planner substitutePlanner) maySubstitute(voters []string, index int, name string) bool {
	if planner.ignoresZoneLimit {
		return !slices.Contains(voters, name)
	}
	return planner.mayAddVoter(omitVoter(voters, index), name)
}

func (planner substitutePlanner) dropInvalidSubstitutions(group *group, assignment *pb.Assignment) {
	voters := slices.Clone(assignment.Voters)
	var kept []*pb.Substitution
	for _, substitution := range assignment.Substitutions {
		name := substitution.Substitute
		index := slices.Index(voters, substitution.FailedMember)
		isNeeded := index >= 0 && planner.isFailed(substitution.FailedMember)
		hasSpace := group.fitsOnMember(name)
		if isNeeded && hasSpace && slices.Contains(planner.candidates, name) && planner.maySubstitute(voters, index, name) {
			voters[index] = name
			kept = append(kept, substitution)
		}
	}
	assignment.Substitutions = kept
}

func (planner substitutePlanner) addSubstitutions(group *group, assignment *pb.Assignment) {
	voters := listIntendedVoters(assignment)
	for index, voter := range voters {
		if !planner.isFailed(voter) {
			continue
		}
		if name, found := planner.findSubstitute(group, voters, index); found {
			assignment.Substitutions = append(assignment.Substitutions, &pb.Substitution{FailedMember: voter, Substitute: name})
			voters[index] = name
			planner.replicaCounts[name]++
		}
	}
}

// findSubstitute prefers a member that needs no copy, then the zone with the fewest voters,
// and then the member with the fewest replicas.
func (planner substitutePlanner) findSubstitute(group *group, voters []string, index int) (name string, found bool) {
	node := planner.node
	eligible := slices.DeleteFunc(slices.Clone(planner.candidates), func(name string) bool {
		return !node.isOperating(name) || !group.fitsOnMember(name) || !planner.maySubstitute(voters, index, name)
	})
	if len(eligible) == 0 {
		return "", false
	}
	for _, name := range eligible {
		if group.hasVoter(name) {
			return name, true
		}
	}
	otherVoters := omitVoter(voters, index)
	return slices.MinFunc(eligible, func(left, right string) int {
		return cmp.Or(
			planner.countInZone(otherVoters, planner.zones[left])-planner.countInZone(otherVoters, planner.zones[right]),
			planner.compareReplicaCounts(left, right),
		)
	}), true
}
