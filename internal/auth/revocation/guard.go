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
	"github.com/nimbara/nimbara/internal/model/ids"
)

// List is the set of revoked identities.
type List interface {
	IsRevoked(role pki.Role, name string) bool
	// GetActiveGeneration returns the lowest generation of a certificate that is not revoked.
	GetActiveGeneration() ids.SecretsGeneration
	// GetRequiredGeneration is at least that, and may decrease. So it decides no property of an open connection.
	GetRequiredGeneration() ids.SecretsGeneration
	// WatchRevocations returns a channel that is closed at the next revocation or activation.
	WatchRevocations() <-chan struct{}
}

// Guard closes the inbound and outbound connections of revoked peers, and with them
// every stream that was authorized before the revocation.
type Guard struct {
	list        List
	authorities pki.Authorities

	// earlyReleasePeers has the ROLE/NAME of each certificate whose last call was from a program that ignores generations.
	earlyReleasePeers sync.Map

	mutex       sync.Mutex
	connections map[*connection]struct{}
	// connectedNames has the name of each certificate that has had a connection, by role.
	connectedNames map[pki.Role][]string
}

// NewGuard returns a guard, which needs Run.
func NewGuard(list List, authorities pki.Authorities) *Guard {
	return &Guard{
		list: list, authorities: authorities,
		connections: map[*connection]struct{}{}, connectedNames: map[pki.Role][]string{},
	}
}

func (guard *Guard) isRevoked(peer peerauth.Peer) bool {
	return guard.list.IsRevoked(peer.Role, peer.Name) || peer.Generation < guard.list.GetActiveGeneration()
}

// ListOutdatedPeers returns ROLE/NAME for each open connection whose certificate is below generation.
func (guard *Guard) ListOutdatedPeers(generation ids.SecretsGeneration) []string {
	return guard.listConnectedPeers(func(peer peerauth.Peer) bool { return peer.Generation < generation })
}

// RecordRelease follows a call of peer. isEarly holds if its program accepts a coordinator of any generation.
func (guard *Guard) RecordRelease(peer peerauth.Peer, isEarly bool) {
	switch _, wasEarly := guard.earlyReleasePeers.Load(formatIdentity(peer)); {
	case isEarly && !wasEarly:
		guard.earlyReleasePeers.Store(formatIdentity(peer), true)
	case wasEarly && !isEarly:
		guard.earlyReleasePeers.Delete(formatIdentity(peer))
	}
}

// ListEarlyReleasePeers returns ROLE/NAME for each open connection of such a program.
func (guard *Guard) ListEarlyReleasePeers() []string {
	return guard.listConnectedPeers(func(peer peerauth.Peer) bool {
		_, isEarly := guard.earlyReleasePeers.Load(formatIdentity(peer))
		return isEarly
	})
}

func formatIdentity(peer peerauth.Peer) string { return string(peer.Role) + "/" + peer.Name }

func (guard *Guard) listConnectedPeers(matches func(peerauth.Peer) bool) (identities []string) {
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	for tracked := range guard.connections {
		if matches(tracked.peer) && !guard.isRevoked(tracked.peer) {
			identities = append(identities, formatIdentity(tracked.peer))
		}
	}
	slices.Sort(identities)
	return slices.Compact(identities)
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
	peer   peerauth.Peer
}

func (guard *Guard) trackConnection(plaintext, socket net.Conn, peer peerauth.Peer) net.Conn {
	tracked := &connection{Conn: plaintext, socket: socket, guard: guard, peer: peer}
	guard.mutex.Lock()
	guard.connections[tracked] = struct{}{}
	if !slices.Contains(guard.connectedNames[peer.Role], peer.Name) {
		guard.connectedNames[peer.Role] = append(guard.connectedNames[peer.Role], peer.Name)
	}
	guard.mutex.Unlock()
	tracked.closeIfRevoked() // Run may have handled a revocation since the handshake's check.
	return tracked
}

func (tracked *connection) closeIfRevoked() {
	if tracked.guard.isRevoked(tracked.peer) {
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
	case guarded.guard.isRevoked(client.Peer):
		client.Peer.Role = ""
		client.Peer.IsRevoked = true
	default:
		plaintext = guarded.guard.trackConnection(plaintext, socket, client.Peer)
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
	chain := info.(credentials.TLSInfo).State.PeerCertificates
	server := peerauth.Peer{
		Role: pki.RoleCoordinator, Name: chain[0].Subject.CommonName,
		Generation: guarded.guard.authorities.FindGeneration(chain),
	}
	if guarded.guard.isRevoked(server) || server.Generation < guarded.guard.list.GetRequiredGeneration() {
		_ = socket.Close()
		return nil, nil, fmt.Errorf("the certificate of coordinator %q is revoked", server.Name)
	}
	return guarded.guard.trackConnection(plaintext, socket, server), info, nil
}
