package reconciliation

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// ExecuteCommand implements restorepb.ReconciliationServer.
func (server *Server) ExecuteCommand(ctx context.Context, command *restorepb.Command,
) (*restorepb.ExecuteCommandResponse, error) {
	_, err := control.Propose(ctx, server.Groups.GetGroup(ids.ControlGroup), control.TagIncarnation, command)
	return &restorepb.ExecuteCommandResponse{}, err
}

// GetProgress implements restorepb.ReconciliationServer.
func (server *Server) GetProgress(ctx context.Context, _ *restorepb.GetProgressRequest) (*restorepb.Progress, error) {
	progress := &restorepb.Progress{SupersedingIncarnation: uint64(server.GetSupersedingIncarnation())}
	group := server.Groups.GetGroup(ids.ControlGroup)
	err := group.Read(ctx, func(kv.Reader, clustertime.Time) error {
		progress.FeatureVersion = group.GetFeatureVersion()
		progress.Incarnation = proto.CloneOf(server.Control.GetIncarnationRecord())
		for _, alias := range server.Control.ListUnlistedNodes() {
			progress.UnlistedAliases = append(progress.UnlistedAliases, uint32(alias))
		}
		return nil
	})
	return progress, err
}
