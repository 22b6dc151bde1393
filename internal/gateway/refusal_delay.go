package gateway

import (
	"errors"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/processlimit"
)

const (
	// refusalDelay is the least time from the start of a request to its refusal for overload. A refusal costs about
	// as much as a HEAD, so clients that repeat it at once would otherwise take the processors from admitted requests.
	refusalDelay = admissionTimeout
	// maxDeferredResponses take about 64 MiB. Further refusals are sent at once.
	maxDeferredResponses = 1 << 15
)

// deferredResponse is the last output of a connection. Until sendAt, it keeps only a descriptor and no slot.
type deferredResponse struct {
	sendAt time.Time
	// output is below TLS.
	output []byte
}

func (request *request) isRefusedForOverload() bool {
	return request.entry.errorCode == errSlowDown.Code && !errors.Is(request.failure, client.ErrRateLimited)
}

// delayRefusal follows the request's cleanups. It keeps the connection if it can, which saves a handshake.
func (request *request) delayRefusal() {
	filter := request.filter
	connection := getClientConnection(request.http)
	sendAt := request.startedAt.Add(refusalDelay)
	if !request.http.Response.ConnectionClose() {
		request.http.Request.ResetBody() // Its memory is no longer reserved.
		filter.idleConnections.addConnection(connection, refusedOwner)
		select {
		case <-time.After(time.Until(sendAt)):
			filter.idleConnections.addConnection(connection, connection.owner)
			return
		case <-connection.stopped:
			request.http.SetConnectionClose()
		}
	}
	if filter.deferredCount.Add(1) > filter.getDeferredLimit() {
		filter.deferredCount.Add(-1)
		return
	}
	connection.deferred.Store(&deferredResponse{sendAt: sendAt})
}

// getDeferredLimit leaves half of the spare descriptors to further connections to nodes.
func (filter *requestFilter) getDeferredLimit() int64 {
	usedCount := filter.busyConnections.GetCapacity() + maxExcessConnections + maxEvictedConnections +
		int64(filter.cluster.GetConnectionCount())
	return min(maxDeferredResponses, (int64(processlimit.GetDescriptorLimit())-usedCount)/2)
}

// scheduleDeferredResponse follows the end of the HTTP server's use of connection.
func (server *connectionServer) scheduleDeferredResponse(connection *clientConnection) {
	response := connection.deferred.Load()
	if response == nil {
		return
	}
	server.connections.Add(1)
	time.AfterFunc(time.Until(response.sendAt), func() {
		defer server.connections.Done()
		defer server.filter.deferredCount.Add(-1)
		connection.stallTimeout = excessTimeout
		// Both fail only if the client has left or does not read.
		_, _ = connection.writeSocket(response.output)
		_ = connection.closeSocket()
	})
}
