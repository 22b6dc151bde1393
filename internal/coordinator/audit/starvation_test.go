package audit

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

func TestShortBudgetKeepsRetriesAndRaisesAnAlert(t *testing.T) {
	h := newHarness(t, 50)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.runFor(2 * time.Minute)
	h.setSetting("audit.bandwidth_limit", "15kB")
	h.runFor(time.Minute)
	clear(h.behaviors)
	h.runUntil("no pending challenge", time.Minute, func() bool { return !h.hasPending() })
	if !h.hasAlert("audit.bandwidth_limit") {
		t.Fatalf("alerts are %q, expected one about the limit", h.getStatus().Alerts)
	}
}

func TestNewLeaderAuditsWhileAShardHasNoLeader(t *testing.T) {
	h := newHarness(t, 50)
	h.shards.isFirstShardDown.Store(true)
	h.failOver()
	h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
	h.runUntil("suspended", 10*time.Minute, h.isSuspended)
	if actual := h.getReputation().Failures[0].PieceCount; actual != 50 {
		t.Fatalf("the piece count of a failure is %d, expected 50", actual)
	}
}

func TestChallengeOfADeadWorkerOutlastsTheReplacementOfItsPiece(t *testing.T) {
	for name, failsOver := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 50)
			h.runFor(time.Minute)
			_, leased := h.leaseChallenge()
			h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
				if challenge.ID == leased.ID {
					return reputation.OutcomeNotFound
				}
				return reputation.OutcomePassed
			}
			h.replaceSlot(leased.Piece)
			if failsOver {
				h.failOver()
			}
			h.runUntil("a failure", time.Minute, func() bool { return h.getReputation().Failed == 1 })
		})
	}
}

func TestVoidChallengeStaysVoidAtANewLeader(t *testing.T) {
	h := newHarness(t, 50)
	h.runFor(time.Minute)
	h.shards.afterDraw = func(response *auditpb.DrawStripesResponse) {
		for _, stripe := range response.Stripes {
			h.replaceSlot(stripe.GetChallenge(0, 0).Piece)
		}
	}
	lease := h.leaseRound()
	for lease.RoundId == 0 {
		lease = h.leaseRound()
	}
	h.shards.afterDraw = nil
	h.failOver()
	for range 10 {
		next := h.leaseRound()
		if next.RoundId == lease.RoundId {
			if len(next.Tasks) > 0 {
				t.Fatalf("the new lease has %d tasks, expected 0", len(next.Tasks))
			}
			return
		}
		h.reportRound(h.answerRound(next))
	}
	t.Fatalf("round %d was not leased again", lease.RoundId)
}

func TestOverlappingRoundsBlockNeitherFiltersNorDamageReports(t *testing.T) {
	h := newHarness(t, 50)
	_, held := h.listPieces(subject)
	openLease, _ := h.leaseChallenge()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	hasChallenge := h.state.WaitForOpenRounds(ended)
	if !hasChallenge(subject) {
		t.Fatal("a filter may be sent, expected it to wait for the open round")
	}
	reportErr := make(chan error, 1)
	go func() { reportErr <- h.reportDamage(held[:1]) }()
	testcheck.RequireNoError(t, poll.WaitUntil(t.Context(), 10*time.Millisecond, func() error {
		nextLease, _ := h.leaseChallenge()
		h.reportRound(h.answerRound(openLease))
		openLease = nextLease
		if len(reportErr) == 0 {
			return errors.New("the report is waiting")
		}
		return nil
	}))
	testcheck.RequireNoError(t, <-reportErr)
	if hasChallenge(subject) || !h.state.AllowsGarbageCollection(subject) {
		t.Fatal("a later round blocks the filter, expected it to be sent")
	}
}

func TestRetryInAShardWithoutALeaderDoesNotDiscardOtherRetries(t *testing.T) {
	const cheater = subject + 1
	h := newHarness(t, 50)
	h.runFor(time.Minute)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.behaviors[cheater] = answerAlways(reputation.OutcomeUnanswered)
	h.runFor(time.Minute)
	pendingID := h.state.GetReputation(cheater).Pending[0].ID
	clear(h.behaviors)
	h.behaviors[cheater] = func(challenge reputation.Challenge) reputation.Outcome {
		if challenge.ID == pendingID {
			return reputation.OutcomeNotFound
		}
		return reputation.OutcomePassed
	}
	h.shards.afterMark = func() error { return errors.New("the shard has no leader") }
	h.runUntil("no pending challenge", time.Minute, func() bool { return !h.hasPending() })
	if h.state.GetReputation(cheater).FindPending(pendingID) == nil {
		t.Fatalf("challenge %d is closed, expected it to be pending until its slot is marked", pendingID)
	}
}
