// Package config defines the configuration file of each role. Relative paths in a
// file are relative to that file's directory.
package config

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/tomlfile"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// Connection is the part of every file that says how to reach the coordinators.
type Connection struct {
	Coordinators    []string `toml:"coordinators,omitempty" comment:"HOST:PORT of the coordinators. The others are discovered from any one."`
	AuthorityFile   string   `toml:"authority_file" comment:"Certificate of the cluster's certificate authority."`
	CertificateFile string   `toml:"certificate_file,omitempty" comment:"Role certificate and its private key."`

	// AuthorityPEM and Certificate are the loaded files. Certificate is nil for a customer.
	AuthorityPEM []byte           `toml:"-"`
	Certificate  *tls.Certificate `toml:"-"`
}

// GetRouterConfig returns the settings for a router with this identity.
func (connection *Connection) GetRouterConfig() (router.Config, error) {
	clientTLS, err := pki.NewClientTLS(connection.AuthorityPEM, connection.Certificate)
	return router.Config{Addresses: connection.Coordinators, TLS: clientTLS}, err
}

// NewRouter returns a router with this identity. The caller must close it.
func (connection *Connection) NewRouter() (*router.Router, error) {
	routerConfig, err := connection.GetRouterConfig()
	if err != nil {
		return nil, err
	}
	return router.New(routerConfig)
}

// CheckRole returns an error unless the certificate has role.
func (connection *Connection) CheckRole(role pki.Role) error {
	if connection.Certificate == nil {
		return fmt.Errorf("certificate_file is missing, expected a certificate with role %q", role)
	}
	identity, err := pki.GetRoleIdentity(connection.Certificate.Leaf)
	if err == nil && identity.Role != role {
		err = fmt.Errorf("certificate_file %s has role %q, expected %q",
			connection.CertificateFile, identity.Role, role)
	}
	return err
}

func (connection *Connection) loadFiles(directory string) (err error) {
	if len(connection.Coordinators) == 0 {
		return errors.New(`coordinators is empty, expected a list such as ["host-a:7100"]`)
	}
	for _, address := range connection.Coordinators {
		if err := CheckAddress("coordinators", address); err != nil {
			return err
		}
	}
	if connection.AuthorityPEM, err = readFile("authority_file", directory, &connection.AuthorityFile); err != nil {
		return err
	}
	authority, err := pki.ParseAuthority(connection.AuthorityPEM)
	if err != nil {
		return fmt.Errorf("authority_file %s: %w", connection.AuthorityFile, err)
	}
	if connection.CertificateFile == "" {
		return nil
	}
	content, err := readFile("certificate_file", directory, &connection.CertificateFile)
	if err != nil {
		return err
	}
	certificate, err := tls.X509KeyPair(content, content)
	if err != nil {
		return fmt.Errorf("certificate_file %s: %w", connection.CertificateFile, err)
	}
	// A coordinator would refuse such a certificate in the TLS handshake, without giving the cause.
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate.Leaf}}
	_, err = pki.IdentifyClient(authority, state, time.Now())
	if err != nil {
		return fmt.Errorf(
			"certificate_file %s is expired or belongs to another cluster (\"nimbara cluster renew\" issues a new one), "+
				"or the clock of this machine is wrong: %w",
			connection.CertificateFile, err,
		)
	}
	connection.Certificate = &certificate
	return nil
}

// load decodes path into target, then lets finish check it and read the files it names.
func load(path string, target any, finish func(directory string) error) error {
	if err := tomlfile.Load(path, target); err != nil {
		return err
	}
	if err := finish(filepath.Dir(path)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func resolvePath(key, directory string, path *string) error {
	if *path == "" {
		return fmt.Errorf("%s is missing", key)
	}
	if !filepath.IsAbs(*path) {
		*path = filepath.Join(directory, *path)
	}
	return nil
}

func readFile(key, directory string, path *string) ([]byte, error) {
	if err := resolvePath(key, directory, path); err != nil {
		return nil, err
	}
	content, err := os.ReadFile(*path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return content, nil
}

// CheckAddress returns an error that names key unless address is HOST:PORT. HOST may be empty.
func CheckAddress(key, address string) error {
	_, port, splitErr := net.SplitHostPort(address)
	_, portErr := strconv.ParseUint(port, 10, 16)
	if splitErr != nil || portErr != nil || strings.ContainsFunc(address, unicode.IsSpace) {
		return fmt.Errorf("%s has the value %q, expected HOST:PORT", key, address)
	}
	return nil
}
