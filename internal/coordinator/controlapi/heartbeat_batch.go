package controlapi

import (
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// heartbeatBatch is what a coordinator has yet to forward. Its times are those of bootclock.
type heartbeatBatch struct {
	heartbeats []receivedHeartbeat
	orders     []acceptedOrder
}

type receivedHeartbeat struct {
	liveness.Heartbeat
	// sentAt and contactAt are the origins of ConfirmationAge and ContactAge.
	sentAt, contactAt time.Time
}

type acceptedOrder struct {
	alias  ids.NodeAlias
	sentAt time.Time
}

// newRequest returns the batch with its ages at now.
func (batch heartbeatBatch) newRequest(now time.Time) *controlpb.ForwardHeartbeatsRequest {
	request := &controlpb.ForwardHeartbeatsRequest{}
	for _, heartbeat := range batch.heartbeats {
		request.Aliases = append(request.Aliases, uint32(heartbeat.Alias))
		request.InstanceIds = append(request.InstanceIds, heartbeat.InstanceID)
		request.FreeBytes = append(request.FreeBytes, heartbeat.FreeBytes)
		request.UsedBytes = append(request.UsedBytes, heartbeat.UsedBytes)
		request.TrashBytes = append(request.TrashBytes, heartbeat.TrashBytes)
		request.OmitsIncarnation = append(request.OmitsIncarnation, heartbeat.OmitsIncarnation)
		request.KnownFleetSizes = append(request.KnownFleetSizes, heartbeat.KnownFleetSize)
		request.KnownFleetChangeCounts = append(request.KnownFleetChangeCounts, heartbeat.KnownFleetChangeCount)
		request.ContactAges = append(request.ContactAges, int64(now.Sub(heartbeat.contactAt)))
		request.ConfirmationAges = append(request.ConfirmationAges, int64(now.Sub(heartbeat.sentAt)))
	}
	for _, order := range batch.orders {
		request.AcceptedOrderAliases = append(request.AcceptedOrderAliases, uint32(order.alias))
		request.AcceptedOrderAges = append(request.AcceptedOrderAges, int64(now.Sub(order.sentAt)))
	}
	return request
}

func validateBatch(request *controlpb.ForwardHeartbeatsRequest) error {
	count := len(request.Aliases)
	if len(request.FreeBytes) != count || len(request.UsedBytes) != count || len(request.InstanceIds) != count ||
		len(request.TrashBytes) != count || len(request.OmitsIncarnation) != count {
		return fmt.Errorf("heartbeat batch has arrays of different lengths, expected %d each: %w",
			count, rpcerror.ErrInvalidArgument)
	}
	return nil
}

// decodeHeartbeat returns one heartbeat of a valid request that was sent requestAge ago.
func decodeHeartbeat(request *controlpb.ForwardHeartbeatsRequest, index int, requestAge time.Duration) liveness.Heartbeat {
	return liveness.Heartbeat{
		Alias: ids.NodeAlias(request.Aliases[index]), InstanceID: request.InstanceIds[index],
		FreeBytes: request.FreeBytes[index], UsedBytes: request.UsedBytes[index], TrashBytes: request.TrashBytes[index],
		OmitsIncarnation:      request.OmitsIncarnation[index],
		KnownFleetSize:        getElementOr(request.KnownFleetSizes, index, 0),
		KnownFleetChangeCount: getElementOr(request.KnownFleetChangeCounts, index, 0),
		ContactAge:            requestAge + time.Duration(getElementOr(request.ContactAges, index, 0)),
		ConfirmationAge:       requestAge + time.Duration(getElementOr(request.ConfirmationAges, index, 0)),
	}
}

// getElementOr returns fallback for an array that the sender's release does not fill.
func getElementOr[Element any](elements []Element, index int, fallback Element) Element {
	if index < len(elements) {
		return elements[index]
	}
	return fallback
}
