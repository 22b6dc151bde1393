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
	view, err := applyAssumption(service.server.getView(), request.GetPendingAssumption())
	if err != nil {
		return nil, err
	}
	assumedView, err := applyAssumption(view, request.GetAssumption())
	if err != nil {
		return nil, err
	}
	assessor := ranking.NewAssessor(view)
	assumedAssessor := ranking.NewAssessor(assumedView)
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
		before := assessor.AssessHolders(&holders, segment.GetFlags())
		after := assumedAssessor.AssessHolders(&holders, segment.GetFlags())
		if after.Counts.Health < before.Counts.Health || slices.ContainsFunc(holders.GetAliases(), isAssumedHolder) {
			response.Affected++
		}
		countSegmentChange(response, &before, &after)
		if after.Counts.Health < assumedAssessor.Threshold && before.Counts.Health >= assessor.Threshold {
			response.Injured++
		}
		workload.AddSegment(&assumedAssessor.Policy, &after, segment.GetFlags(), segment.GetPieceSize())
		return true
	})
	response.WithoutTargets = workload.WithoutTargetsCount
	response.ReadBytes = workload.ReadBytes
	response.WrittenBytes = workload.WrittenBytes
	response.InjuredBytes = workload.InjuredBytes
	return response, err
}

func countSegmentChange(response *shardpb.AssessImpactResponse, before, after *ranking.Assessment) {
	response.Total++
	response.MinHealth = min(response.MinHealth, uint32(after.Counts.Health))
	if after.Counts.IsUnrecoverable() && !before.Counts.IsUnrecoverable() {
		response.Lost++
	}
	if after.Action == ranking.ActionRepair && before.Action != ranking.ActionRepair {
		response.Queued++
	}
	if after.Counts.Health < min(before.Counts.Health, ids.MinimumCommitPieces) {
		response.Endangered++
	}
}
