package fleetwatch

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/dialback"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// RunProbes dials the silent nodes that the control leader names, until ctx is
// canceled. Every worker runs it beside Run.
func (watcher *Watcher) RunProbes(ctx context.Context) error {
	report := &controlpb.ExchangeProbeRequest{}
	return repeatCall(ctx, watcher.logger, "exchange probe results", func(callContext context.Context) error {
		round, err := router.CallMethod(
			callContext,
			watcher.router,
			ids.ControlGroup,
			controlpb.NewProbesClient,
			controlpb.ProbesClient.ExchangeProbe,
			report,
		)
		if err != nil || round.RoundId == 0 {
			return err
		}
		dialContext, cancel := context.WithTimeout(ctx, time.Duration(round.Timeout))
		defer cancel()
		view, _ := watcher.GetView()
		report = &controlpb.ExchangeProbeRequest{
			RoundId:          round.RoundId,
			ReachableAliases: dialback.ListReachable(dialContext, dialback.Dial, view, round.Aliases),
		}
		return nil
	})
}
