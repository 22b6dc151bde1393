package objectapi

import (
	"context"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/assumedview"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func applyAssumption(view fleet.View, assumption *shardpb.Assumption) (fleet.View, error) {
	assumedView, err := assumedview.ApplyAssumption(view, assumption)
	if err != nil {
		return fleet.View{}, newArgumentError("assumption: %v", err)
	}
	return assumedView, nil
}

func (service *inspectionService) AssessImpact(
	ctx context.Context, request *shardpb.AssessImpactRequest,
) (*shardpb.AssessImpactResponse, error) {
	group, err := service.server.getLedGroup(request.GetShard())
	if err != nil {
		return nil, err
	}
	snapshot, err := group.OpenSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	// The operator's previous command may not have reached this coordinator yet.
	if err := service.server.config.SynchronizeControl(ctx); err != nil {
		return nil, err
	}
	view := service.server.getView()
	comparisons, err := newViewComparisons(view, request)
	if err != nil {
		return nil, err
	}
	finalPolicy := &comparisons[len(comparisons)-1].after.Policy
	response := &shardpb.AssessImpactResponse{MinHealth: ids.TotalPieces}
	var workload ranking.Workload
	var holders record.Holders
	isAssumed := make([]bool, view.Nodes.GetAliasLimit())
	for _, node := range request.GetAssumption().GetNodes() {
		isAssumed[node.GetAlias()] = true
	}
	isAssumedHolder := func(alias ids.NodeAlias) bool { return int(alias) < len(isAssumed) && isAssumed[alias] }
	response.NextCursor, err = scanSegmentPage(ctx, snapshot, request.GetCursor(), func(segment record.View) bool {
		segment.ReadHolders(&holders)
		var after ranking.Assessment
		effect := segmentEffect{isAffected: slices.ContainsFunc(holders.GetAliases(), isAssumedHolder)}
		for _, comparison := range comparisons {
			after = comparison.addEffect(&effect, &holders, segment.GetFlags())
			response.MinHealth = min(response.MinHealth, uint32(after.Counts.Health))
		}
		effect.addToResponse(response)
		workload.AddSegment(finalPolicy, &after, segment.GetFlags(), segment.GetPieceSize())
		return true
	})
	response.WithoutTargets = workload.WithoutTargetsCount
	response.ReadBytes = workload.ReadBytes
	response.WrittenBytes = workload.WrittenBytes
	response.InjuredBytes = workload.InjuredBytes
	return response, err
}

// viewComparison is a view without and with the assumption of a request.
type viewComparison struct{ before, after *ranking.Assessor }

// newViewComparisons returns that of view, and then that with the pending commands of request, if it has any. The
// second alone would miss the segments that those commands already injure.
func newViewComparisons(view fleet.View, request *shardpb.AssessImpactRequest) ([]viewComparison, error) {
	views := []fleet.View{view}
	if pending := request.GetPendingAssumption(); len(pending.GetNodes()) > 0 {
		pendingView, err := applyAssumption(view, pending)
		if err != nil {
			return nil, err
		}
		views = append(views, pendingView)
	}
	var comparisons []viewComparison
	for _, before := range views {
		after, err := applyAssumption(before, request.GetAssumption())
		if err != nil {
			return nil, err
		}
		comparisons = append(comparisons, viewComparison{ranking.NewAssessor(before), ranking.NewAssessor(after)})
	}
	return comparisons, nil
}

// segmentEffect has the independent ways in which a change makes one segment worse.
type segmentEffect struct{ isAffected, isQueued, isInjured, isEndangered, isLost bool }

// addEffect returns the segment's assessment after the change.
func (comparison viewComparison) addEffect(
	effect *segmentEffect, holders *record.Holders, flags record.Flags,
) ranking.Assessment {
	before := comparison.before.AssessHolders(holders, flags)
	after := comparison.after.AssessHolders(holders, flags)
	if after.Counts.Health < before.Counts.Health {
		effect.isAffected = true
	}
	if after.Action == ranking.ActionRepair && before.Action != ranking.ActionRepair {
		effect.isQueued = true
	}
	if after.Counts.Health < comparison.after.Threshold && before.Counts.Health >= comparison.before.Threshold {
		effect.isInjured = true
	}
	if after.Counts.Health < min(before.Counts.Health, ids.MinimumCommitPieces) {
		effect.isEndangered = true
	}
	if after.Counts.IsUnrecoverable() && !before.Counts.IsUnrecoverable() {
		effect.isLost = true
	}
	return after
}

func (effect *segmentEffect) addToResponse(response *shardpb.AssessImpactResponse) {
	incrementIf := func(count *uint64, holds bool) {
		if holds {
			*count++
		}
	}
	response.Total++
	incrementIf(&response.Affected, effect.isAffected)
	incrementIf(&response.Queued, effect.isQueued)
	incrementIf(&response.Injured, effect.isInjured)
	incrementIf(&response.Endangered, effect.isEndangered)
	incrementIf(&response.Lost, effect.isLost)
}
