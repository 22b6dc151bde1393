package controlapi

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/clusterpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	// maxRevocationDelay is the time after a commit by which a coordinator that lacks it refuses
	// every key. Its last confirmation started before that commit. The margin covers clock drift.
	maxRevocationDelay = maxStaleness + 5*time.Second
	// confirmationRetryInterval is the delay after a failed call of WaitForIndex.
	confirmationRetryInterval = 250 * time.Millisecond
)

// revokesAccess reports whether a coordinator that lacks command could accept a key that others
// refuse. That excludes join tokens, which are checked when a join is applied.
func revokesAccess(command *controlpb.OperatorCommand) bool {
	return revokesKey(command) || command.GetDeleteAccount() != nil || command.GetUpdateAccount().GetSuspended()
}

func revokesKey(command control.KeyCommand) bool {
	if rotation := command.GetRotateKey(); rotation != nil {
		return time.Duration(rotation.Grace) < maxRevocationDelay
	}
	return command.GetRevokeKey() != nil
}

// CheckFresh returns rpcerror.ErrUnavailable if the local state may lack an acknowledged revocation.
func (server *Server) CheckFresh() error { return server.replica.checkFresh() }

// WaitForAllCoordinators succeeds once no coordinator, other than a revoked or an excluded one,
// passes CheckFresh with a state that is older than the local one at the call. The coordinators in
// unconfirmedNames may still have such a state.
func (server *Server) WaitForAllCoordinators(ctx context.Context) (unconfirmedNames []string, err error) {
	replica := server.replica
	request := &controlpb.WaitForIndexRequest{AppliedIndex: replica.state.GetAppliedIndex()}
	delayContext, cancel := context.WithTimeout(ctx, maxRevocationDelay)
	defer cancel()
	// The router's own list may lack a new member. One that the leader lacks has no earlier confirmation.
	topology, err := router.CallMethod(ctx, replica.router, ids.ControlGroup,
		clusterpb.NewTopologyClient, clusterpb.TopologyClient.GetTopology, &clusterpb.GetTopologyRequest{})
	if err != nil {
		return nil, err
	}
	failures := make([]error, len(topology.Members))
	var calls sync.WaitGroup
	for index, member := range topology.Members {
		if replica.state.CheckCertificate(pki.RoleCoordinator, member.Name) != nil {
			continue
		}
		calls.Go(func() {
			// A member that has not confirmed within maxRevocationDelay fails CheckFresh.
			failures[index] = poll.WaitUntil(delayContext, confirmationRetryInterval, func() error {
				connection, err := replica.router.GetConnection(delayContext, member.Name)
				if err == nil {
					_, err = controlpb.NewControlPeerClient(connection).WaitForIndex(delayContext, request)
				}
				return err
			})
		})
	}
	calls.Wait()
	for index, member := range topology.Members {
		if failures[index] != nil {
			unconfirmedNames = append(unconfirmedNames, member.Name)
		}
	}
	return unconfirmedNames, ctx.Err()
}

func (service peerService) WaitForIndex(
	ctx context.Context, request *controlpb.WaitForIndexRequest,
) (*controlpb.WaitForIndexResponse, error) {
	if err := service.replica.state.WaitForIndex(ctx, request.AppliedIndex); err != nil {
		return nil, err
	}
	return &controlpb.WaitForIndexResponse{}, service.flusher.flushChanges()
}
