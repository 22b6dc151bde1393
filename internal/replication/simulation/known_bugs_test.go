package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func expectKnownBug(t *testing.T, bug testcheck.KnownBug, memberCount int, scenario func(*simulation)) {
	testcheck.ExpectFailure(t, bug, func() error {
		_, err := executeScenario(Config{Seed: 1, Workload: ChecksumWorkload{}}, memberCount, 3, 2, scenario)
		return err
	})
}

func TestRunningMajorityServesAfterARestart(t *testing.T) {
	bug := testcheck.KnownBug{Name: "history-6", ExpectedError: errors.New("two of three replicas elect no leader")}
	expectKnownBug(t, bug, 3, func(s *simulation) {
		s.members[0].crash()
		s.injectCrash(s.members[1], 0)
		s.advance(45 * time.Second)
		if !s.hasAllLeaders() {
			failf("%w", bug.ExpectedError)
		}
	})
}

// loseTwoDisksAfterAnOutage calls check 45 s after two members have returned and two others have lost their disks.
func loseTwoDisksAfterAnOutage(config Config, outageDuration time.Duration, check func(*simulation)) (Report, error) {
	s := newReliableSimulation(config, 5, 1)
	s.isUpgraded = true
	return s.executeOnSettledCluster(5, func(s *simulation) {
		s.waitUntilUpgraded()
		s.members[0].crash()
		s.members[1].crash()
		s.advance(outageDuration)
		s.injectWipe(s.members[2], 0)
		s.injectWipe(s.members[3], 0)
		s.members[0].start()
		s.members[1].start()
		s.advance(45 * time.Second)
		check(s)
	})
}

func TestGroupOfFiveSurvivesTwoLostDisksAtTheEndOfAnOutage(t *testing.T) {
	loseDisks := func(outageDuration time.Duration, leaderlessError error) error {
		_, err := loseTwoDisksAfterAnOutage(Config{Seed: 1, Workload: ChecksumWorkload{}}, outageDuration, func(s *simulation) {
			if !s.hasAllLeaders() {
				failf("%w", leaderlessError)
			}
		})
		return err
	}
	testcheck.RequireNoError(t, loseDisks(time.Second, errors.New("no leader was elected although no voter was demoted")))
	bug := testcheck.KnownBug{Name: "partial-polls", ExpectedError: errors.New("three intact replicas of five elect no leader")}
	testcheck.ExpectFailure(t, bug, func() error { return loseDisks(demotionTimeout, bug.ExpectedError) })
}

func TestOverrideAfterTwoLostDisksBesideADemotedVoterLosesNoEntry(t *testing.T) {
	runSeeds(t, 3, func(config Config) (Report, error) {
		return loseTwoDisksAfterAnOutage(config, demotionTimeout, func(s *simulation) {
			previous := s.histories[ids.ControlGroup]
			s.continueWith(s.members...)
			continued := s.histories[ids.ControlGroup]
			if continued == previous {
				failf("the history has epoch %d, expected a new one", continued.epoch)
			}
			for index, expected := range previous.entries {
				if actual := continued.entries[index]; !proto.Equal(actual, expected) {
					failf("entry %d is %v after the override, expected %v", index, actual, expected)
				}
			}
		})
	})
}

func TestSparesReplaceHalfOfTheMembers(t *testing.T) {
	bug := testcheck.KnownBug{Name: "consensus-5", ExpectedError: errors.New("no member is marked as failed")}
	testcheck.ExpectFailure(t, bug, func() error {
		s := newZoneSimulation(Config{Seed: 1, Workload: ChecksumWorkload{}}, 3)
		s.isUpgraded = true
		_, err := s.executeOnSettledCluster(6, func(s *simulation) {
			controlVoters := s.listVoters(ids.ControlGroup)
			for _, member := range s.members {
				if !slices.Contains(controlVoters, member) {
					member.crash()
				}
			}
			s.advance(2 * replacementTimeout)
			if !slices.ContainsFunc(s.getMembership().Members, (*pb.Member).GetIsFailed) {
				failf("%w", bug.ExpectedError)
			}
		})
		return err
	})
}
