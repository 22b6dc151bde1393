package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
)

const (
	// idleTickPeriod is the period, in ticks, of the entries that advance the time of
	// an idle group. All groups of a node propose them together and share one sync.
	idleTickPeriod = 10
	// idleTicks is the time without a proposal after which a group is idle.
	idleTicks = 3
)

// leadership is the state of one term in which the replica serves requests.
type leadership struct {
	term      uint64
	startTick int64
	// The group's time was startTime when the monotonic clock was startElapsed.
	startTime    clustertime.Time
	startElapsed time.Duration

	queue            []queuedProposal
	queuedBytes      int
	lastProposalID   uint64
	lastProposalTick int64
	// reconfigurationIndex is the index of the last configuration entry proposed.
	reconfigurationIndex uint64
	// transferEndTick ends the wait for the vote request of a successor.
	transferEndTick int64
	// appliedProposals is in log order.
	appliedProposals []appliedProposal

	// Reads move from waitingReads to a round in confirmingReads, and then to confirmedReads.
	// Both are ordered by age.
	waitingReads    []Completion
	confirmingReads []*readRound
	confirmedReads  []*readRound
	readQuorum      readQuorum
	// readFloor is the highest that a voter has reported.
	readFloor uint64

	// commitSamples has the commit index at the last two multiples of idleTickPeriod, oldest first, and logEndSamples
	// the index of the last entry.
	commitSamples, logEndSamples [2]uint64
	// indexBeforeMembership is the end of the log when the leader first planned with membershipVersion.
	membershipVersion, indexBeforeMembership uint64

	// restarts is keyed by replica ID.
	restarts map[uint64]*restart
}

type queuedProposal struct {
	data     []byte
	complete Completion
}

type pendingProposal struct {
	term, id uint64
	complete Completion
}

func ignoreCompletion(any, error) {}

func completeAll(completions []Completion, err error) {
	for _, complete := range completions {
		complete(nil, err)
	}
}

// recordLeaderProgress is called when the leader has applied entries of its own
// term. From the first of them on, its applied time is the highest in the log.
func (g *group) recordLeaderProgress() {
	now := g.node.environment.GetElapsed()
	if g.leadership == nil {
		g.failProposals()
		g.leadership = &leadership{
			term: g.term, startTick: g.node.tickCount, startTime: clustertime.Time(g.applied.Time), startElapsed: now,
			restarts: map[uint64]*restart{}, commitSamples: [2]uint64{g.commitIndex, g.commitIndex},
		}
		g.node.isGossipDue = true
		g.logger.Info("became leader", "term", g.term)
		if !g.isServing() {
			g.propose(encodeFeatureVersionEntry(feature.Minimum), ignoreCompletion)
		}
	}
	g.isCurrent, g.currentAsOf = true, now
	g.releaseReads()
}

// isServing reports whether the replica accepts commands and reads. No command is ever proposed below
// feature.Minimum, so the code that builds commands need not know the earlier versions.
func (g *group) isServing() bool {
	return g.leadership != nil && g.applied.FeatureVersion >= feature.Minimum
}

func (g *group) endLeadership() {
	ended := g.leadership
	if ended == nil {
		return
	}
	g.leadership = nil
	g.leadershipEndTick = g.node.tickCount
	g.resetElectionTimer()
	g.publishView() // The completions below read the new leader from the view.
	g.logger.Info("stopped leading", "term", ended.term)
	ended.rejectQueue()
	for _, proposal := range ended.appliedProposals {
		proposal.complete(nil, ErrOutcomeUnknown)
	}
	completeAll(ended.waitingReads, ErrNotLeader)
	for _, reads := range slices.Concat(ended.confirmingReads, ended.confirmedReads) {
		completeAll(reads.completions, ErrNotLeader)
	}
}

func (l *leadership) rejectQueue() {
	for _, proposal := range l.queue {
		proposal.complete(nil, ErrNotLeader)
	}
	l.queue = nil
	l.queuedBytes = 0
}

