package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// maxHealthyLag is the number of committed entries that a replica may lack and
// still be promoted or receive the leadership.
const maxHealthyLag = 1024

// intendedRole is what the membership asks of a member in one group.
type intendedRole int

const (
	roleNone intendedRole = iota
	roleLearner
	roleVoter
)

func (g *group) getIntendedRole(name string) intendedRole {
	if slices.Contains(g.node.getAssignedVoters(g.id), name) {
		return roleVoter
	}
	if g.id != ids.ControlGroup {
		return roleNone
	}
	// A leaving or failed member needs the control state for as long as it may lead a shard.
	member := FindMember(g.node.membership, name)
	if member != nil && (!member.IsLeaving && !member.IsFailed || g.node.mayHaveShard(name)) {
		return roleLearner
	}
	return roleNone
}

// mayGetReplica reports whether the member called name has a role, or would have one if it had not failed.
func (g *group) mayGetReplica(name string) bool {
	if member := FindMember(g.node.membership, name); member.GetIsFailed() && !member.IsLeaving {
		return g.id == ids.ControlGroup || slices.Contains(g.node.membership.Assignments[g.id].Voters, name)
	}
	return g.getIntendedRole(name) != roleNone
}

func (n *Node) mayHaveShard(member string) bool {
	return slices.ContainsFunc(n.groups[ids.ControlGroup+1:], func(shard *group) bool {
		configuration := shard.getKnownConfiguration()
		return configuration == nil || hasMember(configuration, member)
	})
}

// isHealthy reports whether replica is working, and lacks so few entries that it can take a new role.
func (g *group) isHealthy(replica *pb.Replica, progress map[uint64]tracker.Progress) bool {
	if replica.Id == g.replicaID {
		return true
	}
	return g.isWorking(replica, g.findLaggingMembers(progress)) &&
		progress[replica.Id].State == tracker.StateReplicate && progress[replica.Id].Match+maxHealthyLag >= g.commitIndex
}

// isLost reports whether the member of replica runs, but can never act as replica again.
func (g *group) isLost(replica *pb.Replica) bool {
	gossip := g.node.getGossip(replica.Member)
	if gossip == nil || g.node.peers[replica.Member].lastGossipTick <= g.leadership.startTick {
		return false // Older gossip may predate the replica.
	}
	if report := gossip.Groups[g.id]; report.ReplicaId == replica.Id {
		return report.LostEntriesTerm == g.term
	}
	return gossip.Incarnation != replica.Incarnation
}

// reconfigure proposes the next step toward the membership. A step adds or removes at most one voter,
// unless it starts or ends a joint configuration.
func (g *group) reconfigure() {
	if g.node.membership == nil || !g.isLogOpen() {
		return
	}
	if l := g.leadership; l.membershipVersion != g.node.membership.Version {
		l.membershipVersion = g.node.membership.Version
		l.indexBeforeMembership = g.log.getLast().index
	}
	next := g.planConfiguration()
	if next == nil {
		return
	}
	encodeStep := encodeConfigurationEntry
	if isJoint(g.applied.Configuration) {
		encodeStep = encodeJointEndEntry
	} else if countVoters(next) != countVoters(g.applied.Configuration) {
		next.AllowsPartialPoll = false
	}
	g.processReady()
	if l := g.leadership; l != nil && g.appendAsLeader(encodeStep(next)) {
		l.reconfigurationIndex = g.log.getLast().index + 1
		voters, learners := listMembers(next)
		g.logger.Info("changing replicas", "voters", voters, "learners", learners)
	}
}

func (g *group) planConfiguration() *pb.Configuration {
	current := g.applied.Configuration
	if isJoint(current) {
		return g.planJointEnd()
	}
	for index, replica := range current.Replicas {
		if !replica.IsVoter && g.getIntendedRole(replica.Member) == roleNone {
			return removeReplica(current, index)
		}
		if g.isLost(replica) {
			next := removeReplica(current, index)
			// Until it has a new replica, an override can continue from its old one, so polls must include it.
			// A failed member that is no intended voter may get none, and leaves as it would with its replica.
			if !FindMember(g.node.membership, replica.Member).GetIsFailed() || g.getIntendedRole(replica.Member) == roleVoter {
				next.AbsentMembers = append(next.AbsentMembers, replica.Member)
			}
			return next
		}
	}
	for _, member := range g.node.membership.Members {
		if g.getIntendedRole(member.Name) == roleNone || hasMember(current, member.Name) {
			continue
		}
		if gossip := g.node.getGossip(member.Name); gossip != nil {
			next := proto.CloneOf(current)
			next.Replicas = append(
				next.Replicas,
				&pb.Replica{Id: next.NextReplicaId, Member: member.Name, Incarnation: gossip.Incarnation},
			)
			next.NextReplicaId++
			updateAbsentMembers(next)
			return next
		}
	}
	if next := g.planVoterChange(); next != nil {
		return next
	}
	return g.planPartialPolls()
}

// planJointEnd lets a leader that is being demoted hand over first, unless it has become an intended voter again.
func (g *group) planJointEnd() *pb.Configuration {
	isBeingDemoted := findReplica(g.applied.Configuration, g.replicaID).Transition == transitionDemotion
	if isBeingDemoted && g.getIntendedRole(g.node.name) != roleVoter {
		return nil
	}
	return completeTransitions(g.applied.Configuration)
}

