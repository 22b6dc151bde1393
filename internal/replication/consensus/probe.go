package consensus

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/latency"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// maxPendingProbes bounds the send times that are kept for a peer that does not answer.
	maxPendingProbes = 2 * gossipExpiryTicks
	// roundTripSampleCount is the time constant of link.meanRoundTrip.
	roundTripSampleCount = 8
)

// link is what probes have measured about one peer.
type link struct {
	latency.Link
	// pendingProbes holds the send times of the unanswered probes, oldest first.
	pendingProbes []time.Duration
	meanRoundTrip time.Duration
	clock         clockReading
}

// reopenLink resumes the probes after a restart or a timeout of member. The samples of a silent
// member are kept, because heavy packet loss makes a member silent repeatedly.
func (n *Node) reopenLink(member string, hasRestarted bool) {
	if n.links[member] == nil {
		n.links[member] = &link{}
	}
	if hasRestarted {
		n.links[member].Link = latency.Link{} // The member measures the distance anew, and both ends must agree.
	}
	n.links[member].pendingProbes = nil
	n.sendProbe(member)
}

// SetLockedOut states whether a peer refuses this node because of the access lock. It has no effect on a node
// that follows the control leader, since that peer only lags. The probes of the lock's duration are discarded.
func (n *Node) SetLockedOut(isRefused bool) {
	wasLockedOut := n.isLockedOut
	n.isLockedOut = isRefused && !n.followsControl()
	if !wasLockedOut || n.isLockedOut {
		return
	}
	for _, probed := range n.links {
		probed.DiscardSamples()
		probed.pendingProbes = nil
	}
}

// sendProbe skips an unreachable member, and one whose program does not answer probes.
func (n *Node) sendProbe(member string) {
	if n.getGossip(member).GetFitness() == nil {
		return
	}
	now := n.environment.GetElapsed()
	probed := n.links[member]
	if len(probed.pendingProbes) < maxPendingProbes {
		probed.pendingProbes = append(probed.pendingProbes, now)
	}
	probed.TakeSample(now, now-probed.pendingProbes[0])
	probe := &pb.Probe{Incarnation: n.incarnation, SentNanos: int64(now)}
	n.environment.Send(member, Message{Signal: &pb.Signal{Kind: &pb.Signal_Probe{Probe: probe}}})
}

func (n *Node) answerProbe(member string, probe *pb.Probe) {
	reply := n.newProbeReply(probe)
	n.environment.Send(member, Message{Signal: &pb.Signal{Kind: &pb.Signal_ProbeReply{ProbeReply: reply}}})
}

// receiveProbeReply also completes the older probes, so a lost probe counts as a delayed one.
func (n *Node) receiveProbeReply(member string, reply *pb.ProbeReply) {
	probed := n.links[member]
	if probed == nil || reply.Probe.GetIncarnation() != n.incarnation {
		return
	}
	now := n.environment.GetElapsed()
	sentAt := time.Duration(reply.Probe.SentNanos)
	if len(probed.pendingProbes) == 0 || sentAt < probed.pendingProbes[0] {
		return
	}
	probed.RecordRoundTrip(now - probed.pendingProbes[0])
	probed.meanRoundTrip += (now - sentAt - probed.meanRoundTrip) / roundTripSampleCount
	isAnswered := func(pendingSince time.Duration) bool { return pendingSince <= sentAt }
	probed.pendingProbes = slices.DeleteFunc(probed.pendingProbes, isAnswered)
	probed.clock.recordReply(reply, now, now-sentAt)
}

// estimateRoundTrip requires a member that has sent gossip.
func (n *Node) estimateRoundTrip(member string) time.Duration {
	probed := n.links[member]
	if len(probed.pendingProbes) == 0 {
		return probed.meanRoundTrip
	}
	return max(probed.meanRoundTrip, n.environment.GetElapsed()-probed.pendingProbes[0])
}

// isConnected reports whether messages pass to and from member.
func (n *Node) isConnected(member string) bool {
	return n.getGossip(member) != nil && !n.ignoresProbes(member)
}

func (n *Node) ignoresProbes(member string) bool {
	probed := n.links[member]
	return probed != nil && len(probed.pendingProbes) > gossipExpiryTicks
}

// ListDisconnectedMembers returns the peers with which no messages pass, in one direction or both.
func (n *Node) ListDisconnectedMembers() []string {
	return slices.DeleteFunc(slices.Clone(n.peerNames), n.isConnected)
}

// linkDelays maps each reachable peer that answers probes to the excess delay of its link.
type linkDelays map[string]time.Duration

// getLinkDelays omits the links within the node's zone if there are other zones. Otherwise congestion between
// zones would raise the typical delay of each member, but not the one that most peers report to it.
func (n *Node) getLinkDelays(getDelay func(*latency.Link) time.Duration) linkDelays {
	delays := linkDelays{}
	spansZones := n.spansZones()
	localZone := n.getZone(n.name)
	for member := range n.listFitnessReports() {
		if !spansZones || n.getZone(member) != localZone {
			delays[member] = getDelay(&n.links[member].Link)
		}
	}
	return delays
}

// findTypicalDelay returns the delay that most links reach, without the link to excludedMember.
func (delays linkDelays) findTypicalDelay(excludedMember string) (typical time.Duration, found bool) {
	values := make([]time.Duration, 0, len(delays))
	for member, delay := range delays {
		if member != excludedMember {
			values = append(values, delay)
		}
	}
	if len(values) == 0 {
		return 0, false
	}
	return latency.FindLowerMedian(values), true
}

// GetOwnDelay returns the delay that most of the node's links to its peers have beyond their distance.
func (n *Node) GetOwnDelay() time.Duration {
	delay, _ := n.getLinkDelays((*latency.Link).GetBaselineDelay).findTypicalDelay("")
	return delay
}
