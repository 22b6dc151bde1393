package audit

import (
	"slices"

	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// listTasks returns tasks for the challenges of round that confirmation does not void.
func (service *Service) listTasks(round *auditstate.Round, confirmation *auditpb.ConfirmRound) (tasks []*auditpb.Task) {
	firstIndex := 0
	for _, stripe := range round.Stripes {
		var challengeIDs []uint64
		kept := stripe.FilterHolders(func(index int) bool {
			id := uint64(round.ID.GetChallengeID(firstIndex + index))
			_, isVoid := slices.BinarySearch(confirmation.VoidChallengeIds, id)
			if !isVoid {
				challengeIDs = append(challengeIDs, id)
			}
			return !isVoid
		})
		firstIndex += len(stripe.Aliases)
		if len(challengeIDs) > 0 {
			tasks = append(tasks, service.newTask(kept, challengeIDs))
		}
	}
	return tasks
}

func (service *Service) newRepeatTask(alias ids.NodeAlias, challenge reputation.Challenge) *auditpb.Task {
	task := service.newTask(auditpb.NewStripe(alias, challenge), []uint64{uint64(challenge.ID)})
	task.IsRepeat = true
	return task
}

func (service *Service) newTask(stripe *auditpb.Stripe, challengeIDs []uint64) *auditpb.Task {
	task := &auditpb.Task{Stripe: stripe, ChallengeIds: challengeIDs}
	view, _ := service.config.Control.GetView()
	for _, alias := range stripe.Aliases {
		task.Offline = append(task.Offline, view.Nodes.GetFacts(ids.NodeAlias(alias)).HasAny(fleet.Offline))
	}
	return task
}
