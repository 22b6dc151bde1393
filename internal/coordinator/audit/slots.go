package audit

import (
	"context"
	"fmt"
	"sync"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// slotCheck is how the slot of a challenged piece has changed since it was drawn.
type slotCheck int

const (
	// slotUnlisted also covers a shard that did not answer.
	slotUnlisted slotCheck = iota
	slotListed
	// slotStoredAgain means that repair has given the piece to the same node again. A shard leader of
	// feature.Version2 also returns it for slotReplacedRepeatedly.
	slotStoredAgain
	// slotReplacedRepeatedly means that the node no longer holds the slot, but may have held a generation
	// between the challenged and the current one.
	slotReplacedRepeatedly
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
	case index < len(response.GetStoredAgain()) && response.StoredAgain[index]:
		if index < len(response.HolderChanged) && response.HolderChanged[index] {
			return slotReplacedRepeatedly
		}
		return slotStoredAgain
	default:
		return slotUnlisted
	}
}
