package audit

import (
	"context"
	"maps"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// A worker cannot distinguish its own broken route from a node that refuses it. An online
// node has a route to a coordinator, because its heartbeats arrive. So silence counts as a
// failure only after the coordinators have attempted the same challenge.
//
// A proof to a coordinator stops the clocks of the pending challenge and does not close it. A node
// that refuses only the workers therefore stays unpaid, and its pieces are repaired.
const (
	// fallbackAttemptLimit is the number of unanswered attempts, one per retry interval,
	// that confirm a silence. One could coincide with a restart of the node.
	fallbackAttemptLimit = 3
	// fallbackConcurrency bounds the nodes that are being asked, each for up to
	// audit.timeout, and fallbackQueueLength those that wait. A node that finds the
	// queue full is queued by its next retry.
	fallbackConcurrency = 64
	fallbackQueueLength = 1024
)

// Fallback attempts challenges from the coordinators.
type Fallback interface {
	// AttemptTasks returns the best outcome that any coordinator received for each task, which
	// has one holder. The outcome is void if no coordinator made an attempt.
	AttemptTasks(ctx context.Context, request *auditpb.AttemptTasksRequest) []reputation.Outcome
}

type fallbackKey struct {
	alias ids.NodeAlias
	id    reputation.ChallengeID
	kind  challengeKind
}

// fallbackResult is what the coordinators have learned about one challenge in this term.
type fallbackResult struct {
	// answer is a pass or a failure, or void while there is neither.
	answer reputation.Outcome
	// isPending is set while an attempt is queued or in progress.
	isPending    bool
	hasAttempted bool
	// silentCount counts the unanswered attempts that began after the pending challenge had expired.
	silentCount int
}

type fallbackAttempt struct {
	key       fallbackKey
	challenge reputation.Challenge
	isDue     bool
}

// consultFallback sets the outcome of an attributable attempt that an online node left
// unanswered, and returns the fallback attempt to start, if any. expired is the outcome
// of a confirmed silence. It requires current.mutex.
func (current *term) consultFallback(
	attempt *reportedAttempt,
	expired reputation.Outcome,
	isDue bool,
) *fallbackAttempt {
	key := fallbackKey{attempt.alias, attempt.challenge.ID, attempt.kind}
	result := current.fallbackResults[key]
	switch {
	case result.answer == reputation.OutcomePassed && attempt.kind == kindPending:
		attempt.Attributable = false
		return nil
	case result.answer != reputation.OutcomeVoid:
		attempt.Outcome = result.answer
		return nil
	case isDue && result.silentCount >= fallbackAttemptLimit:
		attempt.Outcome = expired
		return nil
	}
	attempt.Attributable = attempt.kind == kindPending
	// The attempt before the pending challenge is due shows the operator a broken route early.
	if result.isPending || result.hasAttempted && !isDue {
		return nil
	}
	return &fallbackAttempt{key, attempt.challenge, isDue}
}

// queueFallback takes the attempts of one node. It requires current.mutex.
func (current *term) queueFallback(attempts []fallbackAttempt) {
	select {
	case current.fallbackQueue <- attempts:
		for _, attempt := range attempts {
			result := current.fallbackResults[attempt.key]
			result.isPending = true
			current.fallbackResults[attempt.key] = result
		}
	default:
	}
}

// runFallbackAttempts executes queued attempts until ctx ends.
func (service *Service) runFallbackAttempts(ctx context.Context, current *term) {
	for {
		select {
		case <-ctx.Done():
			return
		case attempts := <-current.fallbackQueue:
			request := &auditpb.AttemptTasksRequest{ControlTime: int64(service.getTime(current))}
			for _, attempt := range attempts {
				request.Tasks = append(request.Tasks, service.newRepeatTask(attempt.key.alias, attempt.challenge))
			}
			current.recordFallback(attempts, service.config.Fallback.AttemptTasks(ctx, request))
		}
	}
}

func (current *term) recordFallback(attempts []fallbackAttempt, outcomes []reputation.Outcome) {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	for index, attempt := range attempts {
		result, outcome := current.fallbackResults[attempt.key], outcomes[index]
		result.isPending, result.hasAttempted = false, result.hasAttempted || outcome != reputation.OutcomeVoid
		if outcome != reputation.OutcomeUnanswered {
			result.answer = outcome
		} else if attempt.isDue {
			result.silentCount++
		}
		current.fallbackResults[attempt.key] = result
	}
}

// countUnroutedNodes drops the results of closed challenges, and returns the number of
// nodes that owe the workers a share that they have proven to a coordinator.
func (service *Service) countUnroutedNodes(current *term, policy *reputation.Policy) int {
	now := service.getTime(current)
	current.mutex.Lock()
	defer current.mutex.Unlock()
	unrouted := map[ids.NodeAlias]bool{}
	maps.DeleteFunc(current.fallbackResults, func(key fallbackKey, result fallbackResult) bool {
		nodeReputation := service.config.State.GetReputation(key.alias)
		if key.kind == kindRecheck {
			return len(nodeReputation.ListDueRechecks(policy, now)) == 0
		}
		isOwed := nodeReputation.FindPending(key.id) != nil
		if isOwed && result.answer == reputation.OutcomePassed {
			unrouted[key.alias] = true
		}
		return !isOwed
	})
	return len(unrouted)
}
