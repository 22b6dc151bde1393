package simulation

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const maxMemberCount = 9

type fault struct {
	name string
	// inject reports whether the fault was applicable.
	inject func(s *simulation, target *member, duration time.Duration) bool
}

var faults = []fault{
	{"crash", (*simulation).injectCrash},
	{"crash_all", (*simulation).injectTotalCrash},
	{"drain", (*simulation).injectDrain},
	{"pause", (*simulation).injectPause},
	{"disk_stall", (*simulation).injectDiskStall},
	{"wipe", (*simulation).injectWipe},
	{"rollback", (*simulation).injectRollback},
	{"isolation", (*simulation).injectIsolation},
	{"one_way_partition", (*simulation).injectOneWayPartition},
	{"kill", (*simulation).injectKill},
	{"false_refusal", (*simulation).injectFalseRefusal},
	{"membership_change", (*simulation).injectMembershipChange},
	newDegradationFault("delay"),
	newDegradationFault("packet_loss"),
	newDegradationFault("slow_disk"),
	newDegradationFault("clock_skew"),
	newDegradationFault("gateway_cut"),
	newDegradationFault("control_cut"),
}

// runFaults draws a weight for each fault, so that some runs omit it and others are
// dominated by it.
func (s *simulation) runFaults(candidates []fault, totalDuration time.Duration) {
	enabled := []fault{choose(s.random, candidates...)}
	for _, candidate := range candidates {
		enabled = append(enabled, slices.Repeat([]fault{candidate}, choose(s.random, 0, 1, 1, 3))...)
	}
	for end := s.now + totalDuration; s.now < end; {
		s.advance(s.drawDelay(s.parameters.faultInterval))
		s.clearDamage()
		choose(s.random, s.members...).saveDisk()
		target := choose(s.random, s.members...)
		if leaders := s.listLeaders(s.chooseGroup()); len(leaders) > 0 && s.random.IntN(3) == 0 {
			target = choose(s.random, leaders...).member
		}
		chosen := choose(s.random, enabled...)
		duration := s.drawDelay(choose(s.random, 50*time.Millisecond, 500*time.Millisecond, 3*time.Second))
		if target.process != nil && chosen.inject(s, target, duration) {
			s.report["fault_"+chosen.name]++
			s.logger.Info("injected fault", "fault", chosen.name, "target", target.name, "duration", duration)
		}
	}
}

func (s *simulation) injectCrash(target *member, duration time.Duration) bool {
	target.crash()
	s.schedule(duration, target.start)
	return true
}

// injectKill is a crash whose machine keeps running and refuses connections.
func (s *simulation) injectKill(target *member, duration time.Duration) bool {
	s.injectCrash(target, duration)
	for _, observer := range s.members {
		s.reportRefusals(observer, target, duration)
	}
	return true
}

// injectFalseRefusal makes any subset of the members suspect target, which keeps running.
func (s *simulation) injectFalseRefusal(target *member, duration time.Duration) bool {
	for _, observer := range s.members {
		if s.random.IntN(3) != 0 {
			s.reportRefusals(observer, target, duration)
		}
	}
	return true
}

func (s *simulation) injectTotalCrash(_ *member, duration time.Duration) bool {
	for _, member := range s.members {
		s.injectCrash(member, s.drawDelay(duration/4))
	}
	return true
}

func (s *simulation) injectDrain(target *member, duration time.Duration) bool {
	draining := target.process
	draining.run(draining.node.Drain)
	s.schedule(s.drawDelay(time.Second), func() {
		if target.process == draining {
			s.injectCrash(target, duration)
		}
	})
	return true
}

func (s *simulation) injectPause(target *member, duration time.Duration) bool {
	target.process.isPaused = true
	s.schedule(duration, target.process.resume)
	return true
}

func (s *simulation) injectDiskStall(target *member, duration time.Duration) bool {
	target.process.diskStalledUntil = s.now + duration
	return true
}

