package consensus

import (
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/base/latency"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/fitness"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// Config configures a Node.
type Config struct {
	Name string
	// Seeds are the members to contact besides those in the replicated membership.
	Seeds []string
	// Replicas is indexed by group and has one element per group of the cluster.
	Replicas []StoredReplica
	// FeatureVersion is the highest feature version that this program can apply.
	FeatureVersion uint32
	// RetainedLogBytes bounds the flushed entries that a group keeps for a lagging
	// replica. A replica that lags further receives a snapshot.
	RetainedLogBytes int
	// Random must be seeded differently for every start.
	Random      *rand.Rand
	Environment Environment
	Logger      *slog.Logger
}

// Node is the replication state of one coordinator. It is not safe for concurrent
// use. Call Flush after each batch of other calls.
type Node struct {
	name             string
	incarnation      uint64
	featureVersion   uint32
	retainedLogBytes int
	random           *rand.Rand
	environment      Environment
	logger           *slog.Logger

	groups []*group
	// changedGroups holds the groups whose isChanged is set.
	changedGroups []*group
	tickCount     int64
	isDraining    bool
	// lastOverride is the last one that this process accepted.
	lastOverride    override
	outdatedMembers []string

	seeds []string
	// membership is the newest version known, from the control group or from gossip.
	// It is nil on an empty disk until a peer reports it.
	membership *pb.Membership
	// intendedVoters is indexed by group, and derived from membership.
	intendedVoters [][]string
	failures       failureDetector
	// isReplacementPending holds while a proposal of replaceFailedMembers has no outcome.
	isReplacementPending bool
	isLowOnSpace         bool
	// storedMembership is the last version on the local disk at the node's start, or nil.
	storedMembership *pb.Membership
	// departureDeadlines has the tick at which the control leader drops each member that is in no configuration.
	departureDeadlines map[string]int64
	// peerNames is the sorted union of seeds and membership, without name.
	peerNames      []string
	peers          map[string]*peer
	gossipSequence uint64
	isGossipDue    bool
	// queriedGroups has, per member, the groups of the pb.TermQuery that the next Flush sends.
	queriedGroups map[string][]uint32
	// logQueriedGroups is the same for the reads of followers.
	logQueriedGroups map[string][]uint32
	// querySequence is that of the last queries sent.
	querySequence uint64
	// readHedges is ordered by the start of the rounds.
	readHedges []readHedge
	// readRoundCount counts the rounds of all groups since the last Tick.
	readRoundCount int

	evaluator   *fitness.Evaluator
	leaderLimit fitness.LeaderLimit
	// isLockedOut is set by SetLockedOut.
	isLockedOut bool
	// links has an element for each key of peers.
	links         map[string]*link
	callerReports map[string]callerReport
	syncLatency   latency.Monitor
	applyLatency  latency.Monitor
	// schedulingDelay has the arguments of RecordSchedulingDelay.
	schedulingDelay latency.Monitor
	// These three are set by updateMajorityClock.
	majorityClock, confirmedClock fitness.ClockOrigin
	isMajorityClockAgreed         bool
	// acceptsLoadTick ends the pause of loadPauseTicks.
	acceptsLoadTick int64
	// balanceResumeTick is set by DelayBalance.
	balanceResumeTick int64
	// rateBudgetFullTick is the tick from which the node may again make rateTransferBurst transfers.
	rateBudgetFullTick int64
	// nextSnapshotTick ends the pause of snapshotAdmissionTicks.
	nextSnapshotTick int64
}

// NewNode returns a Node whose replicas are all passive.
func NewNode(config Config) *Node {
	node := &Node{
		name: config.Name, incarnation: config.Random.Uint64() | 1, featureVersion: config.FeatureVersion,
		retainedLogBytes: config.RetainedLogBytes, random: config.Random, environment: config.Environment,
		logger: config.Logger, seeds: config.Seeds, peers: map[string]*peer{}, isGossipDue: true,
		evaluator: fitness.NewEvaluator(), links: map[string]*link{}, callerReports: map[string]callerReport{},
		queriedGroups: map[string][]uint32{}, logQueriedGroups: map[string][]uint32{},
		departureDeadlines: map[string]int64{},
	}
	node.majorityClock = node.getLocalClock()
	node.setMembership(nil)
	for id, stored := range config.Replicas {
		node.groups = append(node.groups, newGroup(node, ids.GroupID(id), stored))
	}
	if control := node.groups[ids.ControlGroup]; control.applied != nil {
		node.storedMembership = control.previewState(control.log.getLast().index).Membership
	}
	return node
}

// Tick advances all timeouts by TickInterval.
func (n *Node) Tick() {
	n.tickCount++
	for _, group := range n.groups {
		group.tick()
	}
	n.readRoundCount = 0
	n.tickFitness()
	n.tickFailureDetector()
	n.balanceLeaders()
	if n.tickCount%gossipTicks == 0 {
		n.isGossipDue = true
		n.dropDepartedMembers()
		n.replaceFailedMembers()
	}
}

// Receive processes a message from member.
func (n *Node) Receive(member string, message Message) {
	if int(message.Group) >= len(n.groups) || n.isUnsupported(member) && message.Signal.GetGossip() == nil {
		return
	}
	group := n.groups[message.Group]
	if message.Raft != nil {
		group.receiveRaft(member, message)
		return
	}
	switch signal := message.Signal.GetKind().(type) {
	case *pb.Signal_Gossip:
		n.receiveGossip(member, signal.Gossip)
	case *pb.Signal_Poll:
		group.receivePoll(member, signal.Poll)
	case *pb.Signal_PollReply:
		group.receivePollReply(member, signal.PollReply)
	case *pb.Signal_Grant:
		group.receiveGrant(member, signal.Grant)
	case *pb.Signal_Nomination:
		group.receiveNomination(signal.Nomination)
	case *pb.Signal_Probe:
		n.answerProbe(member, signal.Probe)
	case *pb.Signal_ProbeReply:
		n.receiveProbeReply(member, signal.ProbeReply)
	case *pb.Signal_TermQuery:
		n.answerTermQuery(member, signal.TermQuery)
	case *pb.Signal_TermReport:
		n.receiveTermReport(signal.TermReport)
	}
}

// Proposal is a command that is encoded for the log.
type Proposal struct{ data []byte }

// NewProposal copies command. It needs no Node, so callers can do the copy
// concurrently. A Proposal may be proposed once.
func NewProposal(command []byte) Proposal { return Proposal{encodeEntry(kindCommand, command)} }

// Propose replicates proposal and completes with the result of its ExecuteCommand.
func (n *Node) Propose(id ids.GroupID, proposal Proposal, complete Completion) {
	if !n.groups[id].isServing() {
		complete(nil, ErrNotLeader)
		return
	}
	n.groups[id].propose(proposal.data, complete)
}

// Read completes once the group's store reflects every entry that was committed
// before the call.
func (n *Node) Read(id ids.GroupID, complete Completion) { n.groups[id].read(complete) }

// FinishLogWrite reports that the oldest unfinished LogWrite of a group is durable.
func (n *Node) FinishLogWrite(id ids.GroupID) { n.groups[id].finishLogWrite() }

// FinishApply reports the result of the ApplyTask of a group.
// The result of an Install is ignored.
func (n *Node) FinishApply(id ids.GroupID, result ApplyResult) { n.groups[id].finishApply(result) }

// RecordFlush reports that the store of a replica is durable through index.
func (n *Node) RecordFlush(id ids.GroupID, replicaID, index uint64) {
	if group := n.groups[id]; group.replicaID == replicaID {
		group.flushedIndex = max(group.flushedIndex, index)
		group.truncateLog()
	}
}

// Drain makes the node hand over every leadership that it has or acquires.
func (n *Node) Drain() {
	n.isDraining = true
	n.isGossipDue = true
	n.balanceLeaders()
}

// Flush issues the requests that the preceding calls have produced.
func (n *Node) Flush() {
	for index := 0; index < len(n.changedGroups); index++ { //nolint:intrange // A completion can change another group.
		group := n.changedGroups[index]
		group.flush()
		group.isChanged = false
	}
	n.changedGroups = n.changedGroups[:0]
	n.queueReadHedges()
	n.sendTermQueries()
	if n.isGossipDue {
		n.isGossipDue = false
		n.sendGossip()
	}
}

// GetMembership returns the newest known membership, or nil.
func (n *Node) GetMembership() *pb.Membership { return n.membership }

func (n *Node) adoptMembership(membership *pb.Membership) {
	if membership.GetVersion() > n.membership.GetVersion() && len(membership.Assignments) == len(n.groups) {
		n.setMembership(membership)
		n.isGossipDue = true
	}
}

func (n *Node) setMembership(membership *pb.Membership) {
	n.membership = membership
	n.intendedVoters = nil
	for _, assignment := range membership.GetAssignments() {
		n.intendedVoters = append(n.intendedVoters, listIntendedVoters(assignment))
	}
	n.peerNames = n.sortPeerNames(append(n.listMemberNames(), n.seeds...))
}

func (n *Node) listMemberNames() (names []string) {
	for _, member := range n.membership.GetMembers() {
		names = append(names, member.Name)
	}
	return names
}

// sortPeerNames sorts names in place, and removes the duplicates and the node's own name.
func (n *Node) sortPeerNames(names []string) []string {
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == n.name })
}
