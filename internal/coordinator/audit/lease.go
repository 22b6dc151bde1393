package audit

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	// shardTimeout keeps a shard without a leader from stopping the audits of the others.
	shardTimeout = 2 * time.Second
	// leaseMargin is added to twice audit.timeout to give the duration of a lease.
	leaseMargin = 2 * shardTimeout
)

func getLeaseExpiry(policy *reputation.Policy, now clustertime.Time) clustertime.Time {
	return now.Add(2*policy.Timeout + leaseMargin)
}

// LeaseRound implements auditpb.AuditWorkServer. Rounds are planned only on request,
// so nothing is issued and no pending challenge ages while the workers are down.
func (service *Service) LeaseRound(
	ctx context.Context, _ *auditpb.LeaseRoundRequest,
) (*auditpb.LeaseRoundResponse, error) {
	current, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	policy, isPaused := service.getPolicy()
	now := service.getTime(current)
	response := &auditpb.LeaseRoundResponse{ControlTime: int64(now)}
	worker := peerauth.GetPeer(ctx).Name
	regions := service.recordLease(current, policy, worker, now)
	if isPaused || regions.isEmpty() {
		return response, nil
	}
	if round := service.claimExpiredRound(current, policy, now); round != nil {
		if tasks, err := service.recheckRound(ctx, round); err == nil {
			response.RoundId, response.Tasks = uint64(round.ID), tasks
			return response, nil
		}
	}

	plan, requests := service.planRound(current, policy, worker, regions, now)
	for _, repeat := range plan.Repeats {
		response.Tasks = append(response.Tasks, service.newRepeatTask(repeat.Alias, repeat.Challenge))
	}
	stripes, err := service.drawStripes(ctx, requests)
	if err != nil {
		service.config.Logger.Debug("some shards drew no challenges", "error", err)
	}
	stripes = service.restrictStripes(stripes, regions)
	current.recordDraws(plan, stripes, now)
	if len(stripes) == 0 {
		return response, nil
	}
	round, err := service.proposer.IssueRound(ctx, &auditpb.Round{Stripes: stripes})
	if round == nil {
		return response, err
	}
	current.mutex.Lock()
	current.roundExpiries[round.ID] = getLeaseExpiry(policy, now)
	current.mutex.Unlock()
	confirmation, err := service.checkRound(ctx, round)
	if err != nil {
		service.config.Logger.Debug("challenges are void because their shard did not answer", "error", err)
	}
	if err := service.proposer.ConfirmRound(ctx, confirmation); err != nil {
		return nil, err
	}
	response.RoundId = uint64(round.ID)
	response.Tasks = append(response.Tasks, service.listTasks(round, confirmation)...)
	return response, nil
}

// claimExpiredRound renews and returns a round whose lease has expired, or nil. A
// round of an earlier term gets a full lease, in which its worker can still report.
func (service *Service) claimExpiredRound(
	current *term, policy *reputation.Policy, now clustertime.Time,
) *auditstate.Round {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	maps.DeleteFunc(current.roundExpiries, func(id auditstate.RoundID, _ clustertime.Time) bool {
		return service.config.State.GetRound(id) == nil
	})
	for _, id := range service.config.State.ListRounds() {
		expiry, isKnown := current.roundExpiries[id]
		if isKnown && now < expiry {
			continue
		}
		current.roundExpiries[id] = getLeaseExpiry(policy, now)
		if isKnown {
			return service.config.State.GetRound(id)
		}
	}
	return nil
}

// recheckRound returns the tasks of a round that is leased again. A challenge whose piece was listed
// when the round was first leased stays due, even if repair has replaced the piece since.
func (service *Service) recheckRound(ctx context.Context, round *auditstate.Round) ([]*auditpb.Task, error) {
	if round.Confirmation != nil {
		return service.listTasks(round, round.Confirmation), nil
	}
	// A shard that does not answer voids nothing: the round waits for its next lease.
	confirmation, err := service.checkRound(ctx, round)
	if err != nil {
		return nil, err
	}
	return service.listTasks(round, confirmation), service.proposer.ConfirmRound(ctx, confirmation)
}

// checkRound reads the records of an issued round. Its result, which is valid with an error too,
// voids each challenge whose piece is not listed in a shard that answered.
func (service *Service) checkRound(ctx context.Context, round *auditstate.Round) (*auditpb.ConfirmRound, error) {
	checks, err := service.checkStripes(ctx, round.Stripes)
	confirmation := &auditpb.ConfirmRound{RoundId: uint64(round.ID)}
	for index, check := range slices.Concat(checks...) {
		if check != slotListed {
			id := round.ID.GetChallengeID(index)
			confirmation.VoidChallengeIds = append(confirmation.VoidChallengeIds, uint64(id))
		}
	}
	return confirmation, err
}
