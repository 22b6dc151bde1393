package audit

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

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
	for alias, lease := range current.repeatLeases {
		if now >= lease.expiry {
			current.workers.recordOutcome(lease.worker, alias, reputation.OutcomeVoid, now)
			delete(current.repeatLeases, alias)
		}
	}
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
		_, isLeased := current.repeatLeases[member.Alias]
		node.IsRepeating = isLeased || current.workers.defersRetries(worker, member)
		if current.workers.defersDraws(worker, member) {
			node.PieceCount = 0
		}
		nodes = append(nodes, node)
	}
	current.planner.SetFleetSize(fleetSize)
	plan := current.planner.PlanRound(policy, nodes, now)
	for _, repeat := range plan.Repeats {
		current.repeatLeases[repeat.Alias] = repeatLease{worker: worker, expiry: getLeaseExpiry(policy, now)}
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
