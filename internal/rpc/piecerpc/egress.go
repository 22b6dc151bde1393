package piecerpc

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/rpc/linkshare"
)

const (
	// maxSmallTransferSize is one TLS record. A message up to this size never waits for its share of a link.
	maxSmallTransferSize = 16 << 10
	// maxShareSize gives the size of a response from the stripe count of its request.
	maxShareSize = 4 << 10
	// maxConnectionTransfers lets a connection read one response from the disk while it sends another. Further
	// responses would only wait for that connection, with permits that other connections could use.
	maxConnectionTransfers = 2
)

// maxEgressDelays are the waits for the node's link after which a response is refused as busy. Under the owner's
// limit, their difference makes background responses yield.
var maxEgressDelays = [...]time.Duration{Foreground: 1250 * time.Millisecond, Background: 750 * time.Millisecond}

// egress shares the node's upstream link between the responses of all connections. Only the node sees their
// total. TCP divides the link equally between the connections that send, so the node decides which do: a response
// of one frame at once, and others while each transfer keeps a useful rate, foreground first.
type egress struct {
	transfers linkshare.Limiter
	reporters reporterShare
	// limiter applies the owner's limit, and is nil without one.
	limiter *sendLimiter
}

// estimateResponseSize returns the piece bytes that items request.
func estimateResponseSize(items []GetItem) (size int64) {
	for index := range items {
		itemSize := int64(items[index].Order.SizeLimit)
		if stripeCount := int64(items[index].StripeCount); stripeCount > 0 {
			itemSize = min(itemSize, stripeCount*maxShareSize)
		}
		size += itemSize
	}
	return size
}

// transferSlots has a semaphore of maxConnectionTransfers for each priority of one connection.
type transferSlots [Background + 1]*semaphore.Weighted

func newTransferSlots() (slots transferSlots) {
	for priority := range slots {
		slots[priority] = semaphore.NewWeighted(maxConnectionTransfers)
	}
	return slots
}

// admission is a response between admitResponse and startResponse.
type admission struct {
	// transfer is nil for a response that holds nothing.
	transfer     *egressTransfer
	connection   *serverConnection
	maxDelay     time.Duration
	isUnreported bool
}

func (admitted *admission) newSendRequest(size int64) sendRequest {
	return sendRequest{
		connection: admitted.connection,
		class:      classifyResponse(size, admitted.isUnreported),
		size:       size,
		maxDelay:   admitted.maxDelay,
	}
}

// admitResponse precedes the reading of the response to items.
func (egress *egress) admitResponse(
	ctx context.Context, connection *serverConnection, priority Priority, items []GetItem,
) (admitted admission, isAdmitted bool) {
	size := estimateResponseSize(items)
	needsPermit := size > maxFramePayload
	admitted = admission{
		connection: connection, maxDelay: maxEgressDelays[priority], isUnreported: hasUnreportedRead(items),
	}
	switch {
	case admitted.isUnreported:
		if !egress.admitUnreported(size) {
			return admitted, false
		}
	case size > maxSmallTransferSize && egress.reporters.hasRoom(getMonotonicTime()):
		admitted.maxDelay = maxReporterLag
		needsPermit = false
	}
	isAdmitted = egress.limiter.hasRoom(admitted.newSendRequest(size))
	if isAdmitted && needsPermit {
		admitted.transfer, isAdmitted = egress.acquireTransfer(ctx, &admitted, priority)
	}
	return admitted, isAdmitted
}

func (egress *egress) admitUnreported(size int64) bool {
	return egress.reporters.admitUnreported(&egress.transfers, size, getMonotonicTime())
}

// mustPaceUnreported reports whether the link may have less than the 2 Mbit/s that a node needs. Its queue could then
// hide that unreported reads hold the others below service.minimum_rate. A long queue also makes the first transfers
// look fast, so while several clients read, the pacer's estimate must confirm that.
func (egress *egress) mustPaceUnreported(uplink *nodeLink) bool {
	isShared := egress.reporters.unreportedCount.Load() > maxConnectionTransfers
	return egress.transfers.GetRate() < initialUplinkBytesPerSecond ||
		(isShared && uplink.pacer.GetRate() <= initialUplinkBytesPerSecond)
}

// startResponse waits until the owner's limit allows a response of size bytes that has been read.
func (egress *egress) startResponse(ctx context.Context, admitted *admission, size int64) (isAdmitted bool) {
	isAdmitted = egress.limiter.waitForGrant(ctx, admitted.newSendRequest(size))
	if !isAdmitted {
		return false
	}
	isTrackable := !admitted.isUnreported && size > maxSmallTransferSize
	if isTrackable && egress.reporters.startResponse(size, getMonotonicTime()) {
		admitted.transfer = cmp.Or(admitted.transfer, &egressTransfer{})
		admitted.transfer.reporters = &egress.reporters
	}
	return true
}

// acquireTransfer waits for a slot and a permit. The wait for slots has no timeout, because it depends on the
// client's own earlier requests.
func (egress *egress) acquireTransfer(
	ctx context.Context, admitted *admission, priority Priority,
) (_ *egressTransfer, isAdmitted bool) {
	slots := admitted.connection.transferSlots
	if slots[priority].Acquire(ctx, 1) != nil {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, maxEgressDelays[priority])
	defer cancel()
	acquirePermit := egress.transfers.AcquireForClient
	if admitted.isUnreported {
		// Transfers in progress cannot yield. Beyond the limit they would make a reporter miss its first deadline.
		acquirePermit = egress.transfers.AcquireWithoutReserve
	}
	permit, err := acquirePermit(ctx, admitted.connection.clientID, priority == Foreground)
	if err != nil {
		slots[priority].Release(1)
		return nil, false
	}
	transfer := &egressTransfer{slot: slots[priority], permit: permit}
	if admitted.isUnreported {
		transfer.unreportedCount = &egress.reporters.unreportedCount
		transfer.unreportedCount.Add(1)
	}
	return transfer, true
}

// egressTransfer is what a response holds until its bytes have left the socket. Its owner
// calls either complete or release, once.
type egressTransfer struct {
	// Each of these may be nil.
	slot            *semaphore.Weighted
	permit          *linkshare.Permit
	reporters       *reporterShare
	unreportedCount *atomic.Int64

	size      int
	startedAt time.Duration
}

func (transfer *egressTransfer) complete() {
	transfer.permit.Complete(transfer.size, getMonotonicTime()-transfer.startedAt)
	transfer.release()
}

// release ends a transfer that says nothing about the link. A nil transfer is ignored.
func (transfer *egressTransfer) release() {
	if transfer == nil {
		return
	}
	transfer.permit.Release()
	if transfer.slot != nil {
		transfer.slot.Release(1)
	}
	if transfer.unreportedCount != nil {
		transfer.unreportedCount.Add(-1)
	}
	if transfer.reporters != nil {
		transfer.reporters.endResponse(int64(transfer.size), getMonotonicTime())
	}
}
