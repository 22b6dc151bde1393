package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/fitness"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func (s *simulation) cutWorker(name string, unreachableMembers ...string) {
	s.cutCaller(name, pb.CallerKind_CALLER_KIND_WORKER, unreachableMembers...)
}

// cutCaller makes a caller report unreachableMembers to all other members, until the run ends.
func (s *simulation) cutCaller(name string, kind pb.CallerKind, unreachableMembers ...string) {
	for _, p := range s.listProcesses() {
		if !slices.Contains(unreachableMembers, p.member.name) {
			p.run(func() { p.node.RecordCallerReport(name, kind, unreachableMembers) })
		}
	}
	s.schedule(callerReportInterval, func() { s.cutCaller(name, kind, unreachableMembers...) })
}

func (s *simulation) listDemotedMembers() (names []string) {
	for _, p := range s.listProcesses() {
		if fitness.IsDemoted(p.node.GetFitnessStatus().State) {
			names = append(names, p.member.name)
		}
	}
	return names
}

func TestLeaderThatOnlyAWorkerCannotReachLeadsOnceTheGatewayLosesTheOthers(t *testing.T) {
	runFitnessScenario(t, 7, 3, func(s *simulation) {
		const group = ids.GroupID(1)
		leader := s.makeFollowersRecentlyUnfit(group)
		s.cutWorker("worker-0", leader.name)
		s.advance(adaptationTimeout)
		if !leader.hasProblem(fitness.CauseCallerLink) {
			failf("%s does not report %s", leader.name, fitness.CauseCallerLink)
		}
		for _, replica := range s.histories[group].current.state.Configuration.Replicas {
			s.findMember(replica.Member).degradation.isCutFromGateway = replica.Member != leader.name
		}
		s.advance(2 * adaptationTimeout)
		if actual := s.listLeaders(group)[0].member; actual != leader {
			failf("%s leads group %s and cannot serve the gateway, expected %s", actual.name, group, leader.name)
		}
	})
}

func TestGroupReturnsToTheMemberThatMostGatewaysReach(t *testing.T) {
	runFitnessScenario(t, 7, 3, func(s *simulation) {
		const group = ids.GroupID(1)
		leader := s.makeFollowersRecentlyUnfit(group)
		s.cutCaller("gateway-1", pb.CallerKind_CALLER_KIND_GATEWAY, leader.name)
		s.advance(adaptationTimeout)
		var followerNames []string
		for _, replica := range s.histories[group].current.state.Configuration.Replicas {
			if replica.Member != leader.name {
				followerNames = append(followerNames, replica.Member)
			}
		}
		s.cutCaller("gateway-2", pb.CallerKind_CALLER_KIND_GATEWAY, followerNames...)
		s.cutCaller("gateway-3", pb.CallerKind_CALLER_KIND_GATEWAY, followerNames...)
		s.advance(2 * adaptationTimeout)
		if actual := s.listLeaders(group)[0].member; actual != leader {
			failf("%s leads group %s, expected %s, which one more gateway reaches", actual.name, group, leader.name)
		}
		// The replicas receive nothing from these gateways, so their own counts would differ.
		for _, name := range []string{"gateway-4", "gateway-5"} {
			s.cutCaller(name, pb.CallerKind_CALLER_KIND_GATEWAY, append(followerNames, leader.name)...)
		}
		s.advance(adaptationTimeout)
		s.expectNoElectionFor(3 * time.Minute)
	})
}

func TestMinorityOfTheWorkersMovesNoLeader(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		for index := range 6 {
			if index < 2 {
				s.cutWorker(fmt.Sprintf("worker-%d", index), "member-0")
			} else {
				s.cutWorker(fmt.Sprintf("worker-%d", index))
			}
		}
		s.expectNoElectionFor(30 * time.Second)
		s.cutWorker("worker-6", "member-0")
		s.cutWorker("worker-7", "member-0")
		s.waitUntil("the member that half of the workers lack leads nothing", adaptationTimeout, func() bool {
			return s.members[0].countLedGroups() == 0
		})
	})
}

func TestCallerLinksDemoteOnlyAMinority(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		expectDemoted := func(expected ...string) {
			s.advance(40 * time.Second)
			if actual := s.listDemotedMembers(); !slices.Equal(actual, expected) {
				failf("the demoted members are %v, expected %v", actual, expected)
			}
		}
		s.cutWorker("worker-0", "member-0", "member-1")
		s.cutWorker("worker-1", "member-2", "member-3")
		expectDemoted("member-0", "member-1")
		if !s.members[3].hasProblem(fitness.CauseBrokenLink) {
			failf("member-3 reports no problem, expected %s", fitness.CauseBrokenLink)
		}
		s.members[3].degradation.isCutFromGateway = true
		expectDemoted("member-0", "member-3")
	})
}

func TestOneGatewayWithSeveralBadLinksDemotesNoMember(t *testing.T) {
	runFitnessScenario(t, 7, 3, func(s *simulation) {
		s.cutCaller("gateway-1", pb.CallerKind_CALLER_KIND_GATEWAY)
		s.cutCaller("gateway-2", pb.CallerKind_CALLER_KIND_GATEWAY, "member-0", "member-1", "member-2")
		s.expectNoElectionFor(30 * time.Second)
		s.cutCaller("gateway-3", pb.CallerKind_CALLER_KIND_GATEWAY, "member-1")
		s.advance(adaptationTimeout)
		if actual := s.listDemotedMembers(); !slices.Equal(actual, []string{"member-1"}) {
			failf("the demoted members are %v, expected member-1, which two gateways report", actual)
		}
	})
}

func TestSmallFractionOfTheGatewaysDemotesNoMember(t *testing.T) {
	runFitnessScenario(t, 5, 5, func(s *simulation) {
		for index := range 12 {
			s.cutCaller(fmt.Sprintf("healthy-gateway-%d", index), pb.CallerKind_CALLER_KIND_GATEWAY)
		}
		s.advance(time.Second)
		s.cutCaller("gateway-1", pb.CallerKind_CALLER_KIND_GATEWAY, "member-0")
		s.expectNoElectionFor(30 * time.Second)
		s.cutCaller("gateway-2", pb.CallerKind_CALLER_KIND_GATEWAY, "member-0")
		s.waitUntil("the member that two gateways report leads nothing", adaptationTimeout, func() bool {
			return s.members[0].countLedGroups() == 0
		})
	})
}
