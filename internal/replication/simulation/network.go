package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// stragglerLatency is the mean delay of the messages that outlast elections and restarts.
	stragglerLatency = 2 * time.Second
	snapshotLatency  = 300 * time.Millisecond
)

type link struct{ from, to *member }

type network struct {
	latency                                                     time.Duration
	lossProbability, duplicateProbability, stragglerProbability float64
	// zoneQueueDelay is the mean delay that congestion adds to a message between zones.
	zoneQueueDelay time.Duration
	// blockedUntil holds one-way partitions.
	blockedUntil map[link]time.Duration
	// lastArrivals, if it is not nil, makes each link deliver in order, as one connection does.
	lastArrivals map[link]time.Duration
	// dropsMessagesOfCrashed discards the messages in transit from a process that has ended.
	dropsMessagesOfCrashed bool
	// admitMessage, if it is not nil, sees every message and may drop it.
	admitMessage func(sender *process, message consensus.Message) bool
}

func newNetwork(random *rand.Rand) network {
	return network{
		latency:         choose(random, 200*time.Microsecond, 5*time.Millisecond, 40*time.Millisecond),
		lossProbability: choose(random, 0, 0.01, 0.1), duplicateProbability: choose(random, 0, 0.05),
		stragglerProbability: choose(random, 0, 0.01, 0.1), blockedUntil: map[link]time.Duration{},
	}
}

func (s *simulation) isDelivered(route link) bool {
	if route.to == nil || route.from.degradation.cutMember == route.to || route.to.degradation.cutMember == route.from {
		return false
	}
	return s.now >= s.network.blockedUntil[route] && s.random.Float64() >= s.network.lossProbability
}

// hasAddress reports whether the real transport could dial the member called name.
func (p *process) hasAddress(name string) bool {
	isInMemberList := p.node != nil && consensus.FindMember(p.node.GetMembership(), name) != nil
	return isInMemberList || slices.Contains(p.member.seeds, name)
}

// Send implements consensus.Environment.
func (p *process) Send(name string, message consensus.Message) {
	s := p.simulation
	if !p.hasAddress(name) || s.network.admitMessage != nil && !s.network.admitMessage(p, message) {
		return
	}
	target := s.findMember(name)
	for isPending := s.isDelivered(link{p.member, target}); isPending; isPending = s.random.Float64() < s.network.duplicateProbability {
		latency := s.network.latency
		if s.random.Float64() < s.network.stragglerProbability {
			latency = stragglerLatency
		}
		copied := message
		if len(message.Raft.GetEntries()) > 0 {
			copied.Raft = proto.CloneOf(message.Raft)
		}
		distance := s.drawZoneDelay(link{p.member, target})
		delay := distance + s.drawDelay(latency) + s.drawSendDelay(link{p.member, target})
		if arrivals := s.network.lastArrivals; arrivals != nil {
			delay = max(delay, arrivals[link{p.member, target}]+time.Nanosecond-s.now)
			arrivals[link{p.member, target}] = s.now + delay
		}
		s.schedule(delay, func() {
			isDropped := s.network.dropsMessagesOfCrashed && p.member.process != p
			if receiver := target.process; receiver != nil && !isDropped {
				receiver.run(func() { receiver.receive(p, copied) })
			}
		})
	}
}

// receive provides the one ordering guarantee of the real transport.
func (p *process) receive(sender *process, message consensus.Message) {
	if sender.startNumber >= p.newestStartNumbers[sender.member] {
		p.newestStartNumbers[sender.member] = sender.startNumber
		p.node.Receive(sender.member.name, message)
	}
}

// reportRefusals redials target from observer as the real transport does, and reports
// each attempt within duration as refused, possibly after target has restarted.
func (s *simulation) reportRefusals(observer, target *member, duration time.Duration) {
	end := s.now + duration
	var redial func(delay time.Duration)
	redial = func(delay time.Duration) {
		s.schedule(delay+s.drawDelay(2*s.network.latency), func() {
			if p := observer.process; p != nil && observer != target {
				p.run(func() { p.node.SuspectMember(target.name) })
			}
			if s.now < end {
				redial(min(delay+delay/2, consensus.TickInterval))
			}
		})
	}
	redial(2 * time.Millisecond)
}

// SendSnapshot implements consensus.Environment.
func (p *process) SendSnapshot(name string, header *pb.SnapshotHeader) {
	s := p.simulation
	target := s.findMember(name)
	s.report["snapshots_sent"]++
	p.schedule(s.drawDelay(s.parameters.applyLatency), func() {
		delay := s.drawDelay(snapshotLatency)
		if target != nil && ids.GroupID(header.Group) == ids.ControlGroup {
			delay += target.degradation.controlSnapshotDelay
		} else if target != nil {
			delay += target.degradation.shardSnapshotDelay
		}
		p.transferView(name, header, delay)
	})
}

// transferView delivers the present store after delay. A delta takes half as long as its predecessor.
func (p *process) transferView(name string, header *pb.SnapshotHeader, delay time.Duration) {
	s := p.simulation
	target := s.findMember(name)
	source := p.stores[header.Group].clone()
	header.State = source.state
	isSent := p.hasAddress(name) && p.node.IsSnapshotRequested(header) && source.replicaID == header.FromReplicaId
	s.schedule(delay, func() {
		if isSent && p.member.process == p && p.node.NeedsSnapshotDelta(header) {
			s.report["snapshot_deltas_sent"]++
			p.run(func() { p.transferView(name, header, delay/2) })
			return
		}
		receiver := target.process
		isDelivered := isSent && receiver != nil && s.isDelivered(link{p.member, target})
		if isDelivered {
			receiver.run(func() { receiver.node.ReceiveSnapshot(p.member.name, header, source.rows) })
		}
		isDelivered = isDelivered && s.isDelivered(link{target, p.member})
		p.schedule(s.drawDelay(s.network.latency), func() { p.node.FinishSnapshotSend(header, isDelivered) })
	})
}
