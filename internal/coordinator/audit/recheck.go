package audit

import (
	"context"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// rejectRestoredPieces fails each passed recheck of a piece that repair may have given
// back to the node. Only a piece that it has held since before the failure clears it.
func (service *Service) rejectRestoredPieces(ctx context.Context, attempts []reportedAttempt) error {
	var passed []*reportedAttempt
	var stripes []*auditpb.Stripe
	for index := range attempts {
		if attempt := &attempts[index]; attempt.kind == kindRecheck && attempt.Outcome == reputation.OutcomePassed {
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

// judgeExits suspends the exiting nodes that have run out of pieces with too many failures.
func (service *Service) judgeExits(ctx context.Context, current *term) error {
	usage := current.usage.Load()
	if len(usage.weights) == 0 || !service.AllowsDisqualification() {
		return nil
	}
	command := &auditpb.JudgeExits{}
	view, _ := service.config.Control.GetView()
	for node := range view.Nodes.AllNodes() {
		isEmptied := node.Facts.HasAny(fleet.Exiting) && !node.Facts.IsFinal() && usage.getPieceCount(node.Alias) == 0
		if isEmptied && service.config.State.GetReputation(node.Alias).NeedsExitVerdict() {
			command.Aliases = append(command.Aliases, uint32(node.Alias))
		}
	}
	if len(command.Aliases) == 0 {
		return nil
	}
	return service.proposer.JudgeExits(ctx, command)
}
