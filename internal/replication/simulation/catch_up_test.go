package simulation

import (
	"slices"
	"testing"
	"time"
)

// restartWithRetention restarts the members in turn with another Config.RetainedLogBytes.
func (s *simulation) restartWithRetention(retainedLogBytes int) {
	s.parameters.retainedLogBytes = retainedLogBytes
	for _, member := range s.members {
		s.injectCrash(member, 0)
		s.checkLiveness()
	}
}

// waitUntilSnapshotsAreNeeded returns once no other log reaches back to that of lagging, in any group.
func (s *simulation) waitUntilSnapshotsAreNeeded(lagging *member) {
	s.waitUntil("the logs are truncated", 2*time.Minute, func() bool {
		return !slices.ContainsFunc(s.histories, func(h *history) bool {
			lastIndex := lagging.disk.logs[h.group].header.GetLastIndex()
			return slices.ContainsFunc(s.members, func(other *member) bool {
				return other != lagging && other.disk.logs[h.group].header.GetBaseIndex() <= lastIndex
			})
		})
	})
}

func TestNewLeaderSendsSnapshotBeforeItsFirstCommit(t *testing.T) {
	runScenario(t, 3, 3, 3, func(s *simulation) {
		s.restartWithRetention(0)
		s.injectIsolation(s.members[2], time.Hour)
		s.waitUntilSnapshotsAreNeeded(s.members[2])
		s.members[0].crash()
		clear(s.network.blockedUntil)
		s.waitUntilAllServed(10 * time.Second)
	})
}
