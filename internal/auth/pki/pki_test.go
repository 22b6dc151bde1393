package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func issueCertificate(authority KeyPair, role Role) *tls.Certificate {
	return new(requireValue(requireValue(IssueCertificate(authority, role, "name", time.Now())).Parse()))
}

// runHandshake returns the server's view of the connection and the client's error.
func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (tls.ConnectionState, error) {
	listener := requireValue(tls.Listen("tcp", "127.0.0.1:0", serverConfig))
	defer listener.Close()
	states := make(chan tls.ConnectionState)
	go func() {
		connection := requireValue(listener.Accept()).(*tls.Conn)
		defer connection.Close()
		_ = connection.HandshakeContext(t.Context()) // The client reports the failure.
		states <- connection.ConnectionState()
	}()
	connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
	if err == nil {
		defer connection.Close()
	}
	return <-states, err
}

func TestIdentifyClient(t *testing.T) {
	authority, foreign := requireValue(NewAuthority(time.Now())), requireValue(NewAuthority(time.Now()))
	nodeKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for name, test := range map[string]struct {
		certificate *tls.Certificate
		expected    Identity
		isRefused   bool
	}{
		"customer":        {},
		"worker":          {certificate: issueCertificate(authority, RoleWorker), expected: Identity{Role: RoleWorker, Name: "name"}},
		"node":            {certificate: new(requireValue(NewNodeCertificate(nodeKey))), expected: Identity{IsNode: true, NodeID: ids.NodeID(nodeKey[32:])}},
		"foreign cluster": {certificate: issueCertificate(foreign, RoleAdmin), isRefused: true},
	} {
		state, err := runHandshake(t, requireValue(NewClientTLS(authority.CertificatePEM, test.certificate)),
			NewCoordinatorServerTLS(*issueCertificate(authority, RoleCoordinator)))
		if err != nil {
			t.Fatalf("%s: handshake: %v", name, err)
		}
		identity, err := IdentifyClient(requireValue(ParseAuthority(authority.CertificatePEM)), state, time.Now())
		if identity != test.expected || (err != nil) != test.isRefused {
			t.Errorf("%s: IdentifyClient returned %+v and %v, expected %+v (refused: %t)",
				name, identity, err, test.expected, test.isRefused)
		}
	}
}

func TestOnlyCoordinatorCertificateCanServe(t *testing.T) {
	authority := requireValue(NewAuthority(time.Now()))
	_, err := runHandshake(
		t,
		requireValue(NewClientTLS(authority.CertificatePEM, nil)),
		NewCoordinatorServerTLS(*issueCertificate(authority, RoleGateway)),
	)
	if err == nil {
		t.Error("a client accepted a gateway certificate as a coordinator, expected an error")
	}
}

func TestNodeDialPinsIdentity(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	server := NewNodeServerTLS(requireValue(NewNodeCertificate(key)))
	for id, expected := range map[ids.NodeID]error{ids.NodeID(key[32:]): nil, {1}: ErrWrongNode} {
		if _, err := runHandshake(t, NewNodeDialTLS(id), server); !errors.Is(err, expected) {
			t.Errorf("dialing as %s returned %v, expected %v", id, err, expected)
		}
	}
}
