package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const clusterIDSize = 16

// GetClusterID returns a digest of the public key of the first certificate in authorityPEM.
// Piece stores record the result, so it must never change.
func GetClusterID(authorityPEM []byte) (ids.ClusterID, error) {
	block, _ := pem.Decode(authorityPEM)
	if block == nil {
		return "", errors.New("the certificate authority contains no PEM block")
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return "", fmt.Errorf("parse the certificate authority: %w", err)
	}
	digest := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return ids.ClusterID(hex.EncodeToString(digest[:clusterIDSize])), nil
}

// GetFirstAuthority returns authorityPEM without the certificates that rotations have appended.
func GetFirstAuthority(authorityPEM []byte) []byte {
	_, rest := pem.Decode(authorityPEM)
	if block, _ := pem.Decode(rest); block == nil {
		return authorityPEM
	}
	return authorityPEM[:len(authorityPEM)-len(rest)]
}
