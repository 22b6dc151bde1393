package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// nodeCurves omits the hybrid post-quantum exchange, which adds over 2 KB to every
// handshake: piece connections carry only ciphertext and short-lived orders.
var nodeCurves = []tls.CurveID{tls.X25519}

// ErrWrongNode reports that the peer's key is not the expected NodeID.
var ErrWrongNode = errors.New("the peer has another node identity")

// NewNodeCertificate wraps a node's identity key in a self-signed certificate.
// Only the key matters to peers, so the validity covers every wall clock value.
func NewNodeCertificate(key ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "node"},
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create node certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// NewNodeServerTLS returns the configuration of a node's piece port.
func NewNodeServerTLS(certificate tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		Certificates:     []tls.Certificate{certificate},
		CurvePreferences: nodeCurves,
	}
}

// NewNodeDialTLS returns a configuration that accepts only the node id, also on a
// resumed session.
func NewNodeDialTLS(id ids.NodeID) *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		CurvePreferences: nodeCurves,
		// VerifyConnection replaces chain verification with the pinned key.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			actual, err := getNodeID(state.PeerCertificates[0])
			if err == nil && actual != id {
				err = fmt.Errorf("%w: %s, expected %s", ErrWrongNode, actual, id)
			}
			return err
		},
	}
}

func getNodeID(leaf *x509.Certificate) (ids.NodeID, error) {
	key, isEd25519 := leaf.PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return ids.NodeID{}, fmt.Errorf("%w: its key is %s, expected Ed25519", ErrWrongNode, leaf.PublicKeyAlgorithm)
	}
	return ids.NodeIDFromBytes(key)
}
