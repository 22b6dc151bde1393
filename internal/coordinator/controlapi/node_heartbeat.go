package controlapi

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// maxHeartbeatInterval is that of the default settings. A node learns of new keys, and of a
// shorter node.offline_timeout, only from its next heartbeat.
const maxHeartbeatInterval = 6 * time.Second

func (service *nodeService) Heartbeat(
	ctx context.Context, request *nodepb.HeartbeatRequest,
) (*nodepb.HeartbeatResponse, error) {
	sentAt := peerauth.GetEarliestSendTime(ctx, time.Duration(request.ConnectionIdleNanos))
	defer peerauth.RecordReply(ctx)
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

		OmitsIncarnation:      feature.GetCallerVersion(ctx) < feature.Version3,
		KnownFleetSize:        request.KnownFleetSize,
		KnownFleetChangeCount: request.KnownFleetChangeCount,
	}
	if service.forwarder.isDuplicate(alias, request.InstanceId) {
		// The leader must still see this instance, to admit it once the other stops.
		return nil, cmp.Or(service.forwarder.enqueueHeartbeat(heartbeat, sentAt), errDuplicateInstance)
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
	if request.AuthorityCount > 0 && service.replica.group.GetFeatureVersion() >= feature.Version5 {
		profile.RequiredGeneration = min(request.AuthorityCount-1, uint32(service.config.Authorities.GetNewestGeneration()))
	}
	hasDialFailed := addressErr != nil && !errors.Is(addressErr, errVerificationPending)
	profile.Unreachable = !isReachable && (hasDialFailed || node.GetProfile().GetUnreachable())
	service.profiles.observeProfile(node, profile)
	// A node that clients cannot find at its recorded address becomes offline.
	if isReachable {
		if err := service.forwarder.enqueueHeartbeat(heartbeat, sentAt); err != nil {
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
	announced := service.getAnnouncedFleet()
	response := &nodepb.HeartbeatResponse{
		ControlTime:            int64(now),
		WallUnixNanos:          service.replica.group.GetWallTime().UnixNano(),
		HeartbeatIntervalNanos: int64(min(liveness.GetHeartbeatInterval(view.Settings), maxHeartbeatInterval)),
		OfflineTimeoutNanos:    int64(settings.NodeOfflineTimeout.Get(view.Settings)),
		Facts:                  node.Facts,
		FleetSize:              announced.size,
		FleetChangeCount:       announced.changeCount,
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
