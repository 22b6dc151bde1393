package controlapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// Nodes act on the codes of these errors.
var (
	errNodeUnknown       = rpcerror.Define(codes.NotFound, "NODE_UNKNOWN", "the node has not joined this cluster")
	errDuplicateInstance = rpcerror.Define(
		codes.AlreadyExists, "NODE_DUPLICATE", "another running process uses this node identity",
	)
	errDialBackFailed = rpcerror.Define(
		codes.FailedPrecondition, "NODE_UNREACHABLE", "the coordinator cannot reach the node at its address",
	)
)

const (
	maxDamagedPieces = 1024
	// maxHeartbeatInterval is that of the default settings. A node learns of new keys, and of a
	// shorter node.offline_timeout, only from its next heartbeat.
	maxHeartbeatInterval = 6 * time.Second
)

var (
	// heartbeatLimit is twice the rate at the smallest offline timeout.
	heartbeatLimit = rateLimit{perSecond: 10, burst: 20}
	// nodeRequestLimit applies to a node's other calls, which may query every shard.
	nodeRequestLimit = rateLimit{perSecond: 5, burst: 30}
	// failedJoinLimit applies to each source subnet.
	failedJoinLimit = rateLimit{perSecond: 2, burst: 60}
)

type nodeService struct {
	nodepb.UnimplementedNodeServiceServer
	*Server
	heartbeatRates keyedLimiter[uint32]
	requestRates   keyedLimiter[uint32]
	failedJoins    keyedLimiter[fleet.SubnetID]
}

var errNotNode = fmt.Errorf("the caller has no node certificate: %w", rpcerror.ErrUnauthenticated)

// findCaller returns the record of the calling node and takes one of its tokens.
func (service *nodeService) findCaller(
	ctx context.Context, limiter *keyedLimiter[uint32], limit rateLimit,
) (*controlpb.NodeRecord, error) {
	caller := peerauth.GetPeer(ctx)
	if !caller.IsNode {
		return nil, errNotNode
	}
	var node *controlpb.NodeRecord
	err := service.replica.confirmDenial(ctx, func() error {
		node = service.replica.state.FindNode(caller.NodeID)
		if node == nil {
			return errNodeUnknown
		}
		return nil
	})
	if err == nil && !limiter.takeToken(node.Alias, limit) {
		err = fmt.Errorf("node %d is limited to %v such calls a second: %w",
			node.Alias, limit.perSecond, rpcerror.ErrResourceExhausted)
	}
	return node, err
}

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
		if service.rejoinKeys.verifyTicket(caller.NodeID, request.RejoinTicket) != nil {
			return nil
		}
		checkTime := state.GetTokenCheckTime(service.replica.group.GetTime(), request.HasJoined || mayHavePieces(ctx, request))
		return control.CheckJoinToken(state.GetJoinToken(digest), checkTime)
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
	return service.replica.proposeCommand(
		ctx,
		&controlpb.Command{Operation: &controlpb.Command_JoinNode{JoinNode: &controlpb.JoinNode{
			Profile: profile,
			NodeId:  caller.NodeID[:], TokenDigest: digest, ObservedIp: caller.Address.String(),
			Address: verified, AdvertisedAddress: encodeAdvertisedAddress(request.Address, verified),
			Full:         clampByteCount(request.FreeBytes) < settings.NodeMinimumFreeSpace.Get(view.Settings),
			NeedsListing: mayHavePieces(ctx, request) && service.replica.state.GetIncarnation() != 0,
			IsRejoin:     request.HasJoined || mayHavePieces(ctx, request),
			Admission:    service.rejoinKeys.verifyTicket(caller.NodeID, request.RejoinTicket),
		}}},
	)
}

func clampByteCount(count uint64) int64 { return int64(min(count, math.MaxInt64)) }

