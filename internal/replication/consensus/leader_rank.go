package consensus

import (
	"cmp"
	"slices"

	"github.com/nimbara/nimbara/internal/replication/fitness"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// leaderRank orders the members by the harm that they do as a leader. The zero value is the best.
//
// Each member evaluates itself and gossips the result, so all members compare the same values. A leadership moves only
// to a strictly lower rank, and a member never ranks lower as a successor than as a leader. So no sequence of
// hand-overs forms a cycle while the ranks are stable.
type leaderRank struct {
	impairment pb.Impairment
	// callerCount is the number of bad links, if those are the impairment.
	callerCount uint32
}

// leavingRank is that of a leader which stops, or which is no intended voter. Every member is a better one.
var leavingRank = leaderRank{impairment: pb.Impairment_IMPAIRMENT_UNUSABLE + 1}

func newLeaderRank(impairment pb.Impairment, callerCount uint32) leaderRank {
	if impairment != pb.Impairment_IMPAIRMENT_WORKER_LINKS && impairment != pb.Impairment_IMPAIRMENT_GATEWAY_LINKS {
		return leaderRank{impairment: impairment}
	}
	return leaderRank{impairment, callerCount}
}

func (rank leaderRank) compare(other leaderRank) int {
	return cmp.Or(cmp.Compare(rank.impairment, other.impairment), cmp.Compare(rank.callerCount, other.callerCount))
}

// getImpairment returns the node's worst one. callerKind is that of its bad links, if it has any.
func (n *Node) getImpairment(callerKind pb.CallerKind) pb.Impairment {
	isSlow := slices.ContainsFunc(n.evaluator.ListUnfitReasons(), func(reason *pb.Problem) bool {
		return reason.Cause != string(fitness.CauseCallerLink)
	})
	switch {
	case callerKind == pb.CallerKind_CALLER_KIND_GATEWAY:
		return pb.Impairment_IMPAIRMENT_GATEWAY_LINKS
	case isSlow:
		return pb.Impairment_IMPAIRMENT_SLOW
	case callerKind == pb.CallerKind_CALLER_KIND_WORKER:
		return pb.Impairment_IMPAIRMENT_WORKER_LINKS
	case !n.isFit(n.name):
		return pb.Impairment_IMPAIRMENT_UNPROVEN
	default:
		return pb.Impairment_IMPAIRMENT_NONE
	}
}

// getDemotedRank returns the node's rank as a leader. Its impairment moves no leadership before it is demoted.
func (n *Node) getDemotedRank() leaderRank {
	if !fitness.IsDemoted(n.evaluator.GetState()) {
		return leaderRank{}
	}
	links := n.findOwnBadCallerLinks()
	return newLeaderRank(n.getImpairment(links.kind), links.callerCount)
}

// getLeaderRank adds the conditions of this group to nodeRank, the result of getDemotedRank.
func (g *group) getLeaderRank(nodeRank leaderRank) leaderRank {
	n := g.node
	switch {
	case n.isDraining || n.membership != nil && g.getIntendedRole(n.name) != roleVoter:
		return leavingRank
	case nodeRank == leaderRank{} && g.isLogStalled(stalledWriteTicks) && g.isWriteSlowerThanQuorum():
		return leaderRank{impairment: pb.Impairment_IMPAIRMENT_STALLED_WRITE}
	default:
		return nodeRank
	}
}

// getSuccessorRank requires that member is reachable. It raises the member's own evaluation by what a new term risks.
func (n *Node) getSuccessorRank(member string) leaderRank {
	gossip := n.getGossip(member)
	report := gossip.GetFitness()
	impairment := report.GetImpairment()
	isUnfit := report.GetState() == pb.FitnessState_FITNESS_STATE_UNFIT
	switch {
	case !gossip.ReplacesUnfitLeader:
		return leavingRank
	case isUnfit && (!report.FollowsControl || impairment == pb.Impairment_IMPAIRMENT_NONE):
		// It authorizes no request, or its program does not state the impairment.
		impairment = pb.Impairment_IMPAIRMENT_UNUSABLE
	case gossip.DeclinesLeadership:
		// An election takes several syncs, and slow disks alone can make the leader IMPAIRMENT_SLOW.
		impairment = max(impairment, pb.Impairment_IMPAIRMENT_SLOW)
	case !n.isFit(member):
		impairment = max(impairment, pb.Impairment_IMPAIRMENT_UNPROVEN)
	}
	return newLeaderRank(impairment, report.GetSenderCallerCount())
}
