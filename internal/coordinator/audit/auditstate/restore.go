package auditstate

import (
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

var _ control.LossObserver = (*State)(nil)

// ObserveLoss implements control.LossObserver. A node may have answered an issued or pending
// challenge, or passed its recheck, in the lost entries, and then collected the piece.
// So unless change.KeepsChallenges is set, every open challenge is dropped, and a suspension
// by verdict becomes one that only the operator ends.
func (state *State) ObserveLoss(change *control.Change) error {
	for _, id := range state.ListRounds() {
		update := state.newUpdate(change)
		update.closedRound = state.GetRound(id)
		if err := update.commit(); err != nil {
			return err
		}
	}
	update := state.newUpdate(change)
	for _, alias := range slices.Sorted(maps.Keys(state.reputations)) {
		record := update.editReputation(alias)
		if change.KeepsChallenges {
			// No node can answer while audits are paused, so its pieces count as retrievable until the next attempt.
			for index := range record.Pending {
				record.Pending[index].Overdue = false
			}
			change.UpdateFacts(alias, 0, fleet.ContainmentOverdue)
			continue
		}
		record.Pending = nil
		if record.Status == reputation.StatusSuspended {
			record.Suspend(change.Time, "suspended in the restored metadata: "+record.StatusReason)
		}
		update.replaceOpenSample(alias)
		change.UpdateFacts(alias, 0, fleet.Contained|fleet.ContainmentOverdue)
	}
	return update.commit()
}
