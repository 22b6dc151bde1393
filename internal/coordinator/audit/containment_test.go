package audit

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// A node that lacks a piece stalls its challenge, or is offline at the first attempt.
// It stays offline while the coordinator fails over and the segment is deleted.
func TestOfflineNodeIsAskedForTheSamePieceOnReturn(t *testing.T) {
	for name, isOfflineAtFirst := range map[string]bool{"stalls": false, "offline at the first attempt": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 200)
			h.runFor(2 * time.Minute)
			h.setOffline(isOfflineAtFirst)
			h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
			h.runUntil("contained", 2*time.Minute, func() bool { return h.getFacts(subject).HasAny(fleet.Contained) })
			owed := h.getReputation().Pending[0].Challenge

			h.setOffline(true)
			h.runFor(30 * time.Minute)
			before := h.getReputation()
			h.failOver()
			if after := h.getReputation(); !reflect.DeepEqual(after, before) {
				t.Fatalf("reputation after the failover is %+v, expected %+v", after, before)
			}
			h.deleteSegment(owed.Piece.Segment)
			h.runFor(30 * time.Minute)
			if count := len(h.getReputation().Pending); count != reputation.MaxOpenChallenges ||
				h.state.AllowsGarbageCollection(subject) {
				t.Fatalf("node owes %d challenges, expected %d and no garbage collection",
					count, reputation.MaxOpenChallenges)
			}

			h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
				if challenge.Piece == owed.Piece {
					return reputation.OutcomeNotFound
				}
				return reputation.OutcomePassed
			}
			h.setOffline(false)
			h.runFor(stepDuration)
			if nodeReputation := h.getReputation(); nodeReputation.Failed != 1 ||
				nodeReputation.Failures[0].Challenge != owed ||
				len(nodeReputation.Pending) != 0 {
				t.Fatalf("reputation is %+v, expected no pending challenge and one failure of %+v",
					nodeReputation, owed)
			}
			h.requireNoPenalty(subject)
		})
	}
}

func TestNodeThatNeverAnswersAPendingChallengeIsDisqualified(t *testing.T) {
	h := newHarness(t, 50)
	h.setSetting("node.offline_disqualify_after", "2h")
	h.setOffline(true)
	h.runFor(115 * time.Minute)
	h.requireNoPenalty()
	h.runUntil("disqualified", 30*time.Minute, func() bool { return h.getFacts(subject).HasAny(fleet.Disqualified) })
}

func TestOutageOfMostNodesDoesNotCountTowardTheAbsenceLimit(t *testing.T) {
	h := newHarness(t, 50)
	h.setSetting("node.offline_disqualify_after", "40m")
	h.runFor(time.Minute)
	h.setOffline(true)
	for alias := ids.NodeAlias(1); alias <= testNodeCount; alias++ {
		h.behaviors[alias] = answerAlways(reputation.OutcomeUnanswered)
	}
	h.runFor(45 * time.Minute)
	clear(h.behaviors)
	h.runFor(25 * time.Minute)
	if !h.service.HasUnexpiredAbsence(subject) {
		t.Fatal("HasUnexpiredAbsence is false 25 minutes after the outage, expected true")
	}
	h.runUntil("the absence limit", 16*time.Minute, func() bool { return !h.service.HasUnexpiredAbsence(subject) })
}

// Challenges for a held piece and for a lost piece both time out, in either order.
func TestAnsweringOnePendingChallengeDoesNotExemptAnother(t *testing.T) {
	for name, lostIndex := range map[string]int{"lost piece first": 0, "held piece first": 1} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 200)
			h.runFor(2 * time.Minute)
			h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
			h.runUntil("two pending challenges",
				5*time.Minute, func() bool { return len(h.getReputation().Pending) >= 2 })
			lost := h.getReputation().Pending[lostIndex].Challenge
			h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
				if challenge.ID == lost.ID {
					return reputation.OutcomeUnanswered
				}
				return reputation.OutcomePassed
			}
			h.runUntil("one pending challenge", time.Minute, func() bool { return len(h.getReputation().Pending) == 1 })
			if !h.getFacts(subject).HasAny(fleet.Contained) || h.getReputation().Pending[0].ID != lost.ID {
				t.Fatalf("facts are %b and pending challenges %+v, expected containment for %+v", h.getFacts(subject),
					h.getReputation().Pending, lost)
			}
			h.runUntil("a failure", 12*time.Minute, func() bool { return h.getReputation().Failed == 1 })
			lostPieces, _ := h.listPieces(subject)
			if failure := h.getReputation().Failures[0]; failure.Cause != reputation.OutcomeWithheld ||
				!slices.Equal(lostPieces, []ids.PieceID{lost.Piece}) {
				t.Fatalf("failure is %+v and lost pieces are %v, expected %v withheld", failure, lostPieces, lost.Piece)
			}
		})
	}
}

