package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/transport"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// adminServer implements pb.CoordinatorAdminServer.
type adminServer struct {
	pb.UnimplementedCoordinatorAdminServer
	host *Host
}

func (s adminServer) GetReplicationStatus(
	ctx context.Context, request *pb.GetReplicationStatusRequest,
) (*pb.ReplicationStatus, error) {
	h := s.host
	if positions := request.GetArchivedPositions(); len(positions) > 0 && peerauth.GetPeer(ctx).Role == pki.RoleAdmin {
		h.changes.archivedPositions.Store(&positions)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	membership := h.node.GetMembership()
	fitness := h.getFitnessStatus()
	status := &pb.ReplicationStatus{
		Name:                h.config.Name,
		FeatureVersion:      h.config.FeatureVersion,
		Fitness:             fitness.State,
		Problems:            fitness.Problems,
		DisconnectedMembers: h.node.ListDisconnectedMembers(),
		HighestEpoch:        h.node.GetHighestEpoch(),
		Zones:               h.node.ListZones(),
		Membership:          &pb.Membership{Version: membership.GetVersion(), ReplicaCount: membership.GetReplicaCount()},
	}
	if positions := h.changes.archivedPositions.Load(); positions != nil {
		status.ArchivedPositions = *positions
	}
	for _, member := range h.listMembers() {
		replicated := consensus.FindMember(membership, member.Name)
		status.Membership.Members = append(status.Membership.Members, &pb.Member{
			Name:      member.Name,
			Address:   member.Address,
			IsLeaving: replicated.GetIsLeaving(),
			Zone:      replicated.GetZone(),
			IsFailed:  replicated.GetIsFailed(),
		})
	}
	for id := range ids.GroupID(len(h.groups)) {
		groupStatus := h.node.GetGroupStatus(id)
		groupStatus.AppliedTime = int64(h.groups[id].GetTime())
		status.Groups = append(status.Groups, groupStatus)
	}
	return status, nil
}

func convertChange(request *pb.ChangeMembershipRequest) (consensus.MembershipChange, error) {
	switch change := request.Change.(type) {
	case *pb.ChangeMembershipRequest_Add_:
		add := change.Add
		return consensus.AddMember(add.Name, add.Address), checkMembers([]Member{{add.Name, add.Address}})
	case *pb.ChangeMembershipRequest_Remove_:
		return consensus.RemoveMember(change.Remove.Name, change.Remove.AllowFewerReplicas), nil
	case *pb.ChangeMembershipRequest_Replace_:
		replace := change.Replace
		return consensus.ReplaceMember(replace.OldName, replace.NewName, replace.Address), checkMembers(
			[]Member{{replace.NewName, replace.Address}},
		)
	case *pb.ChangeMembershipRequest_ReplicaCount:
		return consensus.SetReplicaCount(int(change.ReplicaCount)), nil
	case *pb.ChangeMembershipRequest_SetZones_:
		return func(*pb.Membership) error { return nil }, nil // appendZoneChange has its effect.
	default:
		return nil, errors.New("the request has no change")
	}
}

// appendZoneChange returns change, followed by the assignment of the zones that request states.
func (h *Host) appendZoneChange(
	change consensus.MembershipChange, request *pb.ChangeMembershipRequest,
) (consensus.MembershipChange, error) {
	zones := request.GetSetZones().GetZones()
	if zone := cmp.Or(request.GetAdd().GetZone(), request.GetReplace().GetZone()); zone != "" {
		zones = map[string]string{getAddedName(request): zone}
	}
	// A host without the control state does not lead, and redirects the request.
	state := h.groups[ids.ControlGroup].appliedState.Load()
	if version := state.GetFeatureVersion(); len(zones) > 0 && state.GetMembership() != nil && version < feature.Version4 {
		return nil, fmt.Errorf("the cluster has feature version %d, and zones need %d; upgrade every coordinator first",
			version, feature.Version4)
	}
	return func(membership *pb.Membership) error {
		if err := change(membership); err != nil {
			return err
		}
		return consensus.SetZones(zones)(membership)
	}, checkZoneNames(zones)
}

func getAddedName(request *pb.ChangeMembershipRequest) string {
	return cmp.Or(request.GetAdd().GetName(), request.GetReplace().GetNewName())
}

func (s adminServer) ChangeMembership(
	ctx context.Context, request *pb.ChangeMembershipRequest,
) (*pb.ChangeMembershipResponse, error) {
	change, err := convertChange(request)
	if err == nil {
		change, err = s.host.appendZoneChange(change, request)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", rpcerror.ErrInvalidArgument, err)
	}
	if !request.AllowZoneDependency {
		change = consensus.PreserveZoneSurvival(change)
	}
	addedName := getAddedName(request)
	if isRevoked := s.host.config.IsRevoked; isRevoked != nil && isRevoked(addedName) {
		return nil, fmt.Errorf("%w: the certificate of coordinator %q is revoked; use another name",
			rpcerror.ErrInvalidArgument, addedName)
	}
	if address := cmp.Or(request.GetAdd().GetAddress(), request.GetReplace().GetAddress()); address != "" {
		change = s.host.prependAddressUpdates(change, Member{Name: addedName, Address: address})
	}
	control := s.host.groups[ids.ControlGroup]
	for {
		result, err := control.submitWrite(ctx, func(node *consensus.Node, complete consensus.Completion) {
			node.ChangeMembership(change, complete)
		})
		refusal, _ := result.(error)
		switch {
		case err != nil:
			return nil, err
		case refusal == nil:
			s.host.config.Logger.Info("operator changed the coordinators", "change", request.String())
			return &pb.ChangeMembershipResponse{Version: control.appliedState.Load().Membership.Version}, nil
		case !errors.Is(refusal, consensus.ErrMembershipChanged):
			return nil, fmt.Errorf("%w: %w", rpcerror.ErrInvalidArgument, refusal)
		}
	}
}

func (s adminServer) OverrideRecovery(
	_ context.Context, request *pb.OverrideRecoveryRequest,
) (*pb.OverrideRecoveryResponse, error) {
	var groups []ids.GroupID
	var err error
	s.host.updateNode(func(node *consensus.Node) {
		now := time.Now()
		groups, err = node.Override(consensus.OverrideRequest{
			ExcludedMembers: request.ExcludedMembers,
			Epoch:           cmp.Or(request.Epoch, uint64(ids.Incarnation(node.GetHighestEpoch()).GetNext(now))),
			IsControlOnly:   request.IsControlOnly,
			WallTime:        clustertime.Time(now.UnixNano()),
		})
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", rpcerror.ErrInvalidArgument, err)
	}
	response := &pb.OverrideRecoveryResponse{}
	for _, group := range groups {
		response.Groups = append(response.Groups, uint32(group))
	}
	return response, nil
}

func (s adminServer) DumpGroup(request *pb.DumpGroupRequest, stream pb.CoordinatorAdmin_DumpGroupServer) error {
	if int(request.Group) >= len(s.host.groups) {
		return fmt.Errorf("%w: group is %d, expected less than %d",
			rpcerror.ErrInvalidArgument, request.Group, len(s.host.groups))
	}
	return s.host.useStorage(func() error {
		return s.host.groups[request.Group].writeDump(stream.Context(), transport.ChunkWriter(func(data []byte) error {
			return stream.Send(&pb.DumpChunk{Data: data})
		}))
	})
}
