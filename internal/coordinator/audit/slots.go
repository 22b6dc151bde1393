package audit

import (
	"context"
	"fmt"
	"sync"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// slotCheck is how the slot of a challenged piece has changed since it was drawn.
type slotCheck int

const (
	// slotUnlisted also covers a shard that did not answer.
	slotUnlisted slotCheck = iota
	slotListed
	// slotStoredAgain means that the slot names the same node in a later generation.
	slotStoredAgain
)

// checkStripes reads the records of stripes linearizably. The result is indexed by stripe
// and by holder, also if some shards return an error.
func (service *Service) checkStripes(ctx context.Context, stripes []*auditpb.Stripe) ([][]slotCheck, error) {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	requests := map[ids.ShardID]*auditpb.CheckPiecesRequest{}
	for _, stripe := range stripes {
		shard := stripe.GetShard()
		if requests[shard] == nil {
			requests[shard] = &auditpb.CheckPiecesRequest{Shard: uint32(shard)}
		}
		requests[shard].Stripes = append(requests[shard].Stripes, stripe)
	}
	var mutex sync.Mutex
	responses := map[ids.ShardID]*auditpb.CheckPiecesResponse{}
	failures := callShards(requests, func(request *auditpb.CheckPiecesRequest) error {
		response, err := service.config.Shards.CheckPieces(ctx, request)
		if err != nil {
			return fmt.Errorf("check pieces: %w", err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		responses[ids.ShardID(request.Shard)] = response
		return nil
	})
	checks := make([][]slotCheck, len(stripes))
	offsets := map[ids.ShardID]int{}
	for index, stripe := range stripes {
		shard := stripe.GetShard()
		for range stripe.Aliases {
			checks[index] = append(checks[index], getSlotCheck(responses[shard], offsets[shard]))
			offsets[shard]++
		}
	}
	return checks, joinFailures(failures)
}

func getSlotCheck(response *auditpb.CheckPiecesResponse, index int) slotCheck {
	switch {
	case index < len(response.GetListed()) && response.Listed[index]:
		return slotListed
	case index < min(len(response.GetStoredAgain()), len(response.GetHolderChanged())) &&
		response.StoredAgain[index] && !response.HolderChanged[index]:
		return slotStoredAgain
	default:
		return slotUnlisted
	}
}

// rejectRestoredPieces fails each proof of a failed piece that repair has stored on the node again. If a shard
// does not answer, the proofs are void, and their challenges are repeated.
func (service *Service) rejectRestoredPieces(ctx context.Context, attempts []reportedAttempt) {
	var passed []*reportedAttempt
	var stripes []*auditpb.Stripe
	for index := range attempts {
		if attempt := &attempts[index]; attempt.kind.hasFailed() && attempt.Outcome == reputation.OutcomePassed {
			passed = append(passed, attempt)
			stripes = append(stripes, auditpb.NewStripe(attempt.node.Alias, attempt.challenge))
		}
	}
	checks, err := service.checkStripes(ctx, stripes)
	for index, attempt := range passed {
		switch {
		case err != nil:
			attempt.Outcome = reputation.OutcomeVoid
		case checks[index][0] == slotStoredAgain, attempt.nodeReputation.FindFailure(attempt.challenge.ID).IsStoredAgain:
			attempt.Outcome = reputation.OutcomeNotFound
		}
	}
}

// listUnclearedFailures returns the uncleared failures of alias, with IsStoredAgain as of now.
func (service *Service) listUnclearedFailures(ctx context.Context, alias ids.NodeAlias) ([]reputation.Failure, error) {
	var failures []reputation.Failure
	var stripes []*auditpb.Stripe
	for _, failure := range service.config.State.GetReputation(alias).Failures {
		if !failure.Cleared {
			failures = append(failures, failure)
			stripes = append(stripes, auditpb.NewStripe(alias, failure.Challenge))
		}
	}
	checks, err := service.checkStripes(ctx, stripes)
	for index := range failures {
		if checks[index][0] == slotStoredAgain {
			failures[index].IsStoredAgain = true
		}
	}
	return failures, err
}
