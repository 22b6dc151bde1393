// Package pki issues and checks the certificates of a cluster. It uses only the
// standard library, so that the storage node can link it.
package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"regexp"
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
	// RoleViewer may read the state of the cluster, but no keys or segment records.
	RoleViewer Role = "viewer"
)

// Roles lists every role.
var Roles = []Role{RoleCoordinator, RoleWorker, RoleGateway, RoleAdmin, RoleViewer}

var namePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)

// CheckIdentity returns an error unless a certificate can have role and name.
func CheckIdentity(role Role, name string) error {
	if !slices.Contains(Roles, role) {
		return fmt.Errorf("unknown role %.80q, expected one of %v", role, Roles)
	}
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name %.80q is invalid, expected 1 to 63 letters, digits, '.', '_' or '-'", name)
	}
	return nil
}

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
	return createKeyPair(newAuthorityTemplate(now), nil)
}

func newAuthorityTemplate(now time.Time) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Nimbara cluster " + rand.Text()},
		NotBefore:             now.Add(-backdating),
		NotAfter:              now.Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
}

// IssueCertificate creates a certificate for the process name in role.
func IssueCertificate(authority KeyPair, role Role, name string, now time.Time) (KeyPair, error) {
	if err := CheckIdentity(role, name); err != nil {
		return KeyPair{}, err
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
	certificatePEM, err := signCertificate(template, publicKey, issuer)
	if err != nil {
		return KeyPair{}, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key for %q: %w", template.Subject.CommonName, err)
	}
	return KeyPair{
		CertificatePEM: certificatePEM,
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	}, nil
}

func signCertificate(template *x509.Certificate, publicKey crypto.PublicKey, issuer *tls.Certificate) ([]byte, error) {
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("sign certificate for %q: %w", template.Subject.CommonName, err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), nil
}