// A wiped node requests an exit and answers everything with a generic error.
func TestExitDoesNotEndPendingChallenges(t *testing.T) {
	h := newHarness(t, 200)
	h.setSetting("containment.deadline", "30m")
	h.setSetting("reputation.disqualify_delay", "10m")
	h.proposeCore(
		&controlpb.Command{
			Operation: &controlpb.Command_RequestExit{RequestExit: &controlpb.RequestExit{Alias: uint32(subject)}},
		},
	)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.runUntil("a pending challenge", 2*time.Minute, func() bool { return h.hasPending() })
	h.runUntil("disqualified", time.Hour, func() bool {
		_, err := control.ProposeCore(t.Context(), h.groups.GetGroup(ids.ControlGroup), &controlpb.Command{
			Operation: &controlpb.Command_MarkExited{
				MarkExited: &controlpb.MarkExited{Alias: uint32(subject), MinScanEpoch: 1 << 40},
			},
		})
		if !errors.Is(err, controlerror.ErrExitBlocked) {
			t.Fatalf("MarkExited returned %v, expected %v", err, controlerror.ErrExitBlocked)
		}
		return h.getFacts(subject).HasAny(fleet.Disqualified)
	})
	if cause := h.getReputation().Failures[0].Cause; cause != reputation.OutcomeDeadlineExceeded {
		t.Fatalf("cause is %s, expected %s", cause, reputation.OutcomeDeadlineExceeded)
	}
}

// An honest node's disk hangs for hours while its heartbeats continue, then recovers.
func TestNodeWithAHungDiskRecoversWithoutPenalty(t *testing.T) {
	h := newHarness(t, 200)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.runFor(15 * time.Minute)
	if facts := h.getFacts(subject); facts.IsEligible() || facts.IsPaid() {
		t.Fatalf("facts are %b after 15 minutes, expected no uploads and no pay", facts)
	}
	h.runFor(3 * time.Hour)
	delete(h.behaviors, subject)
	h.runUntil("eligible", time.Minute, func() bool { return h.getFacts(subject).IsEligible() })
	h.requireNoPenalty()
}

// The worker reaches only a tenth of the nodes for longer than the deadline.
func TestDisconnectedWorkerPenalizesNobody(t *testing.T) {
	h := newHarness(t, 50)
	h.setSetting("containment.deadline", "5m")
	h.runFor(5 * time.Minute)
	for alias := ids.NodeAlias(testNodeCount/10 + 1); alias <= testNodeCount; alias++ {
		h.behaviors[alias] = answerAlways(reputation.OutcomeUnanswered)
	}
	h.runFor(15 * time.Minute)
	h.failOver()
	h.runFor(15 * time.Minute)
	h.requireNoPenalty()
	if status := h.getStatus(); !status.BreakerOpen || len(status.Alerts) == 0 || status.OwedChallenges == 0 ||
		h.service.AllowsDisqualification() {
		t.Fatalf("status is %v, expected the circuit breaker, an alert and pending challenges", status)
	}
	clear(h.behaviors)
	h.runFor(3 * time.Minute)
	h.requireNoPenalty()
	if status := h.getStatus(); status.BreakerOpen || status.OwedChallenges != 0 ||
		!h.service.AllowsDisqualification() {
		t.Fatalf("status is %v, expected no circuit breaker and no pending challenges", status)
	}
}

func TestFailoverDuringAMinorityOutageDoesNotOpenTheCircuitBreaker(t *testing.T) {
	h := newHarness(t, 50)
	h.runFor(2 * time.Minute)
	for alias := ids.NodeAlias(1); alias <= testNodeCount*4/10; alias++ {
		h.behaviors[alias] = answerAlways(reputation.OutcomeUnanswered)
	}
	h.runFor(3 * time.Minute)
	h.failOver()
	for range 3 * time.Minute / stepDuration {
		h.runFor(stepDuration)
		if status := h.getStatus(); status.BreakerOpen {
			t.Fatalf("status is %v with 40%% of the nodes unreachable, expected no circuit breaker", status)
		}
	}
}

func TestProbesOfALostRegionDoNotOpenTheCircuitBreaker(t *testing.T) {
	h := newHarness(t, 50)
	h.runFor(2 * time.Minute)
	// A new leader's window of recent results is as small, against 32 probes, as that of
	// a large fleet against thousands.
	h.failOver()
	for alias := ids.NodeAlias(1); alias <= testNodeCount*4/10; alias++ {
		h.behaviors[alias] = answerAlways(reputation.OutcomeUnanswered)
		policy, _ := h.service.getPolicy()
		current := h.service.term.Load()
		current.mutex.Lock()
		current.planner.StartProbe(policy, alias, h.service.getTime(current))
		current.mutex.Unlock()
	}
	for range 6 {
		h.runFor(stepDuration)
		if status := h.getStatus(); status.BreakerOpen {
			t.Fatalf("status is %v with 40%% of the nodes reported and unreachable, expected no circuit breaker",
				status)
		}
	}
}

// All workers are down for longer than the deadline while a node owes a challenge.
func TestPendingChallengesDoNotAgeWithoutWorkers(t *testing.T) {
	h := newHarness(t, 50)
	h.runFor(2 * time.Minute)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.runUntil("a pending challenge", 2*time.Minute, func() bool { return h.hasPending() })
	h.groups.AdvanceTime(48 * time.Hour)
	if status := h.getStatus(); !status.WorkersAbsent || len(status.Alerts) != 1 {
		t.Fatalf("status is %v, expected an alert about workers", status)
	}
	h.runFor(2 * time.Minute)
	h.requireNoPenalty()
	delete(h.behaviors, subject)
	h.runUntil("no pending challenge", time.Minute, func() bool { return !h.hasPending() })
}

