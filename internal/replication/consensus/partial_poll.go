package consensus

import (
	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// A bare majority cannot admit a restarted voter: the others are no quorum for a Grant, and the restarted one may
// have forgotten a quorum with the unreachable voters. Demoting one of those excludes that quorum. Half of the
// remaining voters then intersect every quorum, so their replies to a poll suffice.
const (
	// demotionTicks is the disconnection after which a voter of a group with a bare majority is demoted.
	demotionTicks = 100
	// minDemotionVoterCount excludes groups of three, in which the loss of one more disk would need an override.
	minDemotionVoterCount = 5
)

// planUnreachableDemotion leaves the size of a quorum unchanged. The configuration is joint, because a voter that
// has not applied a single step could still be elected by a quorum of the previous voters.
func (g *group) planUnreachableDemotion() *pb.Configuration {
	current := g.applied.Configuration
	voterCount := countVoters(current)
	if voterCount < minDemotionVoterCount || voterCount%2 == 0 || g.applied.FeatureVersion < feature.Version5 {
		return nil
	}
	var unreachableIDs []uint64
	for _, replica := range current.Replicas {
		if replica.IsVoter && g.node.failures.histories[replica.Member].disconnectedTicks >= demotionTicks {
			unreachableIDs = append(unreachableIDs, replica.Id)
		}
	}
	if len(unreachableIDs) != voterCount/2 {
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