// planVoterChange never makes the group depend on one zone on the way between two sets of voters that do not.
// Where the change of a single voter would, it changes two through a joint configuration.
func (g *group) planVoterChange() *pb.Configuration {
	n := g.node
	current := g.applied.Configuration
	next := g.planSingleVoterChange(current)
	if next == nil || g.applied.FeatureVersion < feature.Version4 {
		return next
	}
	if !n.dependsOnOneZone(next) || n.dependsOnOneZone(current) || n.dependsOnOneZone(g.buildIntendedConfiguration()) {
		return next
	}
	next = g.planSingleVoterChange(next)
	if next == nil || n.dependsOnOneZone(next) {
		return nil
	}
	joint := joinConfigurations(current, next)
	if !g.hasHealthyQuorum(joint, g.getProgress()) {
		return nil
	}
	return joint
}

// buildIntendedConfiguration has only the members of the intended voters.
func (g *group) buildIntendedConfiguration() *pb.Configuration {
	intended := &pb.Configuration{}
	for _, member := range g.node.getAssignedVoters(g.id) {
		intended.Replicas = append(intended.Replicas, &pb.Replica{Member: member, IsVoter: true})
	}
	return intended
}

// planSingleVoterChange alternates between promotions and demotions. The leader does not demote itself;
// balanceLeaders moves the leadership instead.
func (g *group) planSingleVoterChange(configuration *pb.Configuration) *pb.Configuration {
	var promotions, demotions []*pb.Replica
	for _, replica := range configuration.Replicas {
		isIntended := g.getIntendedRole(replica.Member) == roleVoter
		if isIntended && !replica.IsVoter {
			promotions = append(promotions, replica)
		} else if !isIntended && replica.IsVoter {
			demotions = append(demotions, replica)
		}
	}
	if countVoters(configuration) <= len(g.node.getAssignedVoters(g.id)) {
		demotions = nil
	}
	if len(promotions)+len(demotions) == 0 {
		return nil
	}
	progress := g.getProgress()
	promotions = slices.DeleteFunc(promotions, func(replica *pb.Replica) bool {
		return !g.isHealthy(replica, progress) || g.replacesReturnedVoter(replica.Member)
	})
	g.sortVoterChanges(configuration, promotions, demotions, progress)
	if leaderIndex := slices.Index(demotions, findReplica(configuration, g.replicaID)); leaderIndex >= 0 {
		demotions = demotions[:leaderIndex]
	}
	for _, replica := range slices.Concat(demotions, promotions) {
		changed := proto.CloneOf(configuration)
		findReplica(changed, replica.Id).IsVoter = !replica.IsVoter
		if g.hasHealthyQuorum(changed, progress) {
			return changed
		}
	}
	return nil
}

// replacesReturnedVoter reports whether member is the substitute of a voter that has returned before its demotion.
// It does not use the voter's progress, which one rejected append resets.
func (g *group) replacesReturnedVoter(member string) bool {
	failedMember := g.findSubstitution(member).GetFailedMember()
	return slices.ContainsFunc(g.applied.Configuration.Replicas, func(replica *pb.Replica) bool {
		return replica.Member == failedMember && replica.IsVoter && g.isActive(replica) && g.node.isOperating(failedMember)
	})
}

// sortVoterChanges puts first the promotion in the zone with the fewest voters, and the demotion
// in the zone with the most. Among equal demotions, that of an unhealthy replica is first, and the leader's last.
func (g *group) sortVoterChanges(
	configuration *pb.Configuration, promotions, demotions []*pb.Replica, progress map[uint64]tracker.Progress,
) {
	countZoneVoters := func(replica *pb.Replica) int {
		return g.node.countZoneVoters(configuration, replica.Member)
	}
	getHealthRank := func(replica *pb.Replica) int {
		switch {
		case replica.Id == g.replicaID:
			return 2
		case g.isHealthy(replica, progress):
			return 1
		default:
			return 0
		}
	}
	slices.SortStableFunc(promotions, func(left, right *pb.Replica) int {
		return countZoneVoters(left) - countZoneVoters(right)
	})
	slices.SortStableFunc(demotions, func(left, right *pb.Replica) int {
		return cmp.Or(countZoneVoters(right)-countZoneVoters(left), getHealthRank(left)-getHealthRank(right))
	})
}

// hasHealthyQuorum counts only the voters that have worked since the last change of the membership. So none
// that failed before an operator's command counts, however recently.
func (g *group) hasHealthyQuorum(configuration *pb.Configuration, progress map[uint64]tracker.Progress) bool {
	return hasQuorum(configuration, func(voter *pb.Replica) bool {
		return g.isHealthy(voter, progress) && progress[voter.Id].Match > g.leadership.indexBeforeMembership
	})
}

func removeReplica(configuration *pb.Configuration, index int) *pb.Configuration {
	next := proto.CloneOf(configuration)
	next.Replicas = slices.Delete(next.Replicas, index, index+1)
	return next
}

func listMembers(configuration *pb.Configuration) (voters, learners []string) {
	for _, replica := range configuration.GetReplicas() {
		if replica.IsVoter {
			voters = append(voters, replica.Member)
		} else {
			learners = append(learners, replica.Member)
		}
	}
	return voters, learners
}
