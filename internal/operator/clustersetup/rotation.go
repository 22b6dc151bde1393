package clustersetup

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// Rotation is a generation of the secrets after the first.
type Rotation struct {
	MasterKey      string `toml:"master_key"`
	CertificatePEM string `toml:"authority_certificate,multiline"`
	KeyPEM         string `toml:"authority_key,multiline"`
}

func generateMasterKey() string {
	var masterKey [32]byte
	_, _ = rand.Read(masterKey[:]) // crypto/rand.Read never returns an error.
	return hex.EncodeToString(masterKey[:])
}

// AddGeneration generates a master key and a certificate authority, and returns their generation.
func (authority *Authority) AddGeneration(now time.Time) (ids.SecretsGeneration, error) {
	if len(authority.Rotations) >= int(ids.MaxSecretsGeneration) {
		return 0, fmt.Errorf("the secrets have been rotated %d times, which is the limit", len(authority.Rotations))
	}
	pair, err := pki.NewSuccessor(authority.ListKeyPairs()[len(authority.Rotations)], now)
	if err != nil {
		return 0, err
	}
	authority.Rotations = append(authority.Rotations, Rotation{
		MasterKey: generateMasterKey(), CertificatePEM: string(pair.CertificatePEM), KeyPEM: string(pair.KeyPEM),
	})
	return ids.SecretsGeneration(len(authority.Rotations)), nil
}

// ReplaceAuthorities generates the certificate authority of every generation anew, and keeps the master keys.
func (authority *Authority) ReplaceAuthorities(now time.Time) error {
	pair, err := pki.NewAuthority(now)
	if err != nil {
		return err
	}
	authority.CertificatePEM = string(pair.CertificatePEM)
	authority.KeyPEM = string(pair.KeyPEM)
	for index := range authority.Rotations {
		if pair, err = pki.NewSuccessor(pair, now); err != nil {
			return err
		}
		authority.Rotations[index].CertificatePEM = string(pair.CertificatePEM)
		authority.Rotations[index].KeyPEM = string(pair.KeyPEM)
	}
	return nil
}

// ListKeyPairs returns the certificate authorities, indexed by generation.
func (authority *Authority) ListKeyPairs() []pki.KeyPair {
	pairs := []pki.KeyPair{authority.GetKeyPair()}
	for _, rotation := range authority.Rotations {
		pairs = append(pairs, pki.KeyPair{CertificatePEM: []byte(rotation.CertificatePEM), KeyPEM: []byte(rotation.KeyPEM)})
	}
	return pairs
}

// GetMasterKeys returns the master keys of all generations.
func (authority *Authority) GetMasterKeys() (masterkey.Keys, error) {
	return masterkey.ParseKeys(authority.formatMasterKeys())
}

func (authority *Authority) formatMasterKeys() string {
	text := authority.MasterKey + "\n"
	for _, rotation := range authority.Rotations {
		text += rotation.MasterKey + "\n"
	}
	return text
}

func (authority *Authority) formatAuthorities() (authorityPEM []byte) {
	for _, pair := range authority.ListKeyPairs() {
		authorityPEM = append(authorityPEM, pair.CertificatePEM...)
	}
	return authorityPEM
}

func (authority *Authority) checkGenerations() error {
	keys, err := authority.GetMasterKeys()
	if err != nil {
		return fmt.Errorf("master_key: %w", err)
	}
	for generation, pair := range authority.ListKeyPairs() {
		if _, err := pair.Parse(); err != nil {
			return fmt.Errorf("authority_certificate and authority_key of generation %d: %w", generation, err)
		}
	}
	authorities, err := pki.ParseAuthorities(authority.formatAuthorities())
	if expected := len(authority.Rotations) + 1; err == nil && (len(keys) != expected || len(authorities) != expected) {
		return fmt.Errorf("there are %d master keys and %d consecutive authorities, expected %d of each",
			len(keys), len(authorities), expected)
	}
	return err
}

// WriteCredentials writes the files of a bundle that a rotation changes to directory, which may be that bundle.
func (authority *Authority) WriteCredentials(directory string, role pki.Role, name string) error {
	certificate, err := authority.IssueCertificate(role, name)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if role == pki.RoleCoordinator {
		err = atomicfile.Write(filepath.Join(directory, masterKeyFileName), []byte(authority.formatMasterKeys()))
	}
	return errors.Join(err,
		atomicfile.Write(filepath.Join(directory, CertificateFileName), certificate),
		atomicfile.Write(filepath.Join(directory, authorityFileName), authority.formatAuthorities()))
}
