package piecerpc

import (
	"context"
	"sync"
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
	// bytesPerSecond is the owner's limit, or 0.
	bytesPerSecond int64

	mutex sync.Mutex
	// idleAt is the monotonic time at which all responses so far fit the limit. smallIdleAt counts only small
	// ones, which thus cannot be starved by a large one, and cannot exceed the limit by themselves.
	idleAt      time.Duration
	smallIdleAt time.Duration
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

// admitTransfer precedes the reading of a response of about size bytes. The transfer is nil for a small one. The
// wait for slots has no timeout, because it depends on the client's own earlier requests.
func (egress *egress) admitTransfer(
	ctx context.Context, slots transferSlots, priority Priority, size int64,
) (_ *egressTransfer, isAdmitted bool) {
	if _, isAdmitted := egress.scheduleSend(priority, size, false); !isAdmitted {
		return nil, false
	}
	if size <= maxFramePayload {
		return nil, true
	}
	if slots[priority].Acquire(ctx, 1) != nil {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, maxEgressDelays[priority])
	defer cancel()
	permit, err := egress.transfers.Acquire(ctx, priority == Foreground)
	if err != nil {
		slots[priority].Release(1)
		return nil, false
	}
	return &egressTransfer{slot: slots[priority], permit: permit}, true
}

// scheduleSend returns the time for which a response of size bytes must wait under the owner's limit. If it is
// admitted and isFinal is set, the bytes are charged.
func (egress *egress) scheduleSend(priority Priority, size int64, isFinal bool) (delay time.Duration, isAdmitted bool) {
	if egress.bytesPerSecond == 0 {
		return 0, true
	}
	egress.mutex.Lock()
	defer egress.mutex.Unlock()
	now := getMonotonicTime()
	isSmall := size <= maxSmallTransferSize
	if isSmall {
		isAdmitted = egress.smallIdleAt-now <= maxEgressDelays[Foreground]
	} else {
		delay = max(0, egress.idleAt-now)
		isAdmitted = delay <= maxEgressDelays[priority]
	}
	if isAdmitted && isFinal {
		duration := time.Duration(size * int64(time.Second) / egress.bytesPerSecond)
		egress.idleAt = max(egress.idleAt, now) + duration
		if isSmall {
			egress.smallIdleAt = max(egress.smallIdleAt, now) + duration
		}
	}
	return delay, isAdmitted
}

// egressTransfer is a response that holds a slot and a permit until its bytes have left the socket. Its owner
// calls either complete or release, once.
type egressTransfer struct {
	slot      *semaphore.Weighted
	permit    *linkshare.Permit
	size      int
	startedAt time.Duration
}

func (transfer *egressTransfer) complete() {
	transfer.permit.Complete(transfer.size, getMonotonicTime()-transfer.startedAt)
	transfer.slot.Release(1)
}

// release ends a transfer that says nothing about the link. A nil transfer is ignored.
func (transfer *egressTransfer) release() {
	if transfer != nil {
		transfer.permit.Release()
		transfer.slot.Release(1)
	}
}
