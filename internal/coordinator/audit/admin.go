package audit

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	maxReasonSize = 256
	// minNodePrefixLength keeps a mistyped argument from selecting a node.
	minNodePrefixLength = 6
)

// getCurrentTerm is getTerm after a linearizable read, so that the state in memory
// has every acknowledged change.
func (service *Service) getCurrentTerm(ctx context.Context) (*term, error) {
	if err := service.group.Read(ctx, func(kv.Reader, clustertime.Time) error { return nil }); err != nil {
		return nil, err
	}
	return service.getTerm()
}

// GetAuditStatus implements auditpb.AuditAdminServer.
func (service *Service) GetAuditStatus(
	ctx context.Context, _ *auditpb.GetAuditStatusRequest,
) (*auditpb.AuditStatus, error) {
	current, err := service.getCurrentTerm(ctx)
	if err != nil {
		return nil, err
	}
	return service.computeStatus(current), nil
}

// ListNodeAudits implements auditpb.AuditAdminServer.
func (service *Service) ListNodeAudits(
	ctx context.Context, _ *auditpb.ListNodeAuditsRequest,
) (*auditpb.ListNodeAuditsResponse, error) {
	if _, err := service.getCurrentTerm(ctx); err != nil {
		return nil, err
	}
	response := &auditpb.ListNodeAuditsResponse{}
	view, _ := service.config.Control.GetView()
	for node := range view.Nodes.AllNodes() {
		nodeReputation := service.config.State.GetReputation(node.Alias)
		if nodeReputation.Passed+nodeReputation.Failed > 0 || len(nodeReputation.Pending) > 0 {
			var pendingAge time.Duration
			for _, pending := range nodeReputation.Pending {
				pendingAge = max(pendingAge, pending.Age)
			}
			response.Nodes = append(response.Nodes, &auditpb.ListNodeAuditsResponse_Node{
				Alias:      uint32(node.Alias),
				Passed:     nodeReputation.Passed,
				Failed:     nodeReputation.Failed,
				Pending:    uint32(len(nodeReputation.Pending)),
				PendingAge: int64(pendingAge),
				LastPassAt: service.config.Control.ToWallTime(int64(nodeReputation.LastPassAt)),
			})
		}
	}
	return response, nil
}

// GetNodeAudit implements auditpb.AuditAdminServer.
func (service *Service) GetNodeAudit(
	ctx context.Context, request *auditpb.GetNodeAuditRequest,
) (*auditpb.NodeAudit, error) {
	current, err := service.getCurrentTerm(ctx)
	if err != nil {
		return nil, err
	}
	current.waitForUsage(ctx)
	prefix := strings.ToLower(request.Node)
	if len(prefix) < minNodePrefixLength || len(prefix) > 2*len(ids.NodeID{}) ||
		strings.Trim(prefix, "0123456789abcdef") != "" {
		return nil, fmt.Errorf("node is %.80q, expected a node ID or at least its first %d hexadecimal digits: %w",
			request.Node, minNodePrefixLength, rpcerror.ErrInvalidArgument)
	}
	var matches []*fleet.Node
	view, _ := service.config.Control.GetView()
	for node := range view.Nodes.AllNodes() {
		if strings.HasPrefix(node.ID.String(), prefix) {
			matches = append(matches, node)
		}
	}
	switch len(matches) {
	case 0:
		return nil, fmt.Errorf("node %s: %w", prefix, controlerror.ErrNotFound)
	case 1:
		return service.describeNode(current, matches[0]), nil
	default:
		return nil, fmt.Errorf("%d node IDs start with %s, expected 1: %w",
			len(matches), prefix, rpcerror.ErrInvalidArgument)
	}
}

// SetSuspension implements auditpb.AuditAdminServer.
func (service *Service) SetSuspension(
	ctx context.Context, request *auditpb.ChangeSuspension,
) (*auditpb.NodeAudit, error) {
	current, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	if len(request.Reason) > maxReasonSize {
		return nil, fmt.Errorf("reason has %d bytes, expected at most %d: %w", len(request.Reason), maxReasonSize,
			rpcerror.ErrInvalidArgument)
	}
	if err := service.changeSuspension(ctx, current, request); err != nil {
		return nil, err
	}
	view, _ := service.config.Control.GetView()
	node := view.Nodes.GetNode(ids.NodeAlias(request.Alias))
	service.config.Logger.Info("an operator changed a suspension",
		"node", node.ID, "suspend", request.Suspend, "reason", request.Reason)
	return service.describeNode(current, node), nil
}

func (service *Service) changeSuspension(ctx context.Context, current *term, request *auditpb.ChangeSuspension) error {
	view, _ := service.config.Control.GetView()
	node := view.Nodes.GetNode(ids.NodeAlias(request.Alias))
	if node != nil && node.Facts.HasAny(fleet.Disqualified) && !request.Suspend {
		return service.overturnDisqualification(ctx, current, node, request.Reason)
	}
	return service.proposer.ChangeSuspension(ctx, request)
}

func (service *Service) describeNode(current *term, node *fleet.Node) *auditpb.NodeAudit {
	current.mutex.Lock()
	serviceScore := current.scores.GetScore(node)
	current.mutex.Unlock()
	nodeReputation := service.config.State.GetReputation(node.Alias)
	audit := &auditpb.NodeAudit{
		Record:            service.config.Control.GetNode(node.Alias),
		NodeId:            node.ID[:],
		Alias:             uint32(node.Alias),
		Address:           node.Address,
		Region:            service.config.Control.GetRegionName(node.Region),
		Facts:             uint32(node.Facts),
		PieceCount:        current.usage.Load().getPieceCount(node.Alias),
		Counters:          auditpb.NewCounters(nodeReputation),
		History:           auditpb.NewHistory(nodeReputation),
		ServiceScore:      serviceScore,
		ServiceScoreLimit: servicescore.ScoreLimit,
	}
	service.convertAuditTimes(audit)
	return audit
}

// convertAuditTimes replaces the control times that operators see by those of the wall clock.
func (service *Service) convertAuditTimes(audit *auditpb.NodeAudit) {
	times := []*int64{&audit.Counters.LastPassAt, &audit.History.StatusChangedAt}
	for _, pending := range audit.History.PendingChallenges {
		times = append(times, &pending.OpenedAt)
	}
	for _, failure := range audit.History.Failures {
		times = append(times, &failure.Time)
	}
	for _, controlTime := range times {
		*controlTime = service.config.Control.ToWallTime(*controlTime)
	}
}
