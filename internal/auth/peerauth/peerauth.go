// Package peerauth identifies the client of a coordinator's gRPC connection.
package peerauth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/bootclock"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// Peer is the verified client of a request. A customer has only Address.
type Peer struct {
	Role    pki.Role
	Name    string
	IsNode  bool
	NodeID  ids.NodeID
	Address netip.Addr
	// Generation is that of the newest authority that has issued or endorsed a role certificate.
	Generation ids.SecretsGeneration
	// IsRevoked replaces Role for a certificate that was revoked or outdated before the handshake.
	IsRevoked bool
}

// AuthInfo is the result of a handshake. GetPeer also accepts a type that embeds it.
type AuthInfo struct {
	credentials.TLSInfo
	Peer Peer
	// replies is nil if a handler is called directly.
	replies *replyLog
}

func (info AuthInfo) getPeer() Peer { return info.Peer }

// GetPeer returns the client of the request that ctx belongs to.
func GetPeer(ctx context.Context) Peer {
	if connection, found := peer.FromContext(ctx); found {
		if info, isVerified := connection.AuthInfo.(interface{ getPeer() Peer }); isVerified {
			return info.getPeer()
		}
	}
	return Peer{}
}

// WithPeer returns a context for calling a handler directly on behalf of client.
func WithPeer(ctx context.Context, client Peer) context.Context {
	return peer.NewContext(ctx, &peer.Peer{AuthInfo: AuthInfo{Peer: client}})
}

// ScheduledConn is a connection that can delay the computations of its handshake.
type ScheduledConn interface {
	// ScheduleHandshake is called before the first of them. claimsRole is not verified yet.
	ScheduleHandshake(claimsRole bool) error
}

type serverCredentials struct {
	credentials.TransportCredentials
	authority   *x509.CertPool
	authorities pki.Authorities
	getTime     func() time.Time
}

// NewServerCredentials returns credentials that verify the client's certificate
// once per connection, at the time of getTime, and make the result available through
// GetPeer. They prefer the ALPN protocols to HTTP/2.
func NewServerCredentials(
	authorityPEM []byte, certificate tls.Certificate, getTime func() time.Time, protocols ...string,
) (credentials.TransportCredentials, error) {
	authority, err := pki.ParseAuthority(authorityPEM)
	if err != nil {
		return nil, err
	}
	authorities, err := pki.ParseAuthorities(authorityPEM)
	if err != nil {
		return nil, err
	}
	config := pki.NewCoordinatorServerTLS(certificate)
	config.NextProtos = protocols
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if connection, isScheduled := hello.Conn.(ScheduledConn); isScheduled {
			return nil, connection.ScheduleHandshake(slices.Contains(hello.SupportedProtos, pki.RoleProtocol))
		}
		return nil, nil
	}
	return serverCredentials{credentials.NewTLS(config), authority, authorities, getTime}, nil
}

func (server serverCredentials) Clone() credentials.TransportCredentials {
	return serverCredentials{server.TransportCredentials.Clone(), server.authority, server.authorities, server.getTime}
}

func (server serverCredentials) ServerHandshake(rawConnection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	replies := &replyLog{repliedAt: bootclock.Now()}
	connection, info, err := server.TransportCredentials.ServerHandshake(rawConnection)
	if err != nil {
		return nil, nil, err
	}
	tlsInfo := info.(credentials.TLSInfo)
	identity, err := pki.IdentifyClient(server.authority, tlsInfo.State, server.getTime())
	if err != nil {
		_ = connection.Close()
		return nil, nil, err
	}
	client := Peer{Role: identity.Role, Name: identity.Name, IsNode: identity.IsNode, NodeID: identity.NodeID}
	if client.Role != "" {
		client.Generation = server.authorities.FindGeneration(tlsInfo.State.PeerCertificates)
	}
	if address, isTCP := rawConnection.RemoteAddr().(*net.TCPAddr); isTCP {
		client.Address = address.AddrPort().Addr().Unmap()
	}
	return connection, AuthInfo{tlsInfo, client, replies}, nil
}
