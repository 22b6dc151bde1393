package controlapi

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// maxLongPoll bounds the wait of WatchFleet and ExchangeProbe.
const maxLongPoll = 2 * time.Second

type credentialService struct {
	controlpb.UnimplementedCredentialsServer
	*Server
}

func (service credentialService) GetCredential(
	ctx context.Context, request *controlpb.GetCredentialRequest,
) (*controlpb.GetCredentialResponse, error) {
	var identity Identity
	err := service.replica.confirmDenial(ctx, func() (err error) {
		identity, err = service.authorizer.findIdentity(request.AccessKey)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &controlpb.GetCredentialResponse{
		SecretKey:        service.authorizer.getSecret(identity.Key),
		ReadOnly:         identity.Key.ReadOnly,
		BucketNames:      identity.Key.BucketNames,
		AccountId:        identity.Account.Id,
		AccountName:      identity.Account.Name,
		AccountSuspended: identity.Account.Suspended,
		WallUnixNanos:    service.replica.group.GetWallTime().UnixNano(),
	}, nil
}

type fleetService struct {
	controlpb.UnimplementedFleetServer
	*Server
}

func (service fleetService) WatchFleet(
	ctx context.Context, request *controlpb.WatchFleetRequest,
) (*controlpb.WatchFleetResponse, error) {
	state := service.replica.state
	since := fleet.Epoch(request.SinceEpoch)
	if err := service.replica.checkCurrent(ctx); err != nil {
		return nil, err
	}
	if request.MaxWait <= 0 {
		if err := service.replica.synchronize(ctx); err != nil {
			return nil, err
		}
	}
	waitContext, cancel := context.WithTimeout(ctx, min(time.Duration(request.MaxWait), maxLongPoll))
	defer cancel()
	view, changed := state.GetView()
	for view.Nodes.GetEpoch() <= since && waitContext.Err() == nil {
		select {
		case <-changed:
			view, changed = state.GetView()
		case <-waitContext.Done():
		}
	}
	response := &controlpb.WatchFleetResponse{
		Epoch: uint64(view.Nodes.GetEpoch()), Settings: view.Settings.GetOverridesOf(feature.GetCallerVersion(ctx)),
		ControlTime: int64(service.replica.group.GetTime()), Regions: state.ListRegions(),
		FeatureVersion: service.replica.group.GetFeatureVersion(),
	}
	for _, node := range view.Nodes.ListChanges(since) {
		response.Nodes = append(response.Nodes, controlpb.NewNodeRecord(&node))
	}
	return response, service.addRootKeys(ctx, response)
}

type peerService struct {
	controlpb.UnimplementedControlPeerServer
	*Server
}

func (service peerService) GetReadIndex(
	ctx context.Context, _ *controlpb.GetReadIndexRequest,
) (*controlpb.GetReadIndexResponse, error) {
	if err := service.replica.readAtLeader(ctx); err != nil {
		return nil, err
	}
	return &controlpb.GetReadIndexResponse{AppliedIndex: service.replica.state.GetAppliedIndex()}, nil
}

func (service peerService) ForwardCommand(
	ctx context.Context, command *controlpb.Command,
) (*controlpb.ForwardCommandResponse, error) {
	if _, err := control.ProposeCore(ctx, service.replica.group, command); err != nil {
		return nil, err
	}
	return &controlpb.ForwardCommandResponse{AppliedIndex: service.replica.state.GetAppliedIndex()}, nil
}

func (service peerService) ForwardHeartbeats(
	_ context.Context, request *controlpb.ForwardHeartbeatsRequest,
) (*controlpb.ForwardHeartbeatsResponse, error) {
	return service.liveness.recordHeartbeats(request)
}

type probeService struct {
	controlpb.UnimplementedProbesServer
	*Server
}

func (service probeService) ExchangeProbe(
	ctx context.Context, request *controlpb.ExchangeProbeRequest,
) (*controlpb.ExchangeProbeResponse, error) {
	term, err := service.liveness.getTerm()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, maxLongPoll)
	defer cancel()
	return term.probes.exchangeRound(ctx, request), nil
}