func (service *nodeService) Heartbeat(
	ctx context.Context, request *nodepb.HeartbeatRequest,
) (*nodepb.HeartbeatResponse, error) {
	// The reply sets the node's clock, so a replica without a leader does not answer.
	if err := service.replica.checkCurrent(ctx); err != nil {
		return nil, err
	}
	node, err := service.findCaller(ctx, &service.heartbeatRates, heartbeatLimit)
	if err != nil {
		return nil, err
	}
	alias := ids.NodeAlias(node.Alias)
	nextStoreCounter, err := service.counters.admitCounter(alias, request.StoreCounter)
	if err != nil {
		return nil, err
	}
	heartbeat := liveness.Heartbeat{
		Alias:      alias,
		InstanceID: request.InstanceId,
		FreeBytes:  clampByteCount(request.FreeBytes),
		UsedBytes:  clampByteCount(request.UsedBytes),
		TrashBytes: clampByteCount(request.TrashBytes),

		OmitsIncarnation: feature.GetCallerVersion(ctx) < feature.Version3,
		KnownFleetSize:   request.KnownFleetSize,
	}
	if service.forwarder.isDuplicate(alias, request.InstanceId) {
		// The leader must still see this instance, to admit it once the other stops.
		return nil, cmp.Or(service.forwarder.enqueueHeartbeat(heartbeat), errDuplicateInstance)
	}
	response := service.newHeartbeatResponse(node)
	response.SuccessorAuthorities = service.listMissingAuthorities(request.AuthorityCount)
	response.NextStoreCounter = nextStoreCounter
	response.ReservedBytes = service.getReservedBytes(heartbeat)
	isReachable, addressErr := service.addresses.checkLocation(node, request.Address, peerauth.GetPeer(ctx).Address)
	answersNoAudit := service.NodeHooks.AnswersNoAudit
	needsDial := node.GetProfile().GetUnreachable() || answersNoAudit != nil && answersNoAudit(alias)
	if isReachable && needsDial {
		if err := service.reachability.checkNode(node); err != nil {
			isReachable = false
			addressErr = err
		}
	}
	if addressErr != nil {
		response.AddressError = addressErr.Error()
	}
	profile := newNodeProfile(request)
	hasDialFailed := addressErr != nil && !errors.Is(addressErr, errVerificationPending)
	profile.Unreachable = !isReachable && (hasDialFailed || node.GetProfile().GetUnreachable())
	service.profiles.observeProfile(node, profile)
	// A node that clients cannot find at its recorded address becomes offline.
	if isReachable {
		if err := service.forwarder.enqueueHeartbeat(heartbeat); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// listMissingAuthorities omits those that are not active, because some coordinators may lack their endorsement.
func (service *nodeService) listMissingAuthorities(knownCount uint32) (encodedAuthorities [][]byte) {
	active := uint32(service.config.MasterKeys.GetUsage().Active)
	for generation := knownCount; generation > 0 && generation <= active; generation++ {
		encodedAuthorities = append(encodedAuthorities, service.config.Authorities[generation].Raw)
	}
	return encodedAuthorities
}

// getReservedBytes returns the free space below which the sender of heartbeat receives no upload.
func (service *nodeService) getReservedBytes(heartbeat liveness.Heartbeat) int64 {
	view, _ := service.replica.state.GetView()
	space := fleet.Space{
		FreeBytes: min(heartbeat.FreeBytes, fleet.MaxNodeBytes),
		UsedBytes: min(heartbeat.UsedBytes, fleet.MaxNodeBytes),
	}
	return settings.NodeMinimumFreeSpace.Get(view.Settings) + fleet.NewReserve(view.Settings).GetReservedBytes(space)
}

func (service *nodeService) newHeartbeatResponse(node *controlpb.NodeRecord) *nodepb.HeartbeatResponse {
	view, _ := service.replica.state.GetView()
	now := service.replica.group.GetTime()
	response := &nodepb.HeartbeatResponse{
		ControlTime:            int64(now),
		WallUnixNanos:          service.replica.group.GetWallTime().UnixNano(),
		HeartbeatIntervalNanos: int64(min(liveness.GetHeartbeatInterval(view.Settings), maxHeartbeatInterval)),
		OfflineTimeoutNanos:    int64(settings.NodeOfflineTimeout.Get(view.Settings)),
		Facts:                  node.Facts,
		FleetSize:              service.getAnnouncedFleetSize(),
		OrderKeys:              service.listOrderKeys(node, now),
		RejoinTicket:           service.rejoinKeys.issueTicket(node),
		NoticeKey:              service.deriveNoticeKey(ids.NodeID(node.Id), service.noticeRoots.GetActiveValue())[:],
	}
	if getAddresses := service.config.GetCoordinatorAddresses; getAddresses != nil {
		response.CoordinatorAddresses = getAddresses()
	}
	if getGeneration := service.NodeHooks.GetFilterGeneration; getGeneration != nil {
		response.FilterGeneration = getGeneration(ids.NodeAlias(node.Alias))
	}
	return response
}

func (service *nodeService) RequestExit(
	ctx context.Context, _ *nodepb.RequestExitRequest,
) (*nodepb.RequestExitResponse, error) {
	node, err := service.findCaller(ctx, &service.requestRates, nodeRequestLimit)
	if err == nil && !fleet.Facts(node.Facts).HasAny(fleet.Exiting) {
		if checkExit := service.NodeHooks.CheckExit; checkExit != nil {
			if err := checkExit(); err != nil {
				return nil, err
			}
		}
		err = service.replica.proposeCommand(ctx, &controlpb.Command{Operation: &controlpb.Command_RequestExit{
			RequestExit: &controlpb.RequestExit{Alias: node.Alias},
		}})
	}
	return &nodepb.RequestExitResponse{}, err
}

func (service *nodeService) GetStatus(
	ctx context.Context, _ *nodepb.GetStatusRequest,
) (*nodepb.GetStatusResponse, error) {
	node, err := service.findCaller(ctx, &service.requestRates, nodeRequestLimit)
	if err == nil {
		err = service.replica.synchronize(ctx)
	}
	if err != nil {
		return nil, err
	}
	alias := ids.NodeAlias(node.Alias)
	node = service.replica.state.GetNode(alias)
	facts := fleet.Facts(node.Facts)
	status := &nodepb.GetStatusResponse{
		State: string(facts.Summarize()), Facts: node.Facts, Address: node.Address, JoinedAt: node.JoinedAt,
		Region:  service.replica.state.GetRegionName(fleet.RegionID(node.Region)),
		Vetting: &nodepb.Vetting{Vetted: !facts.HasAny(fleet.Unvetted)},
	}
	view, _ := service.replica.state.GetView()
	status.MinimumFreeBytes = settings.NodeMinimumFreeSpace.Get(view.Settings)
	status.NextStoreCounter = service.counters.issueCounter(alias, 0)
	if facts.HasAny(fleet.Exiting) {
		status.Exit = &nodepb.ExitProgress{RequestedAt: node.ExitRequestedAt}
	}
	for _, addFields := range service.NodeHooks.StatusProviders {
		if err := addFields(ctx, alias, status); err != nil {
			return nil, err
		}
	}
	service.convertStatusTimes(status)
	return status, nil
}

func (service *nodeService) ReportDamagedPieces(
	ctx context.Context, request *nodepb.ReportDamagedPiecesRequest,
) (*nodepb.ReportDamagedPiecesResponse, error) {
	node, err := service.findCaller(ctx, &service.requestRates, nodeRequestLimit)
	if err != nil {
		return nil, err
	}
	pieces, err := parsePieceIDs(request.PieceIds, service.config.Groups.GetShardCount())
	if err != nil {
		return nil, err
	}
	if service.NodeHooks.MarkPiecesLost == nil {
		return service.UnimplementedNodeServiceServer.ReportDamagedPieces(ctx, request)
	}
	return &nodepb.ReportDamagedPiecesResponse{}, service.NodeHooks.MarkPiecesLost(
		ctx, ids.NodeAlias(node.Alias), pieces,
	)
}

func (service *nodeService) FindMissingPieces(
	ctx context.Context, request *nodepb.FindMissingPiecesRequest,
) (*nodepb.FindMissingPiecesResponse, error) {
	node, err := service.findCaller(ctx, &service.requestRates, nodeRequestLimit)
	if err != nil {
		return nil, err
	}
	if service.NodeHooks.FindMissingPieces == nil {
		return service.UnimplementedNodeServiceServer.FindMissingPieces(ctx, request)
	}
	if shardCount := uint32(service.config.Groups.GetShardCount()); request.Shard >= shardCount {
		return nil, fmt.Errorf("shard is %d, expected less than %d: %w",
			request.Shard, shardCount, rpcerror.ErrInvalidArgument)
	}
	return service.NodeHooks.FindMissingPieces(ctx, ids.NodeAlias(node.Alias), request)
}

func parsePieceIDs(encoded []byte, shardCount int) ([]ids.PieceID, error) {
	if len(encoded)%piecelist.PieceIDSize != 0 || len(encoded) > maxDamagedPieces*piecelist.PieceIDSize {
		return nil, fmt.Errorf("piece_ids has %d bytes, expected at most %d entries of %d bytes: %w",
			len(encoded), maxDamagedPieces, piecelist.PieceIDSize, rpcerror.ErrInvalidArgument)
	}
	pieces := piecelist.ParsePieceIDs(encoded)
	for _, piece := range pieces {
		if piece.Number >= ids.TotalPieces || int(piece.Segment.Shard()) >= shardCount {
			return nil, fmt.Errorf("piece %s is outside %d pieces and %d shards: %w",
				piece, ids.TotalPieces, shardCount, rpcerror.ErrInvalidArgument)
		}
	}
	return pieces, nil
}
