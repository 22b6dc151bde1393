package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// addedPendingLimit leaves half of a node's open challenges to random ones.
const addedPendingLimit = reputation.MaxOpenChallenges / 2

// challengeLostPieces makes each of stripes a pending challenge, which does not depend on
// the slot that repair may have replaced by now. Only the node's answer to it counts.
//
// A holder whose slot has not been replaced is contained until it answers. Repair could
// otherwise store the piece on it again, and it would pass.
func (service *Service) challengeLostPieces(ctx context.Context, current *term, stripes []*auditpb.Stripe) error {
	if len(stripes) == 0 || peerauth.GetPeer(ctx).Role != pki.RoleCoordinator {
		return nil
	}
	for index, stripe := range stripes {
		if err := stripe.Validate(); err != nil || len(stripe.Aliases) != 1 {
			return fmt.Errorf("lost piece %d is not a valid stripe of 1 holder: %w", index, rpcerror.ErrInvalidArgument)
		}
	}
	isContained := map[ids.NodeAlias]bool{}
	if service.AllowsDisqualification() {
		// A shard that does not answer leases no repair either.
		checks, _ := service.checkStripes(ctx, stripes)
		for index, stripe := range stripes {
			if checks[index][0] == slotListed {
				isContained[ids.NodeAlias(stripe.Aliases[0])] = true
			}
		}
	}
	return service.addPendingChallenges(ctx, current, stripes, isContained)
}

// addPendingChallenges makes stripes, each of one holder, pending without a first attempt.
func (service *Service) addPendingChallenges(
	ctx context.Context, current *term, stripes []*auditpb.Stripe, isContained map[ids.NodeAlias]bool,
) error {
	accepted := service.selectPendingStripes(stripes)
	if len(accepted) == 0 {
		return nil
	}
	round, err := service.proposer.IssueRound(ctx, &auditpb.Round{Stripes: accepted})
	if round == nil {
		return err
	}
	count := len(round.Stripes)
	command := &auditpb.RecordAttempts{
		RoundId: uint64(round.ID), Outcomes: slices.Repeat([]uint32{uint32(reputation.OutcomeUnanswered)}, count),
		Online: make([]bool, count), PieceCounts: make([]int64, count),
	}
	for index, stripe := range round.Stripes {
		command.Aliases = append(command.Aliases, stripe.Aliases[0])
		command.ChallengeIds = append(command.ChallengeIds, uint64(round.ID.GetChallengeID(index)))
		command.Attributable = append(command.Attributable, isContained[ids.NodeAlias(stripe.Aliases[0])])
	}
	if err := service.proposer.RecordAttempts(ctx, command); err != nil {
		return err
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	for _, alias := range command.Aliases {
		current.planner.RequestRetries(ids.NodeAlias(alias))
	}
	return nil
}

// selectPendingStripes omits the nodes at addedPendingLimit. While audits are paused, it also
// omits those that await reconciliation, because restored metadata lists pieces that they have rightly deleted.
func (service *Service) selectPendingStripes(stripes []*auditpb.Stripe) (selected []*auditpb.Stripe) {
	_, isPaused := service.getPolicy()
	addedCounts := map[ids.NodeAlias]int{}
	for _, stripe := range stripes {
		alias := ids.NodeAlias(stripe.Aliases[0])
		hasRoom := len(service.config.State.GetReputation(alias).Pending)+addedCounts[alias] < addedPendingLimit
		isExempt := isPaused && service.config.Control.IsUnlisted(alias)
		if hasRoom && !isExempt {
			addedCounts[alias]++
			selected = append(selected, stripe)
		}
	}
	return selected
}
