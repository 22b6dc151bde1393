package auditstate

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// UpdateService sets and clears fleet.Unserving and fleet.PayProtected, and stores a checkpoint.
func (proposer Proposer) UpdateService(ctx context.Context, command *auditpb.UpdateService) error {
	operation := &auditpb.Command_UpdateService{UpdateService: command}
	_, err := proposer.propose(ctx, &auditpb.Command{Operation: operation})
	return err
}

// OverturnDisqualification makes a disqualified node a member again.
func (proposer Proposer) OverturnDisqualification(
	ctx context.Context, command *auditpb.OverturnDisqualification,
) error {
	operation := &auditpb.Command_OverturnDisqualification{OverturnDisqualification: command}
	_, err := proposer.propose(ctx, &auditpb.Command{Operation: operation})
	return err
}

func (update *update) updateService(command *auditpb.UpdateService) {
	for _, alias := range command.GetUnserving() {
		update.change.UpdateFacts(ids.NodeAlias(alias), fleet.Unserving, fleet.PayProtected)
	}
	for _, alias := range command.GetPayProtected() {
		update.change.UpdateFacts(ids.NodeAlias(alias), fleet.Unserving|fleet.PayProtected, 0)
	}
	for _, alias := range command.GetServing() {
		update.change.UpdateFacts(ids.NodeAlias(alias), 0, fleet.Unserving|fleet.PayProtected)
	}
	update.checkpoint = command.GetCheckpoint()
}

func (update *update) overturnDisqualification(command *auditpb.OverturnDisqualification) error {
	alias := ids.NodeAlias(command.GetAlias())
	if _, found := update.change.GetFacts(alias); !found {
		return fmt.Errorf("node alias %d: %w", alias, controlerror.ErrNotFound)
	}
	update.editReputation(alias).Overturn(update.change.Time, command.GetReason())
	update.change.ClearDisqualification(alias)
	return nil
}
