package controlapi

import (
	"context"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

type adminService struct {
	adminpb.UnimplementedAdminServer
	*Server
}

func (service adminService) GetSettings(
	ctx context.Context, _ *adminpb.GetSettingsRequest,
) (*adminpb.GetSettingsResponse, error) {
	if err := service.replica.readAtLeader(ctx); err != nil {
		return nil, err
	}
	view, _ := service.replica.state.GetView()
	return &adminpb.GetSettingsResponse{Overrides: view.Settings.GetOverrides()}, nil
}

func (service adminService) ListNodes(
	ctx context.Context, _ *adminpb.ListNodesRequest,
) (*adminpb.ListNodesResponse, error) {
	if err := service.replica.readAtLeader(ctx); err != nil {
		return nil, err
	}
	term, err := service.liveness.getTerm()
	if err != nil {
		return nil, err
	}
	response := &adminpb.ListNodesResponse{ControlTime: int64(service.replica.group.GetTime())}
	// The revision is read first, so the records include every change up to it.
	response.FleetRevision = new(service.replica.state.GetFleetRevision())
	records := service.replica.state.ListNodes()
	response.Regions = service.replica.state.ListRegions()
	response.IsFleetLeaseExpired = service.CheckFleetLease() != nil
	view, _ := service.replica.state.GetView()
	leaseFleet, _ := service.replica.state.GetLeaseFleet(view.Nodes)
	response.LastLeaseAlias = new(uint32(leaseFleet.LastAlias))
	response.FleetBaseline = service.replica.state.GetFleetBaseline()
	term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
		response.MassSilence = tracker.IsMassTimeoutContradicted() || service.hasStagedOutage.Load()
		for _, record := range records {
			node := &adminpb.NodeStatus{
				Record:          record,
				JoinedUnixNanos: service.replica.state.ToWallTime(record.JoinedAt),
			}
			if status := tracker.GetNodeStatus(ids.NodeAlias(record.Alias)); status.HasHeartbeat {
				node.HasHeartbeat = true
				node.HeartbeatAge = int64(now - status.LastContactAt)
				node.DuplicateInstance = status.IsDuplicated
				node.FreeBytes = status.FreeBytes
				node.UsedBytes = status.UsedBytes
				node.TrashBytes = status.TrashBytes
				node.KnownFleetSize = status.KnownFleetSize
				node.KnownFleetChangeCount = status.KnownFleetChangeCount
			}
			response.Nodes = append(response.Nodes, node)
		}
	})
	return response, nil
}

func (service adminService) ListAccounts(
	ctx context.Context, _ *adminpb.ListAccountsRequest,
) (*adminpb.ListAccountsResponse, error) {
	if err := service.replica.readAtLeader(ctx); err != nil {
		return nil, err
	}
	response := &adminpb.ListAccountsResponse{}
	for _, account := range service.replica.state.ListAccounts() {
		if account.Phase != controlpb.AccountPhase_ACCOUNT_PHASE_DELETED {
			response.Accounts = append(response.Accounts, service.convertAccountTimes(account))
		}
	}
	return response, nil
}

func (service adminService) GetAccount(
	ctx context.Context, request *adminpb.GetAccountRequest,
) (*adminpb.GetAccountResponse, error) {
	if err := service.replica.readAtLeader(ctx); err != nil {
		return nil, err
	}
	state := service.replica.state
	account := state.FindAccount(request.Name)
	if account == nil {
		return nil, fmt.Errorf("account %q: %w", request.Name, controlerror.ErrNotFound)
	}
	id := ids.AccountID(account.Id)
	response := &adminpb.GetAccountResponse{
		Account: service.convertAccountTimes(account),
		Buckets: state.ListBuckets(id),
		// The caller compares it with the expiry of the keys.
		ControlTime: state.ToWallTime(int64(service.replica.group.GetTime())),
	}
	for _, key := range state.ListKeys(id) {
		response.Keys = append(response.Keys, service.convertKeyTimes(key))
	}
	return response, nil
}

func (service adminService) ListJoinTokens(
	ctx context.Context, _ *adminpb.ListJoinTokensRequest,
) (*adminpb.ListJoinTokensResponse, error) {
	if err := service.replica.readAtLeader(ctx); err != nil {
		return nil, err
	}
	response := &adminpb.ListJoinTokensResponse{}
	for _, token := range service.replica.state.ListJoinTokens() {
		response.Tokens = append(response.Tokens, service.convertTokenTimes(token))
	}
	return response, nil
}

func (service adminService) ListRegionRules(
	ctx context.Context, _ *adminpb.ListRegionRulesRequest,
) (*adminpb.ListRegionRulesResponse, error) {
	if err := service.replica.readAtLeader(ctx); err != nil {
		return nil, err
	}
	return &adminpb.ListRegionRulesResponse{Rules: service.replica.state.ListRegionRules()}, nil
}
