// Package pki issues and checks the certificates of a cluster. It uses only the
// standard library, so that the storage node can link it.
package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"slices"
	"time"
)

// Role is the authority that a cluster certificate grants.
type Role string

// The roles of a cluster's own processes and of its operator.
const (
	RoleCoordinator Role = "coordinator"
	RoleWorker      Role = "worker"
	RoleGateway     Role = "gateway"
	RoleAdmin       Role = "admin"
)

// Roles lists every role.
var Roles = []Role{RoleCoordinator, RoleWorker, RoleGateway, RoleAdmin}

const (
	// coordinatorServerName is in every coordinator certificate and in no other, so
	// certificates stay valid when a coordinator's address changes.
	coordinatorServerName = "coordinator.nimbara.invalid"

	year              = 365 * 24 * time.Hour
	authorityLifetime = 30 * year
	// CertificateLifetime is the validity of a role certificate.
	CertificateLifetime = 2 * year
	// backdating lets a host whose wall clock is months behind accept a new certificate.
	backdating = year
)

// KeyPair is a certificate and its private key in PEM encoding.
type KeyPair struct {
	CertificatePEM []byte
	KeyPEM         []byte
}

// Parse converts the pair for use in TLS.
func (pair KeyPair) Parse() (tls.Certificate, error) {
	return tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM)
}

// NewAuthority creates the certificate authority of a new cluster.
func NewAuthority(now time.Time) (KeyPair, error) {
	return createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Nimbara cluster " + rand.Text()},
		NotBefore:             now.Add(-backdating),
		NotAfter:              now.Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, nil)
}

// IssueCertificate creates a certificate for the process name in role.
func IssueCertificate(authority KeyPair, role Role, name string, now time.Time) (KeyPair, error) {
	if !slices.Contains(Roles, role) {
		return KeyPair{}, fmt.Errorf("unknown role %q, expected one of %v", role, Roles)
	}
	issuer, err := authority.Parse()
	if err != nil {
		return KeyPair{}, fmt.Errorf("parse certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		NotBefore:   now.Add(-backdating),
		NotAfter:    now.Add(CertificateLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role == RoleCoordinator {
		template.DNSNames = []string{coordinatorServerName}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	return createKeyPair(template, &issuer)
}

// createKeyPair signs template with issuer, or with its own key if issuer is nil.
func createKeyPair(template *x509.Certificate, issuer *tls.Certificate) (KeyPair, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key: %w", err)
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate for %q: %w", template.Subject.CommonName, err)
	}
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key for %q: %w", template.Subject.CommonName, err)
	}
	return KeyPair{
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	}, nil
}
