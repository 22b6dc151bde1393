package audit

import (
	"context"
	"slices"

	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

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
		} else if slices.Contains(checks[index], slotStoredAgain) {
			attempt.Outcome = reputation.OutcomeNotFound
		}
	}
}
