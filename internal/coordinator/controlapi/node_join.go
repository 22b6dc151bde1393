package controlapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

func (service *nodeService) Join(ctx context.Context, request *nodepb.JoinRequest) (*nodepb.JoinResponse, error) {
	caller := peerauth.GetPeer(ctx)
	state := service.replica.state
	if !caller.IsNode {
		return nil, errNotNode
	}
	subnet := fleet.GetSubnet(caller.Address)
	if !service.failedJoins.hasToken(subnet) {
		return nil, fmt.Errorf("too many joins from the subnet of %s have failed: %w",
			caller.Address, rpcerror.ErrResourceExhausted)
	}
	digest := control.DigestJoinSecret(request.TokenSecret)
	err := service.replica.confirmDenial(ctx, func() error {
		if state.FindNode(caller.NodeID) != nil {
			return nil
		}
		if err := state.CheckUnlocked(); err != nil {
			return err
		}
		if admission, _ := service.verifyRejoinTicket(caller.NodeID, request.RejoinTicket); admission != nil {
			return nil
		}
		group := service.replica.group
		isRejoin := request.HasJoined || mayHavePieces(ctx, request)
		return state.CheckJoinToken(state.GetJoinToken(digest), isRejoin, group.GetTime(), service.replica.getExpiryTime())
	})
	if errors.Is(err, rpcerror.ErrPermissionDenied) && request.HasPieces && state.GetIncarnation() != 0 {
		service.config.Logger.Warn("node with pieces needs a new join token",
			"node", caller.NodeID, "source", caller.Address, "error", err)
	}
	if err == nil && state.FindNode(caller.NodeID) == nil {
		err = service.admitNode(ctx, caller, digest, request)
	}
	if err != nil {
		if isCallerFault(err) {
			service.failedJoins.takeToken(subnet, failedJoinLimit)
		}
		return nil, err
	}
	node := state.FindNode(caller.NodeID)
	return &nodepb.JoinResponse{Alias: node.Alias, Region: state.GetRegionName(fleet.RegionID(node.Region))}, nil
}

func (service *nodeService) verifyRejoinTicket(id ids.NodeID, ticket []byte) (admission *controlpb.NodeAdmission, isOutdated bool) {
	return service.rejoinKeys.verifyTicket(id, ticket, service.replica.state.GetOldestTicketGeneration(service.replica.group.GetTime()))
}

// mayHavePieces holds for every node of feature.Version1, which does not state whether it has any.
func mayHavePieces(ctx context.Context, request *nodepb.JoinRequest) bool {
	return request.HasPieces || feature.GetCallerVersion(ctx) < feature.Version2
}

func isCallerFault(err error) bool {
	return errors.Is(err, errDialBackFailed) || errors.Is(err, rpcerror.ErrPermissionDenied)
}

func (service *nodeService) admitNode(
	ctx context.Context, caller peerauth.Peer, digest string, request *nodepb.JoinRequest,
) error {
	verified, err := service.addresses.verifyJoin(ctx, caller.NodeID, request.Address)
	if err != nil {
		return err
	}
	view, _ := service.replica.state.GetView()
	profile := newNodeProfile(&nodepb.HeartbeatRequest{Version: request.Version})
	admission, hasOutdatedTicket := service.verifyRejoinTicket(caller.NodeID, request.RejoinTicket)
	return service.replica.proposeCommand(
		ctx,
		&controlpb.Command{Operation: &controlpb.Command_JoinNode{JoinNode: &controlpb.JoinNode{
			Profile: profile,
			NodeId:  caller.NodeID[:], TokenDigest: digest, ObservedIp: caller.Address.String(),
			Address: verified, AdvertisedAddress: encodeAdvertisedAddress(request.Address, verified),
			Full:         clampByteCount(request.FreeBytes) < settings.NodeMinimumFreeSpace.Get(view.Settings),
			NeedsListing: mayHavePieces(ctx, request) && service.replica.state.GetIncarnation() != 0,
			IsRejoin:     request.HasJoined || mayHavePieces(ctx, request),
			Admission:    admission, HasOutdatedTicket: hasOutdatedTicket,
		}}},
	)
}
