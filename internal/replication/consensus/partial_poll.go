package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// A bare majority cannot admit a restarted voter: the others are no quorum for a Grant, and the restarted one may
// have forgotten a quorum with the unreachable voters. Demoting one of those excludes that quorum. Half of the
// remaining voters then intersect every quorum, so their replies to a poll suffice.
const (
	// demotionTicks is the disconnection or hang of its disk after which a voter of a group with a bare majority is demoted.
	demotionTicks = 100
	// minDemotionVoterCount excludes groups of three, in which the loss of one more disk would need an override.
	minDemotionVoterCount = 5
)

// planPartialPolls returns the configuration that a group with unreachable members needs for partial polls, or nil.
func (g *group) planPartialPolls() *pb.Configuration {
	current := g.applied.Configuration
	intendedVoters := g.node.getAssignedVoters(g.id)
	voterCount := countVoters(current)
	switch {
	case current.AllowsPartialPoll || g.applied.FeatureVersion < feature.Version5:
		return nil
	case len(intendedVoters) < minDemotionVoterCount || voterCount < minDemotionVoterCount-1:
		return nil
	case voterCount%2 != 0:
		return g.planUnreachableDemotion()
	case slices.ContainsFunc(intendedVoters, g.node.isLongDown):
		// A quorum that stores this entry knows that the last change of voters is committed, as after a joint one.
		next := proto.CloneOf(current)
		next.AllowsPartialPoll = true
		return next
	default:
		return nil
	}
}

func (n *Node) isLongDown(member string) bool {
	return n.failures.histories[member].downTicks >= demotionTicks
}

// planUnreachableDemotion leaves the size of a quorum unchanged. The configuration is joint, because a voter that
// has not applied a single step could still be elected by a quorum of the previous voters.
func (g *group) planUnreachableDemotion() *pb.Configuration {
	current := g.applied.Configuration
	var unreachableIDs []uint64
	for _, replica := range current.Replicas {
		if replica.IsVoter && g.node.isLongDown(replica.Member) {
			unreachableIDs = append(unreachableIDs, replica.Id)
		}
	}
	if len(unreachableIDs) != countVoters(current)/2 {
		return nil
	}
	next := proto.CloneOf(current)
	findReplica(next, unreachableIDs[0]).IsVoter = false
	next.AllowsPartialPoll = true
	if !g.hasHealthyQuorum(next, g.getProgress()) {
		return nil
	}
	return joinConfigurations(current, next)
}

// isBlockingPartialPoll reports whether the leader has no quorum for the Grant that a restarted voter awaits.
// Raft would keep it, because a voter whose disk hangs still answers heartbeats.
func (g *group) isBlockingPartialPoll() bool {
	configuration := g.applied.Configuration
	awaitsGrant := func(replica *pb.Replica) bool {
		record := g.leadership.restarts[replica.Id]
		return replica.IsVoter && record != nil && record.grantIndex == 0
	}
	mayAcknowledge := func(voter *pb.Replica) bool { return !awaitsGrant(voter) && !g.node.isLongDown(voter.Member) }
	return configuration.AllowsPartialPoll && slices.ContainsFunc(configuration.Replicas, awaitsGrant) &&
		!hasQuorum(configuration, mayAcknowledge)
}

// isAuthoritative is the value of PollReply.IsAuthoritative.
func (g *group) isAuthoritative() bool {
	return g.raft != nil && g.recovery == nil && g.leaderID == raft.None &&
		len(g.listConfigurations(g.commitIndex, g.log.getLast().index)) == 0
}

// isPartialPollSufficient reports whether the voters with authoritative replies intersect every quorum of
// configuration. One of them then has each committed entry, and none has a later configuration.
func isPartialPollSufficient(configuration *pb.Configuration, replies map[string]*pb.PollReply) bool {
	if !configuration.GetAllowsPartialPoll() || isJoint(configuration) {
		return false
	}
	return !hasQuorum(configuration, func(voter *pb.Replica) bool {
		reply := replies[voter.Member]
		return !reply.GetIsAuthoritative() || reply.ReplicaId != voter.Id ||
			compareConfigurations(reply.Configuration, configuration) != 0
	})
}
