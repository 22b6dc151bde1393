package audit

import (
	"context"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// slotCheckInterval is the delay of checkFailedSlots after the start of a suspension or an exit.
const slotCheckInterval = time.Second

// rejectRestoredPieces fails each passed recheck of a piece that repair may have given
// back to the node. Only a piece that it has held since before the failure clears it. If a shard
// does not answer, the passes are void, and the rechecks are repeated.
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
		if err != nil {
			attempt.Outcome = reputation.OutcomeVoid
		} else if service.mayBeStoredAgain(
			attempt.node.Alias, attempt.nodeReputation, attempt.challenge, checks[index][0],
		) {
			attempt.Outcome = reputation.OutcomeNotFound
		}
	}
}

// mayBeStoredAgain reports whether repair may have committed the piece of challenge on alias since the failure.
func (service *Service) mayBeStoredAgain(
	alias ids.NodeAlias, nodeReputation *reputation.Record, challenge reputation.Challenge, check slotCheck,
) bool {
	if check != slotReplacedRepeatedly {
		return check == slotStoredAgain
	}
	ineligibleSince, isIneligible := service.getIneligibilityStart(alias, nodeReputation)
	return !isIneligible || slices.Contains(listUncheckedFailures(nodeReputation, ineligibleSince), challenge)
}

// getIneligibilityStart returns the start of the exit or of the current suspension of alias, whichever is earlier.
// No commit has placed a piece on the node since then.
func (service *Service) getIneligibilityStart(
	alias ids.NodeAlias, nodeReputation *reputation.Record,
) (startTime clustertime.Time, isIneligible bool) {
	node := service.config.Control.GetNode(alias)
	if !fleet.Facts(node.GetFacts()).HasAny(fleet.Exiting) {
		return nodeReputation.StatusChangedAt, nodeReputation.IsSuspended()
	}
	startTime = clustertime.Time(node.GetExitRequestedAt())
	if nodeReputation.IsSuspended() {
		startTime = min(startTime, nodeReputation.StatusChangedAt)
	}
	return startTime, true
}

// listUncheckedFailures returns the uncleared failures whose piece repair may have stored on the node
// again before ineligibleSince.
func listUncheckedFailures(
	nodeReputation *reputation.Record, ineligibleSince clustertime.Time,
) (challenges []reputation.Challenge) {
	for _, failure := range nodeReputation.Failures {
		if !failure.Cleared && max(failure.Time, failure.SlotCheckedAt) < ineligibleSince {
			challenges = append(challenges, failure.Challenge)
		}
	}
	return challenges
}

// runSlotChecks calls checkFailedSlots until it has succeeded once for each suspension or exit, or ctx ends.
func (service *Service) runSlotChecks(ctx context.Context) {
	checkedAt := map[ids.NodeAlias]clustertime.Time{}
	poll.RunAtEachTick(ctx, slotCheckInterval, func() {
		if service.group.GetFeatureVersion() < feature.Version3 {
			return
		}
		view, _ := service.config.Control.GetView()
		for node := range view.Nodes.AllNodes() {
			if !node.Facts.HasAny(fleet.Suspended|fleet.Exiting) || node.Facts.IsFinal() {
				continue
			}
			nodeReputation := service.config.State.GetReputation(node.Alias)
			ineligibleSince, isIneligible := service.getIneligibilityStart(node.Alias, nodeReputation)
			if !isIneligible || checkedAt[node.Alias] == ineligibleSince {
				continue
			}
			if err := service.checkFailedSlots(ctx, node.Alias, ineligibleSince); err == nil {
				checkedAt[node.Alias] = ineligibleSince
			} else if ctx.Err() == nil {
				service.config.Logger.Warn("cannot check the slots of failed pieces", "node", node.ID, "error", err)
			}
		}
	})
}

// checkFailedSlots replicates which failed pieces repair had not stored on alias again by ineligibleSince.
// A slot shows that only until its second replacement.
func (service *Service) checkFailedSlots(
	ctx context.Context, alias ids.NodeAlias, ineligibleSince clustertime.Time,
) error {
	challenges := listUncheckedFailures(service.config.State.GetReputation(alias), ineligibleSince)
	var stripes []*auditpb.Stripe
	for _, challenge := range challenges {
		stripes = append(stripes, auditpb.NewStripe(alias, challenge))
	}
	checks, err := service.checkStripes(ctx, stripes)
	if err != nil {
		return err
	}
	command := &auditpb.RecordSlotCheck{Alias: uint32(alias), CheckedAt: int64(ineligibleSince)}
	for index, challenge := range challenges {
		if check := checks[index][0]; check == slotListed || check == slotUnlisted {
			command.ChallengeIds = append(command.ChallengeIds, uint64(challenge.ID))
		}
	}
	if len(command.ChallengeIds) == 0 {
		return nil
	}
	return service.proposer.RecordSlotCheck(ctx, command)
}
