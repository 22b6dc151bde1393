package consensus

import (
	"slices"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// appliedProposal is committed and applied, and waits for a copy in a second zone.
//
// With only two zones, such as after the replacement of a third, one of them is a quorum. Its destruction would
// lose the entries that it committed alone, so those are not acknowledged while another zone can still store them.
type appliedProposal struct {
	index    uint64
	result   any
	complete Completion
}

// hasQuorumInOneZone reports whether the voters are in several zones, of which one can commit an entry alone.
func (g *group) hasQuorumInOneZone() bool {
	n := g.node
	if !n.spansZones() {
		return false
	}
	configuration := g.applied.Configuration
	return slices.ContainsFunc(configuration.Replicas, func(replica *pb.Replica) bool {
		zone := n.getZone(replica.Member)
		isInZone := func(voter *pb.Replica) bool { return n.getZone(voter.Member) == zone }
		isRemoteVoter := func(other *pb.Replica) bool { return other.IsVoter && !isInZone(other) }
		return hasQuorum(configuration, isInZone) && slices.ContainsFunc(configuration.Replicas, isRemoteVoter)
	})
}

// releaseAppliedProposals completes the elements of leadership.appliedProposals that need not wait.
func (g *group) releaseAppliedProposals() {
	l := g.leadership
	if len(l.appliedProposals) == 0 {
		return
	}
	releasedIndex := g.getTwoZoneIndex()
	for len(l.appliedProposals) > 0 && l.appliedProposals[0].index <= releasedIndex {
		proposal := l.appliedProposals[0]
		l.appliedProposals[0] = appliedProposal{}
		l.appliedProposals = l.appliedProposals[1:]
		proposal.complete(proposal.result, nil)
	}
}

// getTwoZoneIndex returns the highest index that a voter outside the leader's zone has synced. The leader has every
// entry, so two zones have that one. Without such a voter that responds and keeps up, it returns the commit index.
func (g *group) getTwoZoneIndex() (index uint64) {
	n := g.node
	progress := g.getProgress()
	// The first samples of a term precede the followers' first responses.
	hasCommitSamples := n.tickCount-g.leadership.startTick >= 2*idleTickPeriod
	hasWorkingRemoteVoter := false
	for _, replica := range g.applied.Configuration.Replicas {
		if !replica.IsVoter || n.getZone(replica.Member) == n.getZone(n.name) {
			continue
		}
		matchIndex := progress[replica.Id].Match
		index = max(index, matchIndex)
		isLagging := hasCommitSamples && matchIndex < g.leadership.commitSamples[0]
		if !isLagging && g.isActive(replica) && n.isConnected(replica.Member) {
			hasWorkingRemoteVoter = true
		}
	}
	if !hasWorkingRemoteVoter {
		return g.commitIndex
	}
	return index
}
