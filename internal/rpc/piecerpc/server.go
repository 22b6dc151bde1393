package piecerpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

const (
	handshakeTimeout  = 10 * time.Second
	serverIdleTimeout = 10 * time.Minute
	// acceptRetryDelay follows an accept error, such as a lack of descriptors.
	acceptRetryDelay = 50 * time.Millisecond

	// callOverhead is charged per request for its goroutine and bookkeeping.
	callOverhead = 8 << 10
	// MinMemoryLimit lets every budget hold its largest message.
	MinMemoryLimit = 8 * MaxMessageSize
)

// ServerConfig configures a Server. A zero limit selects its default.
type ServerConfig struct {
	// TLS is from pki.NewNodeServerTLS.
	TLS     *tls.Config
	Handler Handler
	// IsOrderValid, if not nil, evaluates the first order of each request before memory is
	// reserved. Requests that fail share a sixteenth of MemoryLimit, so that clients
	// without an order cannot take the memory of others by stalling. It must not block.
	IsOrderValid func(first order.Order, action order.Action) bool
	// Logger may be nil.
	Logger *slog.Logger
	// MaxConnections defaults to 4,096, or half of the descriptor limit if that is
	// lower. At the limit, the client with the most connections loses one.
	MaxConnections int
	// MemoryLimit bounds the bytes of all requests and responses in flight. It
	// defaults to 256 MiB, and is raised to MinMemoryLimit. An eighth is for
	// single-frame requests, three eighths for larger ones, and half for get
	// responses, of which one connection can hold a half.
	MemoryLimit int64
	// SendBytesPerSecond, if not 0, limits the mean rate of all get responses.
	SendBytesPerSecond int64
}

// Server serves the piece protocol. It divides its memory, its link and its connections between
// clients. A client presents no certificate, so it is identified by its subnet.
type Server struct {
	config ServerConfig
	inline InlineHandler
	egress egress
	uplink *nodeLink

	// The two request budgets are separate because a connection can wait for a
	// single-frame buffer while it holds an incomplete fragmented one.
	smallRequestBudget *fairshare.Semaphore
	largeRequestBudget *fairshare.Semaphore
	responseBudget     *fairshare.Semaphore
	// unauthorizedBudget is charged in addition to a request budget.
	unauthorizedBudget *fairshare.Semaphore

	mutex       sync.Mutex
	connections map[*serverConnection]struct{}
}

// NewServer returns a server that is started with Serve.
func NewServer(config ServerConfig) *Server {
	config.TLS = configureTLS(config.TLS.Clone())
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.MaxConnections = cmp.Or(config.MaxConnections, min(4096, processlimit.GetDescriptorLimit()/2))
	config.MemoryLimit = max(cmp.Or(config.MemoryLimit, 256<<20), MinMemoryLimit)
	inline, _ := config.Handler.(InlineHandler)
	return &Server{
		config:             config,
		inline:             inline,
		egress:             egress{limiter: newSendLimiter(config.SendBytesPerSecond)},
		uplink:             newUplink(),
		smallRequestBudget: fairshare.NewSemaphore(config.MemoryLimit / 8),
		largeRequestBudget: fairshare.NewSemaphore(config.MemoryLimit * 3 / 8),
		responseBudget:     fairshare.NewSemaphore(config.MemoryLimit / 2),
		unauthorizedBudget: fairshare.NewSemaphore(config.MemoryLimit / 16),
		connections:        make(map[*serverConnection]struct{}),
	}
}

// Serve accepts connections until ctx ends. It then closes listener and all
// connections, waits for the handlers, and returns nil.
func (server *Server) Serve(ctx context.Context, listener net.Listener) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	goroutines.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	handlers := newHandlerPool(ctx.Done(), &goroutines)
	for ctx.Err() == nil {
		accepted, err := listener.Accept()
		switch {
		case err == nil:
			server.startConnection(ctx, accepted, handlers)
		case ctx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		default:
			server.config.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
	return nil
}

// GetConnectionCount returns the number of open connections.
func (server *Server) GetConnectionCount() int {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return len(server.connections)
}

func (server *Server) startConnection(ctx context.Context, accepted net.Conn, handlers *handlerPool) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if len(server.connections) >= server.config.MaxConnections && !server.evictConnection(getClientID(accepted)) {
		_ = accepted.Close()
		return
	}
	connection := newServerConnection(ctx, server, accepted, handlers)
	server.connections[connection] = struct{}{}
	handlers.goroutines.Go(connection.start)
}

// getClientID returns a nonzero value that is equal for all connections from one subnet.
func getClientID(accepted net.Conn) uint64 {
	address, _ := accepted.RemoteAddr().(*net.TCPAddr) // AddrPort accepts nil.
	return uint64(fleet.GetSubnet(address.AddrPort().Addr())) + 1
}

// evictConnection closes a connection in favor of a new one of clientID, and reports whether it has found one.
// It prefers the client with the most connections, and then the oldest frame. It is called with mutex held.
func (server *Server) evictConnection(clientID uint64) bool {
	connectionCounts := make(map[uint64]int)
	for connection := range server.connections {
		connectionCounts[connection.clientID]++
	}
	var candidates []*serverConnection
	for connection := range server.connections {
		excessCount := connectionCounts[connection.clientID] - connectionCounts[clientID]
		if excessCount > 1 || (excessCount >= 0 && connection.isIdle()) {
			candidates = append(candidates, connection)
		}
	}
	if len(candidates) == 0 {
		return false
	}
	evicted := slices.MinFunc(candidates, func(left, right *serverConnection) int {
		return cmp.Or(
			cmp.Compare(connectionCounts[right.clientID], connectionCounts[left.clientID]),
			cmp.Compare(left.lastFrame.Load(), right.lastFrame.Load()),
		)
	})
	delete(server.connections, evicted)
	evicted.cancel()
	return true
}

// findLastCustomer corrects the uplink's record from the open connections.
func (server *Server) findLastCustomer() {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	lastFrame := getMonotonicTime() - customerTimeout
	for connection := range server.connections {
		if !connection.hasBackground.Load() {
			lastFrame = max(lastFrame, time.Duration(connection.lastFrame.Load()))
		}
	}
	server.uplink.recordCustomer(lastFrame)
}

func (server *Server) remove(connection *serverConnection) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	delete(server.connections, connection)
}
