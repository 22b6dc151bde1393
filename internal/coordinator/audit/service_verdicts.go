package audit

import (
	"context"
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// closeInterval updates the service scores, if service.interval has passed.
// The next interval derives a verdict or a checkpoint again that was not replicated.
func (service *Service) closeInterval(ctx context.Context, current *term) error {
	view, _ := service.config.Control.GetView()
	changes, checkpoint := service.closeServiceInterval(current, view)
	if checkpoint == nil {
		return nil
	}
	return service.updateService(ctx, view, changes, checkpoint)
}

func (service *Service) updateService(
	ctx context.Context, view fleet.View, changes servicescore.Changes, checkpoint *auditpb.ServiceCheckpoint,
) error {
	logAliases := func(message string, aliases []ids.NodeAlias) (encoded []uint32) {
		for _, alias := range aliases {
			encoded = append(encoded, uint32(alias))
			service.config.Logger.Info(message, "node", view.Nodes.GetNode(alias).ID)
		}
		return encoded
	}
	command := &auditpb.UpdateService{Serving: logAliases("node serves reads again", changes.Serving)}
	if !settings.AuditPaused.Get(view.Settings) {
		command.Unserving = logAliases("node leaves too many reads unserved", changes.Unserving)
		command.PayProtected = logAliases("node fails reads together with most others or under lasting load, and stays paid", changes.PayProtected)
	}
	if proto.Size(checkpoint) > 0 {
		command.Checkpoint = checkpoint
	}
	if proto.Size(command) == 0 {
		return nil
	}
	return service.proposer.UpdateService(ctx, command)
}

// closeServiceInterval returns a nil checkpoint if the interval has not ended.
func (service *Service) closeServiceInterval(
	current *term, view fleet.View,
) (servicescore.Changes, *auditpb.ServiceCheckpoint) {
	now := service.getTime(current)
	policy := servicescore.NewPolicy(view.Settings)
	policy.FeatureVersion = service.group.GetFeatureVersion()
	usage := current.usage.Load()
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if len(usage.weights) == 0 || now.Sub(current.intervalStartedAt) < policy.Interval {
		return servicescore.Changes{}, nil
	}
	current.intervalStartedAt = now
	maps.DeleteFunc(current.lastReports, func(_ reporterProcess, report lastReport) bool {
		return now.Sub(report.receivedAt) > sequenceRetention
	})
	auditPolicy := reputation.NewPolicy(view.Settings)
	changes := current.scores.CloseInterval(policy, servicescore.Fleet{
		Nodes:         view.Nodes,
		GetPieceCount: usage.getPieceCount,
		IsBreakerOpen: service.getBreakerState(current, auditPolicy).Open,
		IsPaused:      settings.AuditPaused.Get(view.Settings),
		HasLostPieces: service.findNodesWithDeferredVerdicts(auditPolicy, view.Nodes),
	}, now)
	return changes, current.scores.DiffCheckpoint(policy, service.config.State.GetServiceCheckpoint())
}

// findNodesWithDeferredVerdicts returns the nodes that only the circuit breaker keeps from a suspension.
func (service *Service) findNodesWithDeferredVerdicts(
	policy *reputation.Policy, nodes *fleet.Table,
) map[ids.NodeAlias]bool {
	var latestPassAt clustertime.Time
	for node := range nodes.AllNodes() {
		latestPassAt = max(latestPassAt, service.config.State.GetReputation(node.Alias).LastPassAt)
	}
	aliases := map[ids.NodeAlias]bool{}
	for node := range nodes.AllNodes() {
		if service.config.State.GetReputation(node.Alias).HasDeferredVerdict(policy, latestPassAt) {
			aliases[node.Alias] = true
		}
	}
	return aliases
}
