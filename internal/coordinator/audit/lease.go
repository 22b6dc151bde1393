package audit

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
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

// drawRequests has at most one request per shard.
type drawRequests map[ids.ShardID]*auditpb.DrawStripesRequest

func (requests drawRequests) getRequest(shard ids.ShardID) *auditpb.DrawStripesRequest {
	if requests[shard] == nil {
		requests[shard] = &auditpb.DrawStripesRequest{Shard: uint32(shard)}
	}
	return requests[shard]
}

// addDraw adds the draw of a random piece of alias to requests. It requires current.mutex.
func (current *term) addDraw(
	requests drawRequests, usage *usageTable, alias ids.NodeAlias, weighting schedule.Weighting,
) {
	if shard, found := current.drawer.drawShard(usage, alias, weighting); found {
		request := requests.getRequest(shard)
		request.Draws = append(request.Draws, &auditpb.Draw{Alias: uint32(alias), Weighting: uint32(weighting)})
	}
}

func (service *Service) planRound(
	current *term, policy *reputation.Policy, worker string, regions auditedRegions, now clustertime.Time,
) (schedule.Round, drawRequests) {
	view, _ := service.config.Control.GetView()
	usage := current.usage.Load()
	requests := drawRequests{}
	if len(usage.weights) == 0 {
		return schedule.Round{}, requests
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	maps.DeleteFunc(
		current.repeatExpiries, func(_ ids.NodeAlias, expiry clustertime.Time) bool { return now >= expiry },
	)
	nodes := make([]schedule.Node, 0, view.Nodes.GetAliasLimit())
	fleetSize := 0
	for member := range view.Nodes.AllNodes() {
		if member.Facts.IsFinal() {
			continue
		}
		fleetSize++
		if !regions[member.Region] {
			continue
		}
		node := schedule.Node{Alias: member.Alias, Facts: member.Facts, PieceCount: usage.getPieceCount(member.Alias)}
		node.Reputation, node.IssuedCount = service.config.State.GetNode(member.Alias)
		_, isLeased := current.repeatExpiries[member.Alias]
		node.IsRepeating = isLeased || current.workers.defersRetries(worker, member)
		nodes = append(nodes, node)
	}
	current.planner.SetFleetSize(fleetSize)
	plan := current.planner.PlanRound(policy, nodes, now)
	for _, repeat := range plan.Repeats {
		current.repeatExpiries[repeat.Alias] = getLeaseExpiry(policy, now)
	}
	drawCounts := map[ids.NodeAlias]int{}
	for _, draw := range plan.Draws {
		current.addDraw(requests, usage, draw.Alias, draw.Weighting)
		drawCounts[draw.Alias]++
	}
	for _, request := range requests {
		for _, draw := range request.Draws {
			if service.config.State.GetReputation(ids.NodeAlias(draw.Alias)).Score > 0 {
				request.EscalatedAliases = append(request.EscalatedAliases, draw.Alias)
			}
		}
	}
	for _, weighting := range plan.Stripes {
		current.addDraw(requests, usage, sample.AnyNode, weighting)
	}
	countOpen := func(alias ids.NodeAlias) int { return service.countOpenChallenges(alias, drawCounts[alias]) }
	for _, share := range current.suspects.takeShares(countOpen, now) {
		request := requests.getRequest(ids.SegmentID(share.SegmentId).Shard())
		request.Directed = append(request.Directed, share)
	}
	return plan, requests
}

// drawStripes returns the stripes of the shards that answered, and the errors of the others.
func (service *Service) drawStripes(ctx context.Context, requests drawRequests) (stripes []*auditpb.Stripe, err error) {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	var mutex sync.Mutex
	failures := callShards(requests, func(request *auditpb.DrawStripesRequest) error {
		response, err := service.config.Shards.DrawStripes(ctx, request)
		mutex.Lock()
		defer mutex.Unlock()
		stripes = append(stripes, response.GetStripes()...)
		return err
	})
	return stripes, joinFailures(failures)
}

func joinFailures(failures map[ids.ShardID]error) error {
	return errors.Join(slices.Collect(maps.Values(failures))...)
}

// recordDraws reports to the planner which nodes the drawn stripes cover.
func (current *term) recordDraws(plan schedule.Round, stripes []*auditpb.Stripe, now clustertime.Time) {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	pendingDraws := make(map[ids.NodeAlias]bool, len(plan.Draws))
	for _, draw := range plan.Draws {
		pendingDraws[draw.Alias] = true
	}
	for _, stripe := range stripes {
		if stripe.Directed {
			continue
		}
		for _, alias := range stripe.Aliases {
			if !pendingDraws[ids.NodeAlias(alias)] {
				current.planner.RecordChallenge(ids.NodeAlias(alias), now)
			}
			delete(pendingDraws, ids.NodeAlias(alias))
		}
	}
	for alias := range pendingDraws {
		current.planner.CancelDraw(alias)
	}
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