// damageDisk enforces the fault model: fewer than half of the replicas have lost
// data at any time. Beyond that, no protocol can keep every acknowledged entry.
// While a voter is demoted, the last of those losses can cost the quorum, but no entry.
func (s *simulation) damageDisk(target *member, duration time.Duration, damage func()) bool {
	damagedCount := 0
	for _, member := range s.members {
		if member.isDamaged || member == target {
			damagedCount++
		}
	}
	damageLimit := s.parameters.replicaCount / 2
	if s.parameters.preservesQuorum && s.hasDemotedVoter() {
		damageLimit--
	}
	if damagedCount > damageLimit {
		return false
	}
	s.injectCrash(target, duration)
	target.isDamaged = true
	damage()
	return true
}

func (s *simulation) hasDemotedVoter() bool {
	return slices.ContainsFunc(s.histories, func(h *history) bool { return h.current.state.Configuration.AllowsPartialPoll })
}

func (s *simulation) injectWipe(target *member, duration time.Duration) bool {
	return s.damageDisk(target, duration, func() { target.disk = newDisk(len(s.histories)) })
}

// injectRollback restores an older copy of the log, of the state, or of both.
func (s *simulation) injectRollback(target *member, duration time.Duration) bool {
	return len(target.savedDisks) > 0 && s.damageDisk(target, duration, func() {
		age := choose(s.random, 0, s.random.IntN(len(target.savedDisks)))
		saved := target.savedDisks[len(target.savedDisks)-1-age].clone()
		switch s.random.IntN(6) {
		case 0:
			target.disk.logs = saved.logs
		case 1:
			target.disk.stores = saved.stores
		default:
			target.disk = saved
		}
	})
}

// clearDamage ends the damage of the members whose replicas have all recovered or
// been replaced, in a configuration that all its voters know to be committed.
func (s *simulation) clearDamage() {
	for _, member := range s.members {
		member.isDamaged = member.isDamaged && slices.ContainsFunc(s.histories, func(h *history) bool {
			configuration := h.current.state.Configuration
			voterCount := 0
			if configuration.AllowsPartialPoll {
				voterCount++ // The demoted voter counts, because a quorum has kept its size.
			}
			for _, replica := range configuration.Replicas {
				if replica.Member == member.name && !member.hasRecovered(h.group, replica) {
					return true
				}
				if replica.IsVoter &&
					s.findMember(replica.Member).disk.logs[h.group].header.GetCommitIndex() >= configuration.Index {
					voterCount++
				}
			}
			return voterCount < s.parameters.replicaCount
		})
	}
}

func (m *member) hasRecovered(group ids.GroupID, replica *pb.Replica) bool {
	if m.process == nil {
		return false
	}
	status := m.process.node.GetGroupStatus(group)
	return status.ReplicaId == replica.Id && status.State != pb.ReplicaState_REPLICA_STATE_PASSIVE
}

func (s *simulation) injectIsolation(target *member, duration time.Duration) bool {
	for _, other := range s.members {
		s.network.blockedUntil[link{target, other}] = s.now + duration
		s.network.blockedUntil[link{other, target}] = s.now + duration
	}
	return true
}

func (s *simulation) injectOneWayPartition(target *member, duration time.Duration) bool {
	for _, other := range s.members {
		if s.random.IntN(3) != 0 {
			s.network.blockedUntil[choose(s.random, link{target, other}, link{other, target})] = s.now + duration
		}
	}
	return true
}

func (s *simulation) injectMembershipChange(target *member, _ time.Duration) bool {
	leaders := s.listLeaders(ids.ControlGroup)
	if len(leaders) == 0 {
		return false
	}
	change := consensus.RemoveMember(target.name, false)
	if len(s.members) < maxMemberCount && s.random.IntN(3) != 0 {
		added := s.addMember()
		added.start()
		change = choose(
			s.random,
			consensus.AddMember(added.name, added.name),
			consensus.ReplaceMember(target.name, added.name, added.name),
		)
	} else if s.random.IntN(2) == 0 {
		change = consensus.AddMember(target.name, target.name)
	}
	leader := choose(s.random, leaders...)
	leader.run(func() { leader.node.ChangeMembership(s.appendZones(change), func(any, error) {}) })
	return true
}
