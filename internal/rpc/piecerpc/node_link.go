package piecerpc

import (
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/pacing"
)

const (
	// The initial rates are those of a slow home connection. The first round trips raise them.
	initialUplinkBytesPerSecond   = 256 << 10
	initialDownlinkBytesPerSecond = 2 << 20
	// maxWholeResponseSize covers the call of a repair batch in a wide fleet. Each slice or acknowledgment of it would
	// cost both machines about as much as the call.
	maxWholeResponseSize = 40 << 10
	// A node has customers if their requests have continued for minCustomerDuration, which exceeds a lone piece
	// challenge, without a gap of customerTimeout.
	minCustomerDuration = 2 * time.Second
	customerTimeout     = 5 * time.Second
)

// nodeLink is the direction of a node's link into which a process sends. The connections of a node share its uplink.
// A client has the downlink of each node. It is safe for concurrent use.
type nodeLink struct {
	pacer *pacing.Pacer
	// maxWholeSize is the largest background message that is not sliced.
	maxWholeSize int
	isDownlink   bool
	// lacksCustomers is the node's last report about a downlink.
	lacksCustomers atomic.Bool
	// These monotonic times bound the last series of customers' requests to an uplink. A node takes every connection
	// without background requests for that of a customer.
	firstRequestAt, lastRequestAt atomic.Int64
}

func newUplink() *nodeLink {
	return &nodeLink{pacer: pacing.NewPacer(initialUplinkBytesPerSecond), maxWholeSize: maxWholeResponseSize}
}

func newDownlink() *nodeLink {
	return &nodeLink{pacer: pacing.NewPacer(initialDownlinkBytesPerSecond), maxWholeSize: maxFramePayload, isDownlink: true}
}

// recordCustomer takes the monotonic time of a customer's last request.
func (link *nodeLink) recordCustomer(requestedAt time.Duration) {
	previous := time.Duration(link.lastRequestAt.Swap(int64(requestedAt)))
	if (requestedAt - previous).Abs() > customerTimeout {
		link.firstRequestAt.Store(int64(requestedAt))
	}
}

func (link *nodeLink) hasCustomers() bool {
	if link.isDownlink {
		return !link.lacksCustomers.Load()
	}
	lastRequestAt := time.Duration(link.lastRequestAt.Load())
	return lastRequestAt-time.Duration(link.firstRequestAt.Load()) >= minCustomerDuration &&
		getMonotonicTime()-lastRequestAt < customerTimeout
}
