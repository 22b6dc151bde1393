package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// RoleProtocol is offered through ALPN by a client with a role certificate, and never selected. It proves
// nothing, and only lets a coordinator keep that handshake from waiting behind those of nodes and customers.
const RoleProtocol = "nimbara-role"

// Identity is what a client's certificate proves. The zero value is a client
// without a certificate.
type Identity struct {
	// Role and Name are set for a certificate from the cluster's authority.
	Role Role
	Name string
	// IsNode and NodeID are set for a self-signed Ed25519 certificate.
	IsNode bool
	NodeID ids.NodeID
}

// ParseAuthority converts the authority's PEM certificate to a pool.
func ParseAuthority(authorityPEM []byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(authorityPEM) {
		return nil, errors.New("the certificate authority contains no PEM certificate")
	}
	return pool, nil
}

// NewClientTLS returns the configuration for dialing coordinators. certificate is
// a role certificate, a node's certificate, or nil for a customer. A coordinator needs the
// endorsement of the newest authority in authorityPEM.
func NewClientTLS(authorityPEM []byte, certificate *tls.Certificate) (*tls.Config, error) {
	pool, err := ParseAuthority(authorityPEM)
	if err != nil {
		return nil, err
	}
	authorities, err := ParseAuthorities(authorityPEM)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: pool, ServerName: coordinatorServerName}
	RequireEndorsement(config, func() Authorities { return authorities })
	if certificate != nil {
		config.Certificates = []tls.Certificate{*certificate}
	}
	if GetClientRole(config) != "" {
		config.NextProtos = []string{RoleProtocol, "h2"}
	}
	return config, nil
}

// NewCoordinatorServerTLS returns the configuration of a coordinator's port. The
// handshake proves only that the client holds the key of its certificate; the
// caller must pass the connection state to IdentifyClient.
func NewCoordinatorServerTLS(certificate tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		ClientAuth:   tls.RequestClientCert,
	}
}

// IdentifyClient verifies the client certificate of a completed handshake at the time now.
func IdentifyClient(authority *x509.CertPool, state tls.ConnectionState, now time.Time) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, nil
	}
	leaf := state.PeerCertificates[0]
	if bytes.Equal(leaf.RawIssuer, leaf.RawSubject) {
		id, err := getNodeID(leaf)
		return Identity{IsNode: err == nil, NodeID: id}, err
	}
	options := x509.VerifyOptions{
		Roots: authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, CurrentTime: now,
	}
	if _, err := leaf.Verify(options); err != nil {
		return Identity{}, fmt.Errorf("verify client certificate %q: %w", leaf.Subject.CommonName, err)
	}
	return GetRoleIdentity(leaf)
}

// GetRoleIdentity returns the role and name in a role certificate, without
// verifying the certificate.
func GetRoleIdentity(leaf *x509.Certificate) (Identity, error) {
	if roleCount := len(leaf.Subject.OrganizationalUnit); roleCount != 1 {
		return Identity{}, fmt.Errorf("certificate %q has %d roles, expected 1", leaf.Subject.CommonName, roleCount)
	}
	return Identity{Role: Role(leaf.Subject.OrganizationalUnit[0]), Name: leaf.Subject.CommonName}, nil
}

// GetClientRole returns the role in a result of NewClientTLS, or "" for a customer or a node.
func GetClientRole(config *tls.Config) Role {
	if len(config.Certificates) == 0 || config.Certificates[0].Leaf == nil {
		return ""
	}
	identity, _ := GetRoleIdentity(config.Certificates[0].Leaf) // The error means that there is no role.
	return identity.Role
}
