package liveness

import (
	"testing"
	"time"
)

// changeLeader starts a new term, whose times count from 0.
func (s *simulation) changeLeader() {
	suspects := s.tracker.ListSuspects(s.view, s.now)
	s.tracker = Tracker{}
	s.now = 0
	s.sample = nil
	s.tracker.InheritSuspects(suspects, s.view)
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
	s.advanceTime(timeout/2 - tick)
	s.expectOffline(t, 0)
	s.advanceTime(2 * tick)
	s.expectOffline(t, 60)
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
	if suspects := s.tracker.ListSuspects(s.view, s.now); len(suspects) > 0 {
		t.Errorf("the leader lists %d suspects after its own stall, expected none", len(suspects))
	}
}
