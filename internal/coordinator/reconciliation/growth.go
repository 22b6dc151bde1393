package reconciliation

import (
	"context"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// WatchGrowth replicates whether the cluster has one coordinator, while this one leads and until ctx is canceled.
func (server *Server) WatchGrowth(ctx context.Context) error {
	group := server.Groups.GetGroup(ids.ControlGroup)
	group.RunWhileLeader(ctx, func(ctx context.Context) {
		poll.RunNowAndAtEachTick(ctx, incarnationPollInterval, func() {
			hasOneCoordinator := len(server.ListMembers()) == 1
			if hasOneCoordinator == server.Control.HasOneCoordinator() || group.GetFeatureVersion() < feature.Version4 {
				return
			}
			operation := &restorepb.Command_RecordOneCoordinator{RecordOneCoordinator: hasOneCoordinator}
			_, err := control.Propose(ctx, group, control.TagIncarnation, &restorepb.Command{Operation: operation})
			if err != nil {
				server.Logger.Debug("the coordinator count was not replicated", "error", err)
			}
		})
	})
	return nil
}
