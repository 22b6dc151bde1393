// Package grpcserver serves gRPC on a coordinator's one port, and bounds what clients
// without a cluster certificate can consume there.
//
// After the TLS handshake, a connection goes to one of three gRPC servers: for the
// cluster's own processes, for nodes, or for customers. The last two have small
// messages, and share limits on connections and on the memory of requests in progress.
// At such a limit the source that uses most loses connections, so that a flood does
// not lock out other clients. docs/security.md lists the values.
package grpcserver

import (
	"time"

	"github.com/nimbara/nimbara/internal/rpc/router"
)

const (
	// MaxCustomerMessageSize holds a completion of 10,000 parts with the longest digests.
	MaxCustomerMessageSize = 4 << 20
	// MaxNodeMessageSize holds a report of 1,024 damaged pieces, which has 17 KiB.
	MaxNodeMessageSize = 64 << 10
	// MaxElementCount limits the list and map elements of one request, other than packed
	// numbers. It holds a completion of 10,000 parts.
	MaxElementCount = 1 << 14

	// maxConnectionsPerNode allows for heartbeats, a filter fetch, the owner's commands
	// and dead connections. With nodeProfile it bounds the garbage collection filters that
	// one node leaves unread, which are too large to charge to Limits.RequestMemory.
	maxConnectionsPerNode = 8

	maxHeaderListSize = 16 << 10
	// maxHandshakeSize is several times a ClientHello and a certificate.
	maxHandshakeSize = 32 << 10
	// readBufferSize replaces 32 KiB for each of thousands of nodes. The TLS layer
	// already reads whole records, so a larger buffer saves no system call.
	readBufferSize = 1 << 10
	// minFlowControlWindow is the smallest that gRPC accepts. It extends the window of
	// a stream to the size of a message once it has accepted that size.
	minFlowControlWindow = 64 << 10

	// These are charged per request, per frame and per decoded element, for the
	// goroutine, the buffer descriptor and the struct that each one allocates.
	requestOverhead = 8 << 10
	frameOverhead   = 128
	elementOverhead = 128
)

// profile configures the gRPC server of one kind of client.
type profile struct {
	maxMessageSize int
	// maxStreamCount bounds the requests in progress on one connection.
	maxStreamCount uint32
	streamWindow   int32
	// workersPerProcessor sizes the pool of handler goroutines. A request beyond the pool
	// starts a goroutine and grows its stack, so the pool covers those that wait for a quorum.
	workersPerProcessor int
}

var (
	clusterProfile = profile{
		maxMessageSize:      router.MaxMessageSize,
		maxStreamCount:      4096,
		streamWindow:        router.FlowControlWindow,
		workersPerProcessor: 32,
	}
	customerProfile = profile{
		maxMessageSize:      MaxCustomerMessageSize,
		maxStreamCount:      1024,
		streamWindow:        minFlowControlWindow,
		workersPerProcessor: 32,
	}
	nodeProfile = profile{
		maxMessageSize:      MaxNodeMessageSize,
		maxStreamCount:      8,
		streamWindow:        minFlowControlWindow,
		workersPerProcessor: 4,
	}
)

// Limits applies to all clients without a cluster certificate together.
type Limits struct {
	// HandshakeCount bounds the connections of every client before it is identified.
	HandshakeCount int64
	// NodeConnectionCount is for nodes that have joined, and PublicConnectionCount for
	// customers and all other self-signed certificates.
	NodeConnectionCount, PublicConnectionCount int64
	// RequestMemory bounds the bytes of the requests and responses in progress.
	RequestMemory int64

	HandshakeTimeout time.Duration
	// ReceiveTimeout is the time from the first to the last byte of a request.
	ReceiveTimeout time.Duration
	// ResponseTimeout is how long a request may remain without a frame of its response.
	ResponseTimeout time.Duration
}

// NewDefaultLimits returns limits that leave an eighth of descriptorLimit for files
// and the cluster's own processes.
func NewDefaultLimits(descriptorLimit int) Limits {
	eighth := int64(descriptorLimit / 8)
	return Limits{
		HandshakeCount:        min(8192, eighth),
		PublicConnectionCount: min(16384, eighth),
		// Each of 100,000 nodes has a heartbeat connection, and at times a second one.
		NodeConnectionCount: min(1<<18, 5*eighth),
		RequestMemory:       256 << 20,
		HandshakeTimeout:    15 * time.Second,
		ReceiveTimeout:      15 * time.Second,
		ResponseTimeout:     2 * time.Minute,
	}
}
