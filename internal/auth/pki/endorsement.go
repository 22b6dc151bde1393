package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// A cluster's first authority never changes, because programs of earlier releases trust only that one. A rotation
// adds a successor, which the previous authority signs. A role certificate is followed by one endorsement for each
// successor: a certificate from it with the same key, names and expiry. A peer that knows a successor requires its
// endorsement in addition to a valid first certificate.

// ErrOutdated reports a role certificate without the endorsement of the required authority.
var ErrOutdated = errors.New("the certificate is from before the last rotation of the cluster's secrets")

// Authorities has a cluster's authority certificates, indexed by generation. Each is signed by the previous one.
type Authorities []*x509.Certificate

// ParseAuthorities returns the first certificate of authorityPEM and its successors. It ignores all others.
func ParseAuthorities(authorityPEM []byte) (Authorities, error) {
	var authorities Authorities
	for block, rest := pem.Decode(authorityPEM); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		switch {
		case err != nil:
		case len(authorities) == 0:
			authorities = Authorities{certificate}
		default:
			authorities = authorities.AppendSuccessor(certificate)
		}
	}
	if len(authorities) == 0 {
		return nil, errors.New("the certificate authority contains no PEM certificate")
	}
	return authorities, nil
}

// AppendSuccessor returns authorities unchanged unless the newest one has made certificate its successor.
// It does not modify the elements of authorities.
func (authorities Authorities) AppendSuccessor(certificate *x509.Certificate) Authorities {
	generation := authorities.GetNewestGeneration()
	newest := authorities[generation]
	if generation == ids.MaxSecretsGeneration || !certificate.IsCA || certificate.Equal(newest) ||
		certificate.CheckSignatureFrom(newest) != nil {
		return authorities
	}
	return append(slices.Clip(authorities), certificate)
}

// GetNewestGeneration returns the generation of the last authority.
func (authorities Authorities) GetNewestGeneration() ids.SecretsGeneration {
	return ids.SecretsGeneration(len(authorities) - 1)
}

// FindGeneration returns the newest authority that has endorsed chain[0], or 0. The caller verifies chain[0].
func (authorities Authorities) FindGeneration(chain []*x509.Certificate) ids.SecretsGeneration {
	for generation := min(int(authorities.GetNewestGeneration()), len(chain)-1); generation > 0; generation-- {
		if isEndorsement(chain[generation], chain[0], authorities[generation]) {
			return ids.SecretsGeneration(generation)
		}
	}
	return 0
}

func isEndorsement(endorsement, leaf, authority *x509.Certificate) bool {
	return bytes.Equal(endorsement.RawSubjectPublicKeyInfo, leaf.RawSubjectPublicKeyInfo) &&
		bytes.Equal(endorsement.RawSubject, leaf.RawSubject) && slices.Equal(endorsement.DNSNames, leaf.DNSNames) &&
		slices.Equal(endorsement.ExtKeyUsage, leaf.ExtKeyUsage) && endorsement.NotAfter.Equal(leaf.NotAfter) &&
		endorsement.CheckSignatureFrom(authority) == nil
}

// ParseChain decodes the DER certificates of a handshake or of a tls.Certificate.
func ParseChain(encodedChain [][]byte) ([]*x509.Certificate, error) {
	return x509.ParseCertificates(bytes.Join(encodedChain, nil))
}

// RequireEndorsement makes config refuse a coordinator without an endorsement by the last of the authorities that
// getAuthorities returns at the handshake. It replaces an earlier requirement.
func RequireEndorsement(config *tls.Config, getAuthorities func() Authorities) {
	//nolint:gosec // No configuration for coordinators has a session cache, so no handshake skips this function.
	config.VerifyPeerCertificate = func(encodedChain [][]byte, _ [][]*x509.Certificate) error {
		authorities := getAuthorities()
		expected := authorities.GetNewestGeneration()
		if expected == 0 {
			return nil
		}
		chain, err := ParseChain(encodedChain)
		if err != nil {
			return err
		}
		if actual := authorities.FindGeneration(chain); actual < expected {
			return fmt.Errorf("coordinator %q has generation %d, expected %d: %w",
				chain[0].Subject.CommonName, actual, expected, ErrOutdated)
		}
		return nil
	}
}

// RemoveEndorsementRequirement makes config accept every coordinator with a valid certificate of the first authority.
func RemoveEndorsementRequirement(config *tls.Config) {
	config.VerifyPeerCertificate = nil //nolint:gosec // As in RequireEndorsement.
}

// NewSuccessor creates the authority that follows previous.
func NewSuccessor(previous KeyPair, now time.Time) (KeyPair, error) {
	issuer, err := previous.Parse()
	if err != nil {
		return KeyPair{}, fmt.Errorf("parse certificate authority: %w", err)
	}
	return createKeyPair(newAuthorityTemplate(now), &issuer)
}

// endorseCertificate appends the endorsement by authority to the certificates of pair.
func endorseCertificate(pair, authority KeyPair) (KeyPair, error) {
	parsed, pairErr := pair.Parse()
	issuer, issuerErr := authority.Parse()
	if err := errors.Join(pairErr, issuerErr); err != nil {
		return KeyPair{}, fmt.Errorf("endorse certificate: %w", err)
	}
	leaf := parsed.Leaf
	endorsement, err := signCertificate(&x509.Certificate{
		Subject:   pkix.Name{CommonName: leaf.Subject.CommonName, OrganizationalUnit: leaf.Subject.OrganizationalUnit},
		NotBefore: leaf.NotBefore, NotAfter: leaf.NotAfter, DNSNames: leaf.DNSNames,
		KeyUsage: leaf.KeyUsage, ExtKeyUsage: leaf.ExtKeyUsage,
	}, leaf.PublicKey, &issuer)
	return KeyPair{CertificatePEM: slices.Concat(pair.CertificatePEM, endorsement), KeyPEM: pair.KeyPEM}, err
}

// IssueEndorsedCertificate is IssueCertificate with an endorsement by each later element of authorities.
func IssueEndorsedCertificate(authorities []KeyPair, role Role, name string, now time.Time) (KeyPair, error) {
	pair, err := IssueCertificate(authorities[0], role, name, now)
	for _, successor := range authorities[1:] {
		if err == nil {
			pair, err = endorseCertificate(pair, successor)
		}
	}
	return pair, err
}
