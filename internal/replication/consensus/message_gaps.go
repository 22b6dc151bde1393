package consensus

import "time"

// A member that has been punctual is suspected long before the election timeout, which must tolerate any
// overload. journal/failover.md has the measurements.
const (
	// maxPunctualGap is the longest interval between the messages of a punctual member. Each tick sends it a probe.
	maxPunctualGap = TickInterval * 3 / 2
	// After a longer gap, a member is not punctual for gapPenaltyFactor times that gap, and at most maxGapPenalty.
	// After its first message, it is not for initialGapPenalty.
	gapPenaltyFactor  = 100
	maxGapPenalty     = time.Minute
	initialGapPenalty = 5 * time.Second
	// suspectedGapTicks is the gap from which a punctual member is suspected. It is at least 300 ms.
	suspectedGapTicks = 4
)

// messageGaps describes the arrival of one peer's messages.
type messageGaps struct {
	lastElapsed time.Duration
	lastTick    int64
	// The peer is punctual if lastElapsed has reached penaltyEndElapsed.
	penaltyEndElapsed time.Duration
}

func (node *Node) newMessageGaps() messageGaps {
	now := node.environment.GetElapsed()
	return messageGaps{lastElapsed: now, lastTick: node.tickCount, penaltyEndElapsed: now + initialGapPenalty}
}

func (node *Node) recordArrival(member string) {
	probed := node.links[member]
	if probed == nil {
		return
	}
	gaps := &probed.gaps
	now := node.environment.GetElapsed()
	if gap := now - gaps.lastElapsed; gap > maxPunctualGap {
		gaps.penaltyEndElapsed = max(gaps.penaltyEndElapsed, now+min(gapPenaltyFactor*gap, maxGapPenalty))
	}
	gaps.lastElapsed = now
	gaps.lastTick = node.tickCount
}

// isOverdue reports whether member was punctual, and has then sent nothing for minTicks. From leaderLeaseTicks on,
// the election timers take over.
func (node *Node) isOverdue(member string, minTicks int64) bool {
	probed := node.links[member]
	if probed == nil || probed.gaps.lastElapsed < probed.gaps.penaltyEndElapsed {
		return false
	}
	gapTicks := node.tickCount - probed.gaps.lastTick
	return gapTicks >= minTicks && gapTicks < leaderLeaseTicks
}

func (node *Node) suspectOverdueMembers() {
	for _, member := range node.peerNames {
		if node.isOverdue(member, suspectedGapTicks) {
			node.SuspectMember(member)
		}
	}
}

// suspectOverdueLeader precedes a request for a pre-vote. The candidate's tick may be one ahead of the node's.
func (g *group) suspectOverdueLeader() {
	if leader := g.findMember(g.leaderID); g.node.isOverdue(leader, suspectedGapTicks-1) {
		g.suspectLeader(leader)
	}
}
