package simulation

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// retransmissionTimeout is TCP's lowest. It doubles with each further loss of a packet.
	retransmissionTimeout = 200 * time.Millisecond
	callerReportInterval  = 500 * time.Millisecond
)

// degradation is the partial failure of one member. The zero value is none.
type degradation struct {
	// sendDelay and packetLoss apply to the messages that the member sends.
	sendDelay  time.Duration
	packetLoss float64
	syncDelay  time.Duration
	// schedulingDelay is what the member measures of the lack of processor time that causes the other delays.
	schedulingDelay time.Duration
	// shardApplyDelay applies to each entry and each installation of a shard.
	shardApplyDelay time.Duration
	// These delays apply to the snapshots that the member receives.
	controlSnapshotDelay time.Duration
	shardSnapshotDelay   time.Duration
	clockOffset          time.Duration
	// cutMember exchanges no messages with the member.
	cutMember        *member
	isCutFromGateway bool
}

// degradations maps the name of each partial failure to its effect.
var degradations = map[string]func(s *simulation) degradation{
	"delay":       func(*simulation) degradation { return degradation{sendDelay: 300 * time.Millisecond} },
	"packet_loss": func(*simulation) degradation { return degradation{packetLoss: 0.2} },
	"slow_disk":   func(*simulation) degradation { return degradation{syncDelay: 400 * time.Millisecond} },
	"clock_skew":  func(*simulation) degradation { return degradation{clockOffset: 35 * 24 * time.Hour} },
	"gateway_cut": func(*simulation) degradation { return degradation{isCutFromGateway: true} },
	"control_cut": func(s *simulation) degradation {
		for _, leader := range s.listLeaders(ids.ControlGroup) {
			return degradation{cutMember: leader.member}
		}
		return degradation{}
	},
}

// newDegradationFault returns a fault that lasts long enough to make its target unfit.
func newDegradationFault(name string) fault {
	return fault{name, func(s *simulation, target *member, duration time.Duration) bool {
		target.degradation = degradations[name](s)
		s.schedule(8*duration, func() { target.degradation = degradation{} })
		return true
	}}
}

// drawSendDelay returns the delay that the degradation of its sender adds to a message. As in TCP,
// a lost packet also delays the messages behind it.
func (s *simulation) drawSendDelay(route link) time.Duration {
	sender := route.from
	if sender.degradation.packetLoss > 0 && s.now >= sender.sendStalledUntil[route.to] {
		stallEnd := s.now
		for timeout := retransmissionTimeout; s.random.Float64() < sender.degradation.packetLoss; timeout *= 2 {
			stallEnd += timeout
		}
		sender.sendStalledUntil[route.to] = stallEnd
	}
	return sender.degradation.sendDelay + max(sender.sendStalledUntil[route.to]-s.now, 0)
}

// reportGatewayLinks periodically tells the members that the gateway reaches which ones it does not.
func (s *simulation) reportGatewayLinks() {
	var unreachableMembers []string
	for _, member := range s.members {
		if member.degradation.isCutFromGateway || member.process == nil {
			unreachableMembers = append(unreachableMembers, member.name)
		}
	}
	for _, p := range s.listProcesses() {
		if !p.member.degradation.isCutFromGateway {
			p.run(func() {
				p.node.RecordCallerReport("gateway-0", pb.CallerKind_CALLER_KIND_GATEWAY, unreachableMembers)
			})
		}
	}
	s.schedule(callerReportInterval, s.reportGatewayLinks)
}

func (s *simulation) getWallTime() time.Time { return time.Unix(0, int64(startTime)).Add(s.now) }

// GetWallTime implements consensus.Environment.
func (p *process) GetWallTime() time.Time {
	return p.simulation.getWallTime().Add(p.member.degradation.clockOffset)
}
