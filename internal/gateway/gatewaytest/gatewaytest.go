// Package gatewaytest runs gateways of a test cluster inside the test process.
package gatewaytest

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// Schemes lists the values that Start accepts.
var Schemes = []string{"http", "https"}

// Domain is the virtual-host domain of every test gateway.
const Domain = "s3.test"

// Gateway is a gateway on loopback that stops with the test.
type Gateway struct {
	Address, URL string
	// CertificatePEM is the self-signed HTTPS certificate.
	CertificatePEM []byte
	// HTTP trusts the certificate, and connects to this gateway for every host name.
	HTTP *http.Client
}

// Start runs a gateway for cluster. adjust may be nil.
func Start(t *testing.T, cluster *devtest.Cluster, scheme string, adjust func(*gateway.Config)) *Gateway {
	t.Helper()
	file, err := config.LoadGateway(cluster.GetConfigPath("gateway-0"))
	testcheck.RequireNoError(t, err)
	settings, err := gateway.NewConfig(
		file, slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	)
	testcheck.RequireNoError(t, err)
	certificate := newCertificate(t)
	if scheme == "https" {
		settings.Certificate = &certificate
	}
	bound := make(chan net.Addr, 1)
	settings.Address = "127.0.0.1:0"
	settings.Domain = Domain
	settings.OnListen = func(address net.Addr) { bound <- address }
	if adjust != nil {
		adjust(&settings)
	}

	stopped := make(chan error, 1)
	go func() { stopped <- gateway.Run(t.Context(), settings) }()
	started := &Gateway{
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}),
	}
	select {
	case address := <-bound:
		started.Address = address.String()
		started.URL = scheme + "://" + address.String()
	case err := <-stopped:
		t.Fatalf("gateway stopped before listening: %v", err)
	}
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(started.CertificatePEM)
	started.HTTP = &http.Client{Transport: &http.Transport{
		TLSClientConfig:    &tls.Config{RootCAs: authorities},
		DisableCompression: true,
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, network, started.Address)
		},
	}}
	t.Cleanup(func() {
		started.HTTP.CloseIdleConnections()
		testcheck.RequireNoError(t, <-stopped)
	})
	return started
}

// NewS3Client returns a path-style AWS SDK client with the default checksums and no retries.
func (gateway *Gateway) NewS3Client(key client.Credentials, options ...func(*s3.Options)) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint:               &gateway.URL,
		Region:                     config.DefaultRegion,
		Credentials:                credentials.NewStaticCredentialsProvider(key.AccessKey, key.SecretKey, ""),
		HTTPClient:                 gateway.HTTP,
		UsePathStyle:               true,
		Retryer:                    aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	}, options...)
}

func newCertificate(t *testing.T) tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testcheck.RequireNoError(t, err)
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: Domain},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
		DNSNames: []string{Domain, "*." + Domain}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	testcheck.RequireNoError(t, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
}
