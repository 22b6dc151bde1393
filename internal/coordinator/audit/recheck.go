package audit

import (
	"context"
	"slices"

	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// rejectRestoredPieces fails each passed recheck of a piece that repair may have given
// back to the node. Only a piece that it has held since before the failure clears it.
func (service *Service) rejectRestoredPieces(ctx context.Context, attempts []reportedAttempt) error {
	var passed []*reportedAttempt
	var stripes []*auditpb.Stripe
	for index := range attempts {
		if attempt := &attempts[index]; attempt.kind.hasFailed() && attempt.Outcome == reputation.OutcomePassed {
			passed = append(passed, attempt)
			stripes = append(stripes, auditpb.NewStripe(attempt.node.Alias, attempt.challenge))
		}
	}
	checks, err := service.checkStripes(ctx, stripes)
	if err != nil {
		return err
	}
	for index, attempt := range passed {
		if slices.Contains(checks[index], slotStoredAgain) {
			attempt.Outcome = reputation.OutcomeNotFound
		}
	}
	return nil
}
