package auditstate

import (
	"context"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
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

// JudgeExits applies reputation.Record.JudgeExit to nodes that hold no piece.
func (proposer Proposer) JudgeExits(ctx context.Context, command *auditpb.JudgeExits) error {
	_, err := proposer.propose(ctx, &auditpb.Command{Operation: &auditpb.Command_JudgeExits{JudgeExits: command}})
	return err
}

// RecordExitPieceCounts raises reputation.Record.ExitPieceCount of exiting nodes.
func (proposer Proposer) RecordExitPieceCounts(ctx context.Context, command *auditpb.RecordExitPieceCounts) error {
	operation := &auditpb.Command_RecordExitPieceCounts{RecordExitPieceCounts: command}
	_, err := proposer.propose(ctx, &auditpb.Command{Operation: operation})
	return err
}

// RecordSlotCheck raises reputation.Failure.SlotCheckedAt of failures of one node.
func (proposer Proposer) RecordSlotCheck(ctx context.Context, command *auditpb.RecordSlotCheck) error {
	operation := &auditpb.Command_RecordSlotCheck{RecordSlotCheck: command}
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

func (update *update) judgeExits(command *auditpb.JudgeExits) {
	for _, alias := range command.GetAliases() {
		if update.isMember(ids.NodeAlias(alias)) {
			update.editReputation(ids.NodeAlias(alias)).JudgeExit(update.change.Time)
		}
	}
}

func (update *update) recordExitPieceCounts(command *auditpb.RecordExitPieceCounts) {
	for alias, pieceCount := range command.GetPieceCounts() {
		if update.isMember(ids.NodeAlias(alias)) {
			record := update.editReputation(ids.NodeAlias(alias))
			record.ExitPieceCount = max(record.ExitPieceCount, pieceCount)
		}
	}
}

func (update *update) recordSlotCheck(command *auditpb.RecordSlotCheck) {
	alias := ids.NodeAlias(command.GetAlias())
	if !update.isMember(alias) {
		return
	}
	record := update.editReputation(alias)
	for index := range record.Failures {
		if failure := &record.Failures[index]; slices.Contains(command.GetChallengeIds(), uint64(failure.ID)) {
			failure.SlotCheckedAt = max(failure.SlotCheckedAt, clustertime.Time(command.GetCheckedAt()))
		}
	}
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
