package controlapi

import (
	"context"

	"github.com/nimbara/nimbara/proto/controlpb"
)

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
