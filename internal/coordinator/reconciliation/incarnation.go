package reconciliation

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/rpcerror"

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
	if err := server.checkOverrideOrder(command.GetStartIncarnation()); err != nil {
		return nil, err
	}
	_, err := control.Propose(ctx, server.Groups.GetGroup(ids.ControlGroup), control.TagIncarnation, command)
	return &restorepb.ExecuteCommandResponse{}, err
}

// RecordRestorePoint implements restorepb.ReconciliationServer.
func (server *Server) RecordRestorePoint(ctx context.Context, request *restorepb.RecordRestorePointRequest,
) (*restorepb.ExecuteCommandResponse, error) {
	operation := &restorepb.Command_RecordRestorePoint{RecordRestorePoint: request.ControlTime}
	return server.ExecuteCommand(ctx, &restorepb.Command{Operation: operation})
}

// checkOverrideOrder keeps the order of histories equal for nodes and replicas. Nodes compare incarnations, and
// replicas compare epochs. If started took the nodes from a history with a higher epoch, this cluster would
// acknowledge writes that the replicas of that history overwrite when they rejoin. started may be nil.
func (server *Server) checkOverrideOrder(started *restorepb.Incarnation) error {
	if started == nil {
		return nil
	}
	superseding := uint64(server.GetSupersedingIncarnation())
	if epoch := server.Control.GetRecoveryEpoch(); epoch < superseding && superseding <= started.Number {
		return fmt.Errorf("most nodes have seen cluster incarnation %d, which is above the recovery epoch %d: "+
			"restore a backup with --after-incarnation %[1]d: %[3]w", superseding, epoch, rpcerror.ErrInvalidArgument)
	}
	return nil
}

// GetProgress implements restorepb.ReconciliationServer.
func (server *Server) GetProgress(ctx context.Context, _ *restorepb.GetProgressRequest) (*restorepb.Progress, error) {
	progress := &restorepb.Progress{SupersedingIncarnation: uint64(server.GetSupersedingIncarnation())}
	group := server.Groups.GetGroup(ids.ControlGroup)
	err := group.Read(ctx, func(kv.Reader, clustertime.Time) error {
		progress.FeatureVersion = group.GetFeatureVersion()
		progress.LastBackupTime = int64(server.Control.GetLastBackupTime())
		progress.IsBackupContinuous = server.Control.IsBackupContinuous()
		progress.Incarnation = proto.CloneOf(server.Control.GetIncarnationRecord())
		for _, alias := range server.Control.ListUnlistedNodes() {
			progress.UnlistedAliases = append(progress.UnlistedAliases, uint32(alias))
		}
		return nil
	})
	return progress, err
}
