package consensus

import (
	"time"

	"github.com/nimbara/nimbara/internal/replication/fitness"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// maxLowerBoundAge exceeds the round trip of a probe on a congested link. An older reading confirms no time,
// because the peer may have stopped with a wrong clock.
const maxLowerBoundAge = 5 * time.Second

// clockReading is what the probes have shown of a peer's wall clock. Its estimates stay in use while the peer is
// unreachable. Each field is zero while it is unknown.
type clockReading struct {
	// estimate and majority, the clock on which the peer has found most members to agree, need a quick answer.
	estimate, majority fitness.ClockOrigin
	// lowerBound holds however slow the answer was.
	lowerBound fitness.ClockOrigin
	receivedAt time.Duration
}

func (reading *clockReading) recordReply(reply *pb.ProbeReply, now, roundTrip time.Duration) {
	reading.lowerBound = fitness.NewClockOrigin(time.Unix(0, reply.WallUnixNanos), now)
	reading.receivedAt = now
	if roundTrip >= fitness.MaxClockSkew/2 {
		return
	}
	reading.estimate = fitness.NewClockOrigin(time.Unix(0, reply.WallUnixNanos), now-roundTrip/2)
	reading.majority = 0
	if reply.MajorityUnixNanos != 0 {
		reading.majority = fitness.NewClockOrigin(time.Unix(0, reply.MajorityUnixNanos), now-roundTrip/2)
	}
}

func (n *Node) newProbeReply(probe *pb.Probe) *pb.ProbeReply {
	reply := &pb.ProbeReply{Probe: probe, WallUnixNanos: n.environment.GetWallTime().UnixNano()}
	if n.isMajorityClockAgreed {
		reply.MajorityUnixNanos = n.majorityClock.GetTime(n.environment.GetElapsed()).UnixNano()
	}
	return reply
}

func (n *Node) getLocalClock() fitness.ClockOrigin {
	return fitness.NewClockOrigin(n.environment.GetWallTime(), n.environment.GetElapsed())
}

// updateMajorityClock uses the results of the peers if the node has too few readings that agree, as after a restart
// while a member is down.
func (n *Node) updateMajorityClock() {
	names := n.peerNames
	if len(n.membership.GetMembers()) > 0 {
		names = n.sortPeerNames(n.listMemberNames())
	}
	estimates := []fitness.ClockOrigin{n.getLocalClock()}
	lowerBounds := []fitness.ClockOrigin{n.getLocalClock()}
	var peerResults []fitness.ClockOrigin
	for _, member := range names {
		if probed := n.links[member]; probed != nil {
			estimates = appendKnownClock(estimates, probed.clock.estimate)
			if n.environment.GetElapsed()-probed.clock.receivedAt <= maxLowerBoundAge {
				lowerBounds = appendKnownClock(lowerBounds, probed.clock.lowerBound)
			}
			peerResults = appendKnownClock(peerResults, probed.clock.majority)
		}
	}
	majorityCount := (len(names)+1)/2 + 1
	n.confirmedClock = fitness.FindConfirmedClock(lowerBounds, majorityCount)
	n.majorityClock = fitness.FindMajorityClock(estimates, n.majorityClock)
	n.isMajorityClockAgreed = n.majorityClock.CountAgreeing(estimates) >= majorityCount
	if !n.isMajorityClockAgreed && len(peerResults) > 0 {
		n.majorityClock = fitness.FindMajorityClock(peerResults, n.majorityClock)
	}
}

func appendKnownClock(clocks []fitness.ClockOrigin, clock fitness.ClockOrigin) []fitness.ClockOrigin {
	if clock == 0 {
		return clocks
	}
	return append(clocks, clock)
}

// GetMajorityClock returns the best estimate of the time as of the last Tick: the median of the members' wall clocks.
func (n *Node) GetMajorityClock() fitness.ClockOrigin { return n.majorityClock }

// GetConfirmedClock returns fitness.FindConfirmedClock for the members as of the last Tick.
func (n *Node) GetConfirmedClock() fitness.ClockOrigin { return n.confirmedClock }
