package liveness

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// changeLeader starts a new term, whose times count from 0.
func (s *simulation) changeLeader() {
	idleTimes := s.tracker.ListIdleTimes(s.view, s.now)
	s.tracker = Tracker{}
	s.termStart += s.now
	s.now = 0
	s.sample = nil
	s.tracker.InheritIdleTimes(idleTimes, s.view)
}

// newSimulationWithSuspects returns 400 nodes, of which 60 have sent no heartbeat for at least idleTime.
func newSimulationWithSuspects(idleTime time.Duration) *simulation {
	s := newSimulation(400)
	s.advanceTime(2 * timeout)
	s.lastSilent = 60
	s.lastDead = 60
	s.advanceTime(idleTime)
	return s
}

func TestChangeOfLeaderDuringADetectionCostsHalfOfTheTimeout(t *testing.T) {
	s := newSimulationWithSuspects(timeout - interval/2)
	s.changeLeader()
	s.advanceTime(timeout/2 + tick)
	s.expectOffline(t, 60)
}

func TestChangesOfLeaderDoNotShortenTheTimeout(t *testing.T) {
	s := newSimulationWithSuspects(timeout / 2)
	s.changeLeader()
	s.advanceTime(time.Second)
	s.changeLeader()
	s.advanceTime(timeout/2 - time.Second - tick)
	s.expectOffline(t, 0)
	s.advanceTime(2 * tick)
	s.expectOffline(t, 60)
}

func TestDeadNodesGoOfflineHoweverShortTheTermsAre(t *testing.T) {
	for _, termDuration := range []time.Duration{2 * time.Second, 5 * time.Second, 11 * time.Second, 14 * time.Second} {
		// The larger outage needs a probe.
		for _, deadCount := range []ids.NodeAlias{60, 200} {
			s := newSimulation(400)
			s.advanceTime(2 * timeout)
			s.lastSilent = deadCount
			s.lastDead = deadCount
			for elapsed := time.Duration(0); elapsed < timeout+probeTime; elapsed += tick {
				if elapsed%termDuration == 0 {
					s.changeLeader()
				}
				if elapsed == timeout-interval-tick {
					s.expectOffline(t, 0)
				}
				s.advanceTime(tick)
			}
			s.expectOffline(t, deadCount)
		}
	}
}

func TestHeartbeatFromBeforeTheTermIsNoReport(t *testing.T) {
	s := newSimulation(1)
	s.tracker.RecordHeartbeat(Heartbeat{Alias: 1, ContactAge: 8 * time.Second}, s.view.Settings, time.Second)
	if status := s.tracker.GetNodeStatus(1); status.HasHeartbeat {
		t.Errorf("the status is %+v, expected no heartbeat", status)
	}
}

func TestNodeThatOnlyThePreviousLeaderDidNotHearStaysOnline(t *testing.T) {
	s := newSimulationWithSuspects(timeout - interval - tick)
	s.changeLeader()
	s.lastSilent = 0
	for s.now < 2*timeout {
		s.advanceTime(tick)
		s.expectOffline(t, 0)
	}
}

// The list of suspects predates the node's last heartbeat, and its next one first waits for the frozen leader.
func TestSuspectThatReturnedJustBeforeTheLeaderFrozeStaysOnline(t *testing.T) {
	const callTimeout = timeout / 4
	s := newSimulationWithSuspects(timeout - interval - tick)
	s.changeLeader()
	s.advanceTime(interval + callTimeout)
	s.expectOffline(t, 0)
}

func TestStalledLeaderPassesOnNoSuspects(t *testing.T) {
	s := newSimulationWithSuspects(0)
	s.now += timeout
	if suspects := s.tracker.ListIdleTimes(s.view, s.now).Aliases; len(suspects) > 0 {
		t.Errorf("the leader lists %d suspects after its own stall, expected none", len(suspects))
	}
}
