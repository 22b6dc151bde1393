package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/middlewares"
	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	// idleTimeout is above the keep-alive time of the AWS SDKs, so clients close first.
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = 10 * time.Second
	// maxHeaderSize includes the request line. A listing can have three percent-encoded keys and a token, 11 KiB.
	maxHeaderSize = 16 << 10
	// writeBufferSize lets the headers and a small object share one write.
	writeBufferSize = 32 << 10
	// Up to maxExcessConnections connections beyond the limit stay open for excessTimeout,
	// to be answered with SlowDown. Further ones are closed at once.
	maxExcessConnections = 128
	excessTimeout        = 2 * time.Second
	// maxEvictedConnections have up to excessTimeout to finish a response. A further eviction closes the oldest.
	maxEvictedConnections = 512
	// maxUnstartedConnections keeps a burst in the kernel's queue while the processors are busy. Its connections
	// would otherwise evict each other before their requests are read.
	maxUnstartedConnections = 256
	// acceptRetryDelay follows an error such as EMFILE. The connection waits in the kernel's queue.
	acceptRetryDelay = 50 * time.Millisecond
)

func newHTTPServer(settings Config, filter *requestFilter) *fasthttp.Server {
	app := fiber.New()
	app.Use(middlewares.SetDefaultValues(rootUser, settings.Region), filter.handle)
	// The patterns only give versitygw's controllers the parameter "bucket". parseRoute selects the operation.
	dispatch := newDispatcher(filter.credentials, settings.Domain)
	for _, pattern := range []string{"/", "/:bucket", "/:bucket/*"} {
		app.All(pattern, dispatch)
	}
	return &fasthttp.Server{
		Name:              "Nimbara",
		Handler:           filter.wrapHandler(app.Handler()),
		ErrorHandler:      handleReadError,
		HeaderReceived:    hideExpectation,
		ConnState:         filter.markIdleConnection,
		ReadTimeout:       settings.StallTimeout, // clientConnection times the writes.
		IdleTimeout:       idleTimeout,
		ReadBufferSize:    maxHeaderSize,
		WriteBufferSize:   writeBufferSize,
		StreamRequestBody: true,
		// Otherwise a multipart/form-data object would be spooled to temporary files
		// before authentication.
		DisablePreParseMultipartForm: true,
	}
}

// connectionServer replaces the accept loop and the shutdown of fasthttp, which write to and close
// connections one after another. Here only its own goroutine ever waits for a connection.
type connectionServer struct {
	http   *fasthttp.Server
	filter *requestFilter
	// tls is nil for plain HTTP.
	tls                      *tls.Config
	servedSlots, excessSlots *semaphore.Weighted
	connections              sync.WaitGroup
	// unstarted has an element for each served connection whose goroutine has not run yet.
	unstarted chan struct{}
	// evicted has the last victims, oldest first. Only the accept loop uses it.
	evicted []*clientConnection
}

// serve accepts connections until ctx ends, and then waits up to shutdownTimeout for their requests.
// Those that remain are closed when the context of filter ends.
func serve(ctx context.Context, filter *requestFilter, settings Config) error {
	listener, err := listenWithKeepAlive(ctx, settings.Address)
	if err != nil {
		return fmt.Errorf("listen for S3 requests: %w", err)
	}
	server := &connectionServer{
		http:        newHTTPServer(settings, filter),
		filter:      filter,
		servedSlots: semaphore.NewWeighted(int64(settings.MaxConnections)),
		excessSlots: semaphore.NewWeighted(maxExcessConnections),
		unstarted:   make(chan struct{}, maxUnstartedConnections),
	}
	if settings.Certificate != nil {
		server.tls = &tls.Config{Certificates: []tls.Certificate{*settings.Certificate}, MinVersion: tls.VersionTLS12}
	}
	settings.Logger.Info("serving S3",
		"address", listener.Addr().String(), "https", settings.Certificate != nil, "region", settings.Region)
	if settings.OnListen != nil {
		settings.OnListen(listener.Addr())
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	server.acceptConnections(ctx, listener)

	finished := make(chan struct{})
	go func() {
		server.connections.Wait()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(shutdownTimeout):
		settings.Logger.Warn("canceling active requests", "timeout", shutdownTimeout)
	}
	return nil
}

// acceptConnections returns once listener is closed.
func (server *connectionServer) acceptConnections(ctx context.Context, listener net.Listener) {
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			server.startConnection(ctx, socket.(*net.TCPConn))
		case errors.Is(err, net.ErrClosed):
			return
		default:
			server.filter.logFailure("cannot accept a connection", err)
			_ = poll.SleepFor(ctx, acceptRetryDelay) // The end of ctx closes listener.
		}
	}
}

func (server *connectionServer) startConnection(ctx context.Context, socket *net.TCPConn) {
	connection := newClientConnection(socket, server.filter.stallTimeout)
	switch {
	case server.servedSlots.TryAcquire(1) || server.evictIdleConnection():
		server.filter.idleConnections.addConnection(connection, connection.owner)
		server.unstarted <- struct{}{}
		server.connections.Go(func() {
			<-server.unstarted
			defer server.releaseSlot(connection)
			server.serveConnection(ctx, server.filter.ctx, connection)
		})
	case server.excessSlots.TryAcquire(1):
		connection.isExcess.Store(true)
		server.connections.Go(func() {
			defer server.excessSlots.Release(1)
			lifetime, cancel := context.WithTimeout(server.filter.ctx, excessTimeout)
			defer cancel()
			server.serveConnection(ctx, lifetime, connection)
		})
	default:
		overloadCounter.Inc()
		_ = socket.Close()
	}
}

// evictIdleConnection reports whether it has passed the slot of an idle connection to the caller.
func (server *connectionServer) evictIdleConnection() bool {
	victim := server.filter.idleConnections.takeVictim()
	if victim == nil {
		return false
	}
	victim.stopWhenIdle()
	time.AfterFunc(excessTimeout, victim.abortTransfers)
	server.evicted = append(server.evicted, victim)
	if len(server.evicted) > min(maxEvictedConnections, int(server.filter.busyConnections.GetCapacity())) {
		server.evicted[0].abortTransfers()
		server.evicted = server.evicted[1:]
	}
	return true
}

func (server *connectionServer) releaseSlot(connection *clientConnection) {
	if server.filter.idleConnections.takeSlot(connection) { // An evicted connection has lost its slot.
		server.servedSlots.Release(1)
	}
}

// serveConnection reads no further request after the end of ctx, and closes the socket at the end of lifetime.
func (server *connectionServer) serveConnection(ctx, lifetime context.Context, connection *clientConnection) {
	defer context.AfterFunc(ctx, connection.stopWhenIdle)()
	defer context.AfterFunc(lifetime, func() { _ = connection.socket.Close() })()
	var stream net.Conn = connection
	if server.tls != nil {
		stream = &tlsConnection{Conn: tls.Server(connection, server.tls), transport: connection}
	}
	_ = server.http.ServeConn(stream) // The error is the client's, which has been answered if that was possible.
	server.scheduleDeferredResponse(connection)
}

func (filter *requestFilter) markIdleConnection(stream net.Conn, state fasthttp.ConnState) {
	if state == fasthttp.StateIdle {
		connection := unwrapConnection(stream)
		connection.setActive(false)
		filter.idleConnections.addConnection(connection, connection.owner)
	}
}
