package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const zoneCount = 3

// zoneRoundTrips is indexed by the zones of two members.
var zoneRoundTrips = [zoneCount][zoneCount]time.Duration{
	{0, 30 * time.Millisecond, 70 * time.Millisecond},
	{30 * time.Millisecond, 0, 50 * time.Millisecond},
	{70 * time.Millisecond, 50 * time.Millisecond, 0},
}

const (
	// outageFactor lengthens a fault, so that it often exceeds parameters.replacementTimeout.
	outageFactor = 5
	// hungDiskDuration exceeds the age from which a write counts as an outage.
	hungDiskDuration = 18 * time.Second
)

var zoneFaults = []fault{
	newZoneFault("zone_crash", (*simulation).injectCrash),
	newZoneFault("zone_pause", (*simulation).injectPause),
	{"zone_partition", func(s *simulation, target *member, duration time.Duration) bool {
		s.partitionMembers(s.listZoneMembers(target.zone), outageFactor*duration)
		return true
	}},
	newLongFault("long_crash", (*simulation).injectCrash),
	newLongFault("long_isolation", (*simulation).injectIsolation),
	newLongFault("long_rollback", (*simulation).injectRollback),
	{"hung_disk", func(s *simulation, target *member, duration time.Duration) bool {
		return s.injectDiskStall(target, hungDiskDuration+duration)
	}},
	{"low_space", func(s *simulation, target *member, duration time.Duration) bool {
		node := target.process.node
		node.SetLowOnSpace(true)
		s.schedule(outageFactor*duration, func() { node.SetLowOnSpace(false) })
		return true
	}},
}

func newLongFault(name string, inject func(*simulation, *member, time.Duration) bool) fault {
	return fault{name, func(s *simulation, target *member, duration time.Duration) bool {
		return inject(s, target, outageFactor*duration)
	}}
}

func newZoneFault(name string, inject func(*simulation, *member, time.Duration) bool) fault {
	return newLongFault(name, func(s *simulation, target *member, duration time.Duration) bool {
		for _, member := range s.listZoneMembers(target.zone) {
			if member.process != nil {
				inject(s, member, duration)
			}
		}
		return true
	})
}

// RunWithZones is Run for members in distant zones that replace each other after a short outage.
func RunWithZones(config Config) (Report, error) {
	s := newSimulation(config)
	s.parameters.hasZones = true
	s.parameters.replacementTimeout = choose(s.random, 500*time.Millisecond, 2*time.Second, 5*time.Second)
	return s.execute(func() {
		s.foundCluster(s.parameters.replicaCount + choose(s.random, 1, 2, 3, 4))
		s.repeat(time.Second, func() { s.report["substitute_voter_seconds"] += s.countSubstituteVoters() })
		s.repeat(consensus.TickInterval, func() { s.report["joint_configuration_ticks"] += s.countJointConfigurations() })
		s.runFaults(slices.Concat(faults, zoneFaults), faultDuration)
		s.heal()
		s.checkLiveness()
	})
}

// getReplacementTimeout returns the setting in the local control state, or else its default.
func (p *process) getReplacementTimeout() time.Duration {
	if p.stores[ids.ControlGroup].state == nil {
		return settings.CoordinatorReplaceAfter.Get(settings.Values{})
	}
	return p.simulation.parameters.replacementTimeout
}

func (s *simulation) drawZoneDelay(route link) time.Duration {
	delay := zoneRoundTrips[route.from.zone][route.to.zone] / 2
	if delay > 0 && s.network.zoneQueueDelay > 0 {
		delay += s.drawDelay(s.network.zoneQueueDelay)
	}
	return delay
}

func (s *simulation) getMembership() *pb.Membership {
	return s.histories[ids.ControlGroup].current.state.Membership
}

// listVoters returns the members that vote in the committed configuration of group.
func (s *simulation) listVoters(group ids.GroupID) (voters []*member) {
	for _, replica := range s.histories[group].current.state.Configuration.Replicas {
		if replica.IsVoter {
			voters = append(voters, s.findMember(replica.Member))
		}
	}
	return voters
}

func (s *simulation) countSubstituteVoters() (voterCount int) {
	for group, assignment := range s.getMembership().Assignments {
		for _, substitution := range assignment.Substitutions {
			if slices.Contains(s.listVoters(ids.GroupID(group)), s.findMember(substitution.Substitute)) {
				voterCount++
			}
		}
	}
	return voterCount
}

func (s *simulation) countJointConfigurations() (groupCount int) {
	isChanging := func(replica *pb.Replica) bool { return replica.Transition != pb.VoterTransition_VOTER_TRANSITION_NONE }
	for _, history := range s.histories {
		if slices.ContainsFunc(history.current.state.Configuration.Replicas, isChanging) {
			groupCount++
		}
	}
	return groupCount
}

func (s *simulation) listZoneMembers(zone int) []*member {
	return slices.DeleteFunc(slices.Clone(s.members), func(candidate *member) bool { return candidate.zone != zone })
}

func (m *member) getZoneName() string {
	if !m.simulation.parameters.hasZones {
		return ""
	}
	return fmt.Sprintf("zone-%d", m.zone)
}

// appendZones returns change, followed by the assignment of each member's zone.
func (s *simulation) appendZones(change consensus.MembershipChange) consensus.MembershipChange {
	return func(membership *pb.Membership) error {
		err := change(membership)
		for _, member := range membership.Members {
			member.Zone = s.findMember(member.Name).getZoneName()
		}
		return err
	}
}

// partitionMembers blocks the messages between side and all other members.
func (s *simulation) partitionMembers(side []*member, duration time.Duration) {
	for _, inside := range side {
		for _, outside := range s.members {
			if !slices.Contains(side, outside) {
				s.network.blockedUntil[link{inside, outside}] = s.now + duration
				s.network.blockedUntil[link{outside, inside}] = s.now + duration
			}
		}
	}
}
