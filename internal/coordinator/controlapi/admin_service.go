package controlapi

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const requestIDSize = 16

// scopeRequestID prefixes a client's request ID with its account, or with 0 for the
// operator, so that no client can read or occupy the results of another.
func scopeRequestID(account uint64, requestID []byte) (string, error) {
	if len(requestID) != requestIDSize {
		return "", fmt.Errorf("request_id has %d bytes, expected %d: %w",
			len(requestID), requestIDSize, rpcerror.ErrInvalidArgument)
	}
	return fmt.Sprintf("%d/%x", account, requestID), nil
}

type adminService struct {
	adminpb.UnimplementedAdminServer
	*Server
}

func (service adminService) ExecuteCommand(
	ctx context.Context, request *adminpb.ExecuteCommandRequest,
) (*adminpb.ExecuteCommandResponse, error) {
	requestID, err := scopeRequestID(0, request.RequestId)
	if err != nil {
		return nil, err
	}
	keyID := cmp.Or(request.Command.GetCreateKey().GetId(), request.Command.GetRotateKey().GetNewId())
	if keyID != "" {
		// Otherwise the request ID of any earlier command would return the secret of an existing key.
		requestID += "/" + keyID
	}
	accountID, err := control.ProposeCore(ctx, service.replica.group, &controlpb.Command{
		RequestId: requestID, Operation: &controlpb.Command_Operator{Operator: request.Command},
	})
	if err != nil {
		return nil, err
	}
	if revokesAccess(request.Command) {
		if _, err := service.WaitForAllCoordinators(ctx); err != nil {
			return nil, err
		}
	}
	state := service.replica.state
	response := &adminpb.ExecuteCommandResponse{
		Account:   service.convertAccountTimes(state.GetAccount(ids.AccountID(accountID))),
		JoinToken: service.convertTokenTimes(state.GetJoinToken(request.Command.GetCreateJoinToken().GetDigest())),
		Key:       service.convertKeyTimes(state.GetKey(keyID)),
	}
	if response.Key != nil {
		response.SecretKey = service.authorizer.getSecret(response.Key)
	}
	return response, nil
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
	records := service.replica.state.ListNodes()
	response := &adminpb.ListNodesResponse{
		Regions: service.replica.state.ListRegions(), ControlTime: int64(service.replica.group.GetTime()),
	}
	term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
		response.MassSilence = tracker.IsMassTimeoutContradicted()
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
