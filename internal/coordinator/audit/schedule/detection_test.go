package schedule

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// modelNode is one always online node under the production policy. Draws are uniform
// over the pieces that are not marked lost, and answers take no time.
type modelNode struct {
	Node
	policy *reputation.Policy
	random *rand.Rand
	// missingCount of its PieceCount pieces are answered with missingOutcome.
	missingCount   int64
	missingOutcome reputation.Outcome
}

func (node *modelNode) newAttempt(outcome reputation.Outcome, now clustertime.Time) reputation.Attempt {
	return reputation.Attempt{
		Outcome:      outcome,
		Time:         now,
		NodeOnline:   true,
		Attributable: true,
		PieceCount:   node.PieceCount,
	}
}

func (node *modelNode) answerChallenge(id reputation.ChallengeID, now clustertime.Time) {
	challenge, outcome := reputation.Challenge{ID: id}, reputation.OutcomePassed
	binary.BigEndian.PutUint64(challenge.Piece.Segment[:], uint64(id))
	if node.random.Int64N(node.PieceCount) < node.missingCount {
		outcome = node.missingOutcome
		node.missingCount--
		node.PieceCount--
	}
	node.Reputation.RecordFirstAttempt(node.policy, challenge, node.newAttempt(outcome, now))
}

func (node *modelNode) retryPendings(now clustertime.Time) {
	for _, pending := range slices.Clone(node.ListRetries()) {
		attempt := node.newAttempt(reputation.OutcomeUnanswered, now)
		attempt.Outcome = node.Reputation.ClassifyRetry(node.policy, pending.ID, attempt)
		node.Reputation.RecordRepeat(node.policy, pending.ID, attempt)
	}
}

// measureTimeUntil returns the time until the node has one of facts, or limit.
func (node *modelNode) measureTimeUntil(facts fleet.Facts, limit time.Duration) time.Duration {
	var elapsed, nextRetry time.Duration
	nextChallenge := time.Duration(node.random.Float64() * float64(node.policy.CoverageInterval))
	for id := reputation.ChallengeID(1); elapsed < limit && !node.Reputation.GetFacts().HasAny(facts); id++ {
		if len(node.Reputation.Pending) > 0 && nextRetry <= nextChallenge {
			elapsed, nextRetry = nextRetry, nextRetry+node.policy.RetryInterval
			node.retryPendings(clustertime.Time(elapsed))
			continue
		}
		if elapsed = nextChallenge; len(node.Reputation.Pending) == 0 {
			nextRetry = elapsed + node.policy.RetryInterval
		}
		if node.AcceptsChallenge() {
			node.answerChallenge(id, clustertime.Time(elapsed))
		}
		// Rounds are a second apart.
		nextChallenge += max(time.Second,
			time.Duration(DrawJitter(node.random)*float64(node.GetChallengeInterval(node.policy, false))))
	}
	return min(elapsed, limit)
}

func newModelNode(seed uint64, pieceCount, missingCount int64, missingOutcome reputation.Outcome) *modelNode {
	return &modelNode{
		Node:   Node{Reputation: &reputation.Record{}, PieceCount: pieceCount},
		policy: reputation.NewPolicy(settings.Values{}), random: rand.New(rand.NewPCG(seed, uint64(pieceCount))),
		missingCount: missingCount, missingOutcome: missingOutcome,
	}
}

func TestCheatersAreDetectedWithinTheTargets(t *testing.T) {
	const trialCount = 1000
	for lossPercent, target := range map[int64]time.Duration{100: 15 * time.Minute, 10: 3 * time.Hour, 1: 24 * time.Hour} {
		for _, pieceCount := range []int64{1000, 5000, 360_000} {
			for _, outcome := range []reputation.Outcome{reputation.OutcomeNotFound, reputation.OutcomeUnanswered} {
				t.Run(fmt.Sprintf("%d%% of %d %s", lossPercent, pieceCount, outcome), func(t *testing.T) {
					t.Parallel()
					facts := fleet.Suspended
					if lossPercent == 100 && outcome == reputation.OutcomeUnanswered {
						// A timeout of every request is also what a hung disk produces. The node is
						// unpaid and unhealthy like a suspended one, until the deadline decides.
						facts = fleet.ContainmentOverdue
					}
					times := make([]time.Duration, trialCount)
					for trial := range times {
						times[trial] = newModelNode(uint64(trial), pieceCount, pieceCount*lossPercent/100,
							outcome).measureTimeUntil(facts, 2*target)
					}
					slices.Sort(times)
					median, p99 := times[trialCount/2].Round(time.Second), times[trialCount*99/100].Round(time.Second)
					t.Logf("median %s, p99 %s", median, p99)
					if p99 > target {
						t.Errorf("p99 time to detection is %s, expected at most %s", p99, target)
					}
				})
			}
		}
	}
}

func TestBitRotDoesNotSuspend(t *testing.T) {
	const duration = 30 * 24 * time.Hour
	for pieceCount, rottedCount := range map[int64]int64{20: 1, 1000: 3, 360_000: 36} {
		for seed := range uint64(50) {
			node := newModelNode(seed, pieceCount, rottedCount, reputation.OutcomeInvalidProof)
			if elapsed := node.measureTimeUntil(fleet.Suspended, duration); elapsed < duration {
				t.Errorf("seed %d: a node with %d of %d pieces rotted was suspended after %s",
					seed, rottedCount, pieceCount, elapsed)
			}
		}
	}
}
