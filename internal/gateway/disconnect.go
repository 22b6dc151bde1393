package gateway

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/requesttrace"
)

// disconnectCheckInterval bounds only the wasted work. Each commit checks the socket itself.
const disconnectCheckInterval = 250 * time.Millisecond

// cancelOnDisconnect makes the request's context end, and its commits fail, once the client
// has closed its connection (journal/abandoned-writes.md).
func (request *request) cancelOnDisconnect() {
	socket := getClientConnection(request.http).socket
	ctx, cancel := context.WithCancelCause(request.ctx)
	checkConnection := func() error {
		if isPeerConnected(socket, peerTimeout) {
			return nil
		}
		cancel(errClientDisconnected)
		return errClientDisconnected
	}
	// A request that ends within the first interval starts no goroutine.
	timer := time.AfterFunc(disconnectCheckInterval, func() {
		poll.RunNowAndAtEachTick(ctx, disconnectCheckInterval, func() { _ = checkConnection() })
	})
	secured, isTLS := request.http.Conn().(*tlsConnection)
	request.ctx = client.WithCommitCheck(ctx, func() error {
		// A commit follows the end of the body, so only here is a closing alert not hidden behind it.
		if isTLS && secured.hasEnded() {
			cancel(errClientDisconnected)
			return errClientDisconnected
		}
		return checkConnection()
	})
	request.addCleanup(func() {
		timer.Stop()
		cancel(nil)
	})
}

// cancelAbandonedDownload refuses a download that has lasted for admissionTimeout, waits for its account's share of
// the memory, and whose client has sent a FIN. That wait takes up to 20 s, so the backlog of an overload would otherwise
// outlast it. Such a client may still read, so no other delay ends the request. stop must precede the response.
func (request *request) cancelAbandonedDownload() (stop func()) {
	socket := getClientConnection(request.http).socket
	ctx, cancel := context.WithCancelCause(request.ctx)
	request.ctx = ctx
	request.addCleanup(func() { cancel(nil) })
	// mutex guards timer, which is nil after stop.
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(admissionTimeout, func() {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case timer == nil:
		case request.trace.IsInStage(requesttrace.Queue) && isPeerClosed(socket):
			cancel(fairshare.ErrTimeout)
		default:
			timer.Reset(admissionTimeout)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}

// isPeerConnected does not rely on the keep-alive timeout, which stops while bytes, such as
// the spaces of a slow copy, are unacknowledged.
func isPeerConnected(socket *net.TCPConn, maxIdleTime time.Duration) bool {
	return !isPeerClosed(socket) && getPeerIdleTime(socket) < maxIdleTime
}
