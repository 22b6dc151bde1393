package simulation

import (
	"testing"
	"time"
)

func TestMemberSlowsDownForTheApplyOfMostPeers(t *testing.T) {
	runScenario(t, 5, 5, 3, func(s *simulation) {
		isBehind := func() bool { return s.members[0].process.node.IsApplyBehind() }
		s.members[1].degradation.shardApplyDelay = 5 * time.Second
		s.waitUntil("the slow member is behind", 10*time.Second, s.members[1].process.node.IsApplyBehind)
		for range 50 {
			s.advance(100 * time.Millisecond)
			if isBehind() {
				failf("%s slows down for one slow peer, expected that only for most of them", s.members[0].name)
			}
		}
		for _, slow := range s.members[2:] {
			slow.degradation.shardApplyDelay = 5 * time.Second
		}
		s.waitUntil("the fast member slows down", 10*time.Second, isBehind)
	})
}
