package controlapi

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// maxLongPoll bounds the wait of WatchFleet and ExchangeProbe.
const maxLongPoll = 2 * time.Second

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
