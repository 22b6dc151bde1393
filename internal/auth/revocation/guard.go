// Package revocation enforces certificate revocations on a coordinator's connections.
package revocation

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc/credentials"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
)

// List is the set of revoked identities.
type List interface {
	IsRevoked(role pki.Role, name string) bool
	// WatchRevocations returns a channel that is closed at the next change of the set.
	WatchRevocations() <-chan struct{}
}

// Guard closes the inbound and outbound connections of revoked peers, and with them
// every stream that was authorized before the revocation.
type Guard struct {
	list List

	mutex       sync.Mutex
	connections map[*connection]struct{}
	// connectedNames has the name of each certificate that has had a connection, by role.
	connectedNames map[pki.Role][]string
}

// NewGuard returns a guard, which needs Run.
func NewGuard(list List) *Guard {
	return &Guard{list: list, connections: map[*connection]struct{}{}, connectedNames: map[pki.Role][]string{}}
}

// ListConnectedNames returns the sorted names with role that have had a connection since NewGuard.
func (guard *Guard) ListConnectedNames(role pki.Role) []string {
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	return slices.Sorted(slices.Values(guard.connectedNames[role]))
}

// Run closes connections after each revocation until ctx is canceled.
func (guard *Guard) Run(ctx context.Context) error {
	for {
		changed := guard.list.WatchRevocations()
		guard.mutex.Lock()
		connections := slices.Collect(maps.Keys(guard.connections))
		guard.mutex.Unlock()
		for _, tracked := range connections {
			tracked.closeIfRevoked()
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// connection is the plaintext of a connection to a peer with a role certificate.
type connection struct {
	net.Conn
	// socket closes at once, whereas closing TLS waits for a peer that does not read.
	socket net.Conn
	guard  *Guard
	role   pki.Role
	name   string
}

func (guard *Guard) trackConnection(plaintext, socket net.Conn, role pki.Role, name string) net.Conn {
	tracked := &connection{Conn: plaintext, socket: socket, guard: guard, role: role, name: name}
	guard.mutex.Lock()
	guard.connections[tracked] = struct{}{}
	if !slices.Contains(guard.connectedNames[role], name) {
		guard.connectedNames[role] = append(guard.connectedNames[role], name)
	}
	guard.mutex.Unlock()
	tracked.closeIfRevoked() // Run may have handled a revocation since the handshake's check.
	return tracked
}

func (tracked *connection) closeIfRevoked() {
	if tracked.guard.list.IsRevoked(tracked.role, tracked.name) {
		_ = tracked.socket.Close() // It fails only for a closed socket.
	}
}

func (tracked *connection) Close() error {
	tracked.guard.mutex.Lock()
	delete(tracked.guard.connections, tracked)
	tracked.guard.mutex.Unlock()
	return tracked.Conn.Close()
}

// WrapCredentials guards the connections of inner, which is TLS for a client and from
// peerauth.NewServerCredentials for a server.
func (guard *Guard) WrapCredentials(inner credentials.TransportCredentials) credentials.TransportCredentials {
	return guardedCredentials{inner, guard}
}

type guardedCredentials struct {
	credentials.TransportCredentials
	guard *Guard
}

func (guarded guardedCredentials) Clone() credentials.TransportCredentials {
	return guarded.guard.WrapCredentials(guarded.TransportCredentials.Clone())
}

// ServerHandshake admits a revoked client without its role, so that it has the limits of a
// customer and its requests can be refused with the cause.
func (guarded guardedCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	plaintext, info, err := guarded.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	client := info.(peerauth.AuthInfo)
	switch {
	case client.Peer.Role == "":
	case guarded.guard.list.IsRevoked(client.Peer.Role, client.Peer.Name):
		client.Peer.Role = ""
		client.Peer.IsRevoked = true
	default:
		plaintext = guarded.guard.trackConnection(plaintext, socket, client.Peer.Role, client.Peer.Name)
	}
	return plaintext, client, nil
}

func (guarded guardedCredentials) ClientHandshake(
	ctx context.Context, authority string, socket net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	plaintext, info, err := guarded.TransportCredentials.ClientHandshake(ctx, authority, socket)
	if err != nil {
		return nil, nil, err
	}
	name := info.(credentials.TLSInfo).State.PeerCertificates[0].Subject.CommonName
	if guarded.guard.list.IsRevoked(pki.RoleCoordinator, name) {
		_ = socket.Close()
		return nil, nil, fmt.Errorf("the certificate of coordinator %q is revoked", name)
	}
	return guarded.guard.trackConnection(plaintext, socket, pki.RoleCoordinator, name), info, nil
}
