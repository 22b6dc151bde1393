package controlapi

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const retainedCapsInterval = time.Second

// retainCaps maintains settings.PlacementRetainedCaps. A cluster without a bucket has no segment that lower caps could
// injure, so its first nodes leave no trace.
func (server *Server) retainCaps(ctx context.Context) {
	group := server.replica.group
	var caps placement.Caps
	var derivedFrom *fleet.Table
	poll.RunNowAndAtEachTick(ctx, retainedCapsInterval, func() {
		if group.GetFeatureVersion() < feature.Version4 || !server.replica.state.HasBuckets() {
			return
		}
		// The precondition keeps a value that an operator sets meanwhile.
		revision := server.replica.state.GetFleetRevision()
		view, _ := server.replica.state.GetView()
		if view.Nodes != derivedFrom {
			caps = placement.FindMemberCaps(view)
			derivedFrom = view.Nodes
		}
		text := placement.RetainCaps(caps, view.Settings, group.GetWallTime()).String()
		if text == settings.PlacementRetainedCaps.Get(view.Settings).String() {
			return
		}
		change := &controlpb.SetSettings{Overrides: map[string]string{settings.PlacementRetainedCaps.GetName(): text}}
		command := &controlpb.OperatorCommand{
			Operation:    &controlpb.OperatorCommand_SetSettings{SetSettings: change},
			Precondition: &controlpb.FleetPrecondition{ReviewedRevision: revision, NewRevision: rand.Uint64()},
		}
		_, err := control.ProposeCore(ctx, group, &controlpb.Command{Operation: &controlpb.Command_Operator{Operator: command}})
		if err == nil {
			server.config.Logger.Info("changed the retained placement caps", "retained_caps", text)
		} else if ctx.Err() == nil && !errors.Is(err, controlerror.ErrFleetChanged) {
			server.config.Logger.Warn("cannot change the retained placement caps", "retained_caps", text, "error", err)
		}
	})
}