// A faulty worker rejects the proofs of every node until it is replaced.
func TestFailuresUnderTheCircuitBreakerAreReversible(t *testing.T) {
	h := newHarness(t, 50)
	h.setSetting("audit.stripes_per_minute", "6")
	for alias := ids.NodeAlias(1); alias <= testNodeCount; alias++ {
		h.behaviors[alias] = answerAlways(reputation.OutcomeInvalidProof)
	}
	h.runFor(2 * time.Minute)
	if lost, _ := h.listPieces(subject); len(lost) == 0 {
		t.Fatal("no piece is marked lost, expected repair to be informed under an open circuit breaker")
	}
	clear(h.behaviors)
	h.runFor(2 * time.Minute)
	h.requireNoPenalty()
	if lost, _ := h.listPieces(subject); len(lost) != 0 {
		t.Fatalf("pieces %v are lost, expected valid proofs to have cleared them", lost)
	}
}

// The worker that leased a round dies, and the coordinator fails over.
func TestUnreportedRoundIsLeasedAgain(t *testing.T) {
	h := newHarness(t, 50)
	lease, challenge := h.leaseChallenge()
	h.failOver()
	if !h.state.HasChallengeBefore(subject, h.state.GetBarrier()) {
		t.Fatal("garbage collection is allowed, expected the issued challenge to prevent it")
	}
	for range 10 {
		next := h.leaseRound()
		h.reportRound(h.answerRound(next))
		if next.RoundId == lease.RoundId {
			if !slices.ContainsFunc(
				next.Tasks, func(task *auditpb.Task) bool { return task.ChallengeIds[0] == uint64(challenge.ID) },
			) {
				t.Fatalf("the new lease lacks challenge %d", challenge.ID)
			}
			return
		}
	}
	t.Fatalf("round %d was not leased again", lease.RoundId)
}

// The worker has no route to one region, whose nodes still send heartbeats. They are too
// few to open the circuit breaker.
func TestUnreachableRegionIsEvaluatedOnlyAtTheAbsenceLimit(t *testing.T) {
	const regionSize = 25
	for name, isRouteRestored := range map[string]bool{"the route returns": true, "the nodes never answer": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 50)
			h.setSetting("containment.deadline", "5m")
			h.setSetting("reputation.disqualify_delay", "5m")
			h.setSetting("node.offline_disqualify_after", "30m")
			h.runFor(3 * time.Minute)
			for alias := subject; alias < subject+regionSize; alias++ {
				h.proposeOperator(&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_SetRegionRule{
					SetRegionRule: &controlpb.RegionRule{
						Cidr:   h.service.config.Control.GetNode(alias).ObservedIp + "/32",
						Region: "unreachable",
					},
				}})
				h.behaviors[alias] = answerAlways(reputation.OutcomeUnanswered)
			}
			h.runFor(20 * time.Minute)
			nodeReputation := h.getReputation()
			facts := h.getFacts(subject)
			if nodeReputation.Failed != 0 || facts.HasAny(fleet.Suspended|fleet.Disqualified) || facts.IsHealthy() {
				t.Fatalf("facts are %b after %d failures, expected no failure, no verdict and unhealthy pieces", facts,
					nodeReputation.Failed)
			}
			if alerts := h.getStatus().Alerts; len(alerts) != 1 || !strings.Contains(alerts[0], `"unreachable"`) {
				t.Fatalf("alerts are %q, expected one that names the region", alerts)
			}
			if !isRouteRestored {
				h.runUntil("disqualified",
					20*time.Minute, func() bool { return h.getFacts(subject).HasAny(fleet.Disqualified) })
				return
			}
			clear(h.behaviors)
			h.runFor(3 * time.Minute)
			h.requireNoPenalty()
		})
	}
}

func TestWaitingForARetryDoesNotAgeAChallenge(t *testing.T) {
	h := newHarness(t, 50)
	h.runFor(time.Minute)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.runUntil("an unanswered retry", 5*time.Minute, func() bool { return h.hasPending() && h.getReputation().Pending[0].Age > 0 })
	delete(h.behaviors, subject)
	h.setSetting("containment.retry_interval", "30m")
	passedCount := h.getReputation().Passed
	h.runFor(20 * time.Minute)
	if record := h.getReputation(); !h.hasPending() || record.Passed < passedCount+reputation.SelectiveAttemptLimit {
		t.Fatalf("reputation is %+v, expected a pending challenge and later passes", record)
	}
	if facts := h.getFacts(subject); !facts.IsHealthy() || !facts.IsPaid() {
		t.Errorf("facts are %b, expected a healthy and paid node", facts)
	}
	h.runUntil("the retry", time.Hour, func() bool { return !h.hasPending() })
	h.requireNoPenalty()
}
