package monitoring

import (
	"crypto/x509"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// CertificateKind is the "certificate" label of the expiry metric.
type CertificateKind string

// The certificates that a process can hold.
const (
	RoleCertificate  CertificateKind = "role"
	HTTPSCertificate CertificateKind = "https"
)

var (
	buildInfo = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "nimbara_build_info", Help: "Always 1. The labels give the role and the version of the process.",
	}, []string{"role", "version"})
	certificateExpiry = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "nimbara_certificate_expiry_timestamp_seconds", Help: "Unix time at which a certificate in use expires.",
	}, []string{"certificate"})
)

// PublishBuild exports the role and the version of this process.
func PublishBuild(role, version string) { buildInfo.WithLabelValues(role, version).Set(1) }

// PublishCertificate exports the expiry time of certificate.
func PublishCertificate(kind CertificateKind, certificate *x509.Certificate) {
	certificateExpiry.WithLabelValues(string(kind)).Set(float64(certificate.NotAfter.Unix()))
}
