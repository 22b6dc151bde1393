package simulation

import (
	"fmt"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// heal ends all faults. It does not restart a running process, so a stuck one stays stuck.
func (s *simulation) heal() {
	s.logger.Info("healing")
	s.network = network{latency: s.network.latency}
	for _, member := range s.members {
		member.degradation = degradation{}
		clear(member.sendStalledUntil)
		member.start()
		if member.process != nil {
			member.process.resume()
			member.process.diskStalledUntil = 0
		}
	}
}

func (s *simulation) waitUntil(description string, timeout time.Duration, condition func() bool) {
	for deadline := s.now + timeout; !condition(); s.advance(consensus.TickInterval / 4) {
		if s.now > deadline {
			failf("timeout after %s waiting until %s\n%s", timeout, description, s.describeCluster())
		}
	}
}

func (s *simulation) describeCluster() string {
	var text strings.Builder
	for _, history := range s.histories {
		fmt.Fprintf(&text, "%s: %v\n", history.group, history.current.state)
		for _, process := range s.listProcesses() {
			fmt.Fprintf(&text, "  %s: %v\n", process.member.name, process.node.GetGroupStatus(history.group))
		}
	}
	return text.String()
}

// isSettled reports whether every group has one leader and its intended replicas,
// all recovered, and whether every removed member is gone and no other has failed.
func (s *simulation) isSettled() bool {
	for _, member := range s.getMembership().Members {
		if member.IsLeaving || member.IsFailed {
			return false
		}
	}
	for _, history := range s.histories {
		leaders := s.listLeaders(history.group)
		if len(leaders) != 1 || !leaders[0].node.GetGroupStatus(history.group).IsSettled {
			return false
		}
		for _, replica := range history.current.state.Configuration.Replicas {
			if !s.findMember(replica.Member).hasRecovered(history.group, replica) {
				return false
			}
		}
	}
	return true
}

// waitUntilServed waits until a request to the leader of group succeeds.
func (s *simulation) waitUntilServed(
	group ids.GroupID, timeout time.Duration, request func(*process, ids.GroupID, func()),
) {
	isServed := false
	s.waitUntil(fmt.Sprintf("group %s serves a request", group), timeout, func() bool {
		if isServed {
			return true
		}
		for _, leader := range s.listLeaders(group) {
			request(leader, group, func() { isServed = true })
		}
		return false
	})
}

func (s *simulation) checkLiveness() {
	s.waitUntil("the cluster has settled", healingTimeout, s.isSettled)
	for _, history := range s.histories {
		timeBefore := history.current.state.Time
		s.waitUntilServed(history.group, healingTimeout, (*process).propose)
		s.waitUntilServed(history.group, healingTimeout, (*process).read)
		final := history.current.state
		s.waitUntil("every replica is up to date and the time advances", healingTimeout, func() bool {
			return history.current.state.Time > timeBefore && s.hasConverged(history, final)
		})
	}
}

func (s *simulation) hasConverged(history *history, final *pb.AppliedState) bool {
	for _, replica := range history.current.state.Configuration.Replicas {
		process := s.findMember(replica.Member).process
		if process == nil || process.stores[history.group].state.GetIndex() < final.Index ||
			!process.views[history.group].IsCurrent {
			return false
		}
		history.checkStore(replica.Member, process.stores[history.group])
	}
	return true
}