func (g *group) tickLeader() {
	if g.leadership == nil {
		return
	}
	if g.node.tickCount == g.leadership.startTick+firstResponseTicks {
		g.node.isGossipDue = true // The earlier reports of the term may list the lagging members wrongly.
	}
	g.decayRequestRate()
	g.checkReadQuorum() // The voters may have changed.
	g.queueTermQueries()
	g.leadership.readQuorum = g.chooseReadQuorum()
	if now := g.node.tickCount; now%idleTickPeriod == 0 {
		g.leadership.commitSamples = [2]uint64{g.leadership.commitSamples[1], g.commitIndex}
		g.leadership.logEndSamples = [2]uint64{g.leadership.logEndSamples[1], g.log.getLast().index}
		if version := g.node.getCommonFeatureVersion(); version > g.applied.FeatureVersion {
			g.propose(encodeFeatureVersionEntry(version), ignoreCompletion)
		} else if now-g.leadership.lastProposalTick >= idleTicks {
			g.propose(encodeEntry(kindTick, nil), ignoreCompletion)
		}
	}
	if g.isServing() {
		g.reconfigure()
	}
}

func (g *group) propose(data []byte, complete Completion) {
	l := g.leadership
	if l == nil || g.unappliedBytes+l.queuedBytes >= maxUnappliedBytes {
		complete(nil, ErrNotLeader)
		return
	}
	l.queue = append(l.queue, queuedProposal{data, complete})
	l.queuedBytes += len(data)
	g.markChanged()
}

// isLogOpen reports whether the leader may append. No entry follows a configuration
// entry until that is applied, so every replica that stores a later entry also
// stores that the configuration is committed. Polls rely on this.
func (g *group) isLogOpen() bool {
	return g.leadership.reconfigurationIndex <= g.applied.Index && !g.isTransferring()
}

func (g *group) submitProposals() {
	l := g.leadership
	if len(l.queue) == 0 || !g.isLogOpen() {
		return
	}
	now := l.startTime.Add(g.node.environment.GetElapsed() - l.startElapsed)
	entries := make([]*raftpb.Entry, len(l.queue))
	for index, proposal := range l.queue {
		stampEntry(proposal.data, now, l.lastProposalID+uint64(index)+1)
		entries[index] = &raftpb.Entry{Data: proposal.data}
	}
	if !g.appendAsLeader(entries...) {
		l.rejectQueue()
		return
	}
	for _, proposal := range l.queue {
		l.lastProposalID++
		g.proposals = append(g.proposals, pendingProposal{l.term, l.lastProposalID, proposal.complete})
	}
	clear(l.queue)
	l.queue = l.queue[:0]
	l.queuedBytes = 0
	l.lastProposalTick = g.node.tickCount
}

func (g *group) appendAsLeader(entries ...*raftpb.Entry) bool {
	g.markChanged()
	return g.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(g.replicaID), Entries: entries}) == nil
}

func (g *group) completeProposals(outcomes []Outcome) {
	needsSecondZone := len(g.proposals) > 0 && g.hasQuorumInOneZone()
	for _, outcome := range outcomes {
		if len(g.proposals) == 0 {
			return
		}
		next := g.proposals[0]
		if next.term != outcome.Term || next.id != outcome.ProposalID {
			continue
		}
		g.proposals[0] = pendingProposal{}
		g.proposals = g.proposals[1:]
		switch l := g.leadership; {
		case !needsSecondZone:
			next.complete(outcome.Result, nil)
		case l == nil:
			next.complete(nil, ErrOutcomeUnknown)
		default:
			l.appliedProposals = append(l.appliedProposals, appliedProposal{outcome.Index, outcome.Result, next.complete})
		}
	}
}

func (g *group) failProposals() {
	for _, proposal := range g.proposals {
		proposal.complete(nil, ErrOutcomeUnknown)
	}
	g.proposals = nil
}
