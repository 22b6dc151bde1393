package auditstate

// This file applies the commands that only leaders of feature versions 2 and 3 propose.

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/auditpb"
)

func (update *update) evaluateExits(command *auditpb.JudgeExits) {
	for _, alias := range command.GetAliases() {
		if update.isMember(ids.NodeAlias(alias)) {
			update.editReputation(ids.NodeAlias(alias)).EvaluateVersion3Exit(update.change.Time)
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
