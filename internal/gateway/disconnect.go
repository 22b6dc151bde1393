package gateway

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
)

// disconnectCheckInterval bounds only the wasted work. Each commit checks the socket itself.
const disconnectCheckInterval = 250 * time.Millisecond

// cancelOnDisconnect makes the request's context end, and its commits fail, once the client
// has closed its connection (journal/abandoned-writes.md).
func (request *request) cancelOnDisconnect() {
	socket := getClientConnection(request.http).socket
	ctx, cancel := context.WithCancelCause(request.ctx)
	checkConnection := func() error {
		if !isPeerClosed(socket) {
			return nil
		}
		cancel(errClientDisconnected)
		return errClientDisconnected
	}
	// A request that ends within the first interval starts no goroutine.
	timer := time.AfterFunc(disconnectCheckInterval, func() {
		// TCP sends no keep-alive while bytes, such as the spaces of a slow copy, are unacknowledged.
		setAcknowledgementTimeout(socket, peerTimeout)
		defer setAcknowledgementTimeout(socket, 0) // It would also end a download with a full receive window.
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
