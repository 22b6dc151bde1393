package simulation

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
)

func TestMemberBelowMinimumVersionIsRefusedUntilItIsUpgraded(t *testing.T) {
	runScenario(t, 2, 2, 2, func(s *simulation) {
		outdated := s.members[0]
		outdated.featureVersion = feature.Minimum - 1
		s.injectCrash(outdated, 0)
		s.injectCrash(s.members[1], 0)
		s.expectNoLeaderFor(10*time.Second, "has feature version 2, and the minimum is 3")

		outdated.featureVersion = 0
		s.injectCrash(outdated, 0)
		s.waitUntilAllServed(healingTimeout)
	})
}
