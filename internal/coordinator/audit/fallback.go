package audit

import (
	"context"
	"maps"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// A worker cannot distinguish its own broken route from a node that refuses it. An online
// node has a route to a coordinator, because its heartbeats arrive. So a timeout counts as a
// failure only after the coordinators have attempted the same challenge.
//
// A proof to a coordinator stops the clocks of the pending challenge and does not close it. A node
// that refuses only the workers therefore stays contained, and its pieces are repaired.
const (
	// fallbackAttemptLimit is the number of unanswered attempts, one per retry interval,
	// that confirm a timeout. One could coincide with a restart of the node.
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
	// repetitionCount is that of the reputation.Sample, so that each repetition of a verdict needs new attempts.
	repetitionCount int
}

func (attempt *reportedAttempt) getFallbackKey() fallbackKey {
	key := fallbackKey{alias: attempt.node.Alias, id: attempt.challenge.ID, kind: attempt.kind}
	if attempt.kind.decidesVerdict() {
		key.repetitionCount = attempt.nodeReputation.Sample.RepetitionCount
	}
	return key
}

// fallbackResult is what the coordinators have learned about one challenge in this term.
type fallbackResult struct {
	// answer is a pass or a failure, or void while there is neither.
	answer reputation.Outcome
	// isRunning is set while an attempt is queued or in progress.
	isRunning    bool
	hasAttempted bool
	// timeoutCount counts the unanswered attempts that began after the pending challenge had expired.
	timeoutCount int
}

type fallbackAttempt struct {
	key       fallbackKey
	challenge reputation.Challenge
	// isDue is set if a timeout counts toward fallbackAttemptLimit.
	isDue bool
}

// queueFallback takes the attempts of one node. It requires current.mutex.
func (current *term) queueFallback(attempts []fallbackAttempt) {
	select {
	case current.fallbackQueue <- attempts:
		for _, attempt := range attempts {
			result := current.fallbackResults[attempt.key]
			result.isRunning = true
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
		outcome := outcomes[index]
		result := current.fallbackResults[attempt.key]
		result.isRunning = false
		result.hasAttempted = result.hasAttempted || outcome != reputation.OutcomeVoid
		if outcome != reputation.OutcomeUnanswered {
			result.answer = outcome
		} else if attempt.isDue {
			result.timeoutCount++
		}
		current.fallbackResults[attempt.key] = result
	}
}

// countUnroutedNodes drops the results of closed challenges, and returns the number of
// nodes that withhold from the workers a share that they have proven to a coordinator.
func (service *Service) countUnroutedNodes(current *term) int {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	unrouted := map[ids.NodeAlias]bool{}
	maps.DeleteFunc(current.fallbackResults, func(key fallbackKey, result fallbackResult) bool {
		nodeReputation := service.config.State.GetReputation(key.alias)
		if key.kind.decidesVerdict() {
			sample := &nodeReputation.Sample
			return sample.Stage != reputation.SampleDisclosed || sample.RepetitionCount != key.repetitionCount
		}
		isPending := nodeReputation.FindPending(key.id) != nil
		if isPending && result.answer == reputation.OutcomePassed {
			unrouted[key.alias] = true
		}
		return !isPending
	})
	return len(unrouted)
}
