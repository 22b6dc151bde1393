package piecerpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
)

// dialPermitLease is the longest time for which a dial counts against
// PoolConfig.MaxConcurrentDials. The limit protects the CPU from a burst of
// handshakes; a dial that waits for a frozen node uses none, and must not keep
// other dials waiting until its timeout.
const dialPermitLease = 50 * time.Millisecond

// DialFunc opens a TCP connection, like net.Dialer.DialContext.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

type dialer struct {
	dialTCP DialFunc
	timeout time.Duration
	permits chan struct{}
	// receivedSize is PoolConfig.ReceivedSize.
	receivedSize *atomic.Int64
}

// dial returns a connection whose handshake has pinned node.ID.
func (dialer *dialer) dial(
	ctx context.Context, node Node, sessions tls.ClientSessionCache,
) (*socket, *tls.Conn, error) {
	select {
	case dialer.permits <- struct{}{}:
	case <-ctx.Done():
		return nil, nil, getContextError(ctx)
	}
	releasePermit := sync.OnceFunc(func() { <-dialer.permits })
	defer releasePermit()
	defer time.AfterFunc(dialPermitLease, releasePermit).Stop()

	ctx, cancel := context.WithTimeout(ctx, dialer.timeout)
	defer cancel()
	dialStartedAt := time.Now()
	connection, err := dialer.dialTCP(ctx, "tcp", node.Address)
	if err != nil {
		return nil, nil, classifyDialError(err)
	}
	config := configureTLS(pki.NewNodeDialTLS(node.ID))
	config.ClientSessionCache = sessions
	socket := newSocket(connection)
	socket.receivedSize = dialer.receivedSize
	stream := tls.Client(socket, config)
	handshakeStartedAt := time.Now()
	if err := stream.HandshakeContext(ctx); err != nil {
		_ = connection.Close()
		return nil, nil, classifyDialError(fmt.Errorf("TLS handshake: %w", err))
	}
	// A TCP proxy accepts before it has reached the node, so the TLS handshake then has both round trips of the dial.
	socket.handshakeDuration = min(time.Since(handshakeStartedAt), time.Since(dialStartedAt)/2)
	return socket, stream, nil
}

func classifyDialError(err error) error {
	var networkError net.Error
	switch {
	case errors.Is(err, context.Canceled):
		return err
	case errors.As(err, &networkError) && networkError.Timeout():
		return fmt.Errorf("%w: %w", ErrTimeout, err)
	// ErrLocal voids an audit, so it excludes every error that depends on the node's address.
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		return fmt.Errorf("%w: %w", ErrConnectionLimit, err)
	case errors.Is(err, syscall.ENOBUFS), errors.Is(err, syscall.ENOMEM):
		return fmt.Errorf("%w: %w", ErrLocal, err)
	default:
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
}

// sessionCache holds the latest TLS session of one node.
type sessionCache struct {
	session atomic.Pointer[tls.ClientSessionState]
}

func (cache *sessionCache) Get(string) (*tls.ClientSessionState, bool) {
	session := cache.session.Load()
	return session, session != nil
}

func (cache *sessionCache) Put(_ string, session *tls.ClientSessionState) {
	cache.session.Store(session)
}
