package storagenode

import (
	"crypto/tls"
	"crypto/x509"
	"math"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/wallclock"
)

// maxSuspension is the time for which the monotonic clock may have stopped since the last heartbeat.
// It equals the default of node.offline_disqualify_after.
const maxSuspension = 30 * 24 * time.Hour

// certificateClock is the clock by which a node verifies the coordinators' certificates: its own,
// corrected by the last time that a coordinator has stated. It is safe for concurrent use.
type certificateClock struct {
	reading atomic.Pointer[wallclock.Reading]
	// certificate is the last one that was verified.
	certificate atomic.Pointer[x509.Certificate]
}

// newCertificateClock installs the clock in config. savedUnixNanos is session.WallUnixNanos, of any age.
func newCertificateClock(config *tls.Config, savedUnixNanos int64) *certificateClock {
	clock := &certificateClock{}
	clock.reading.Store(&wallclock.Reading{UnixNanos: savedUnixNanos, ReceivedAt: time.Now(), MaxAge: math.MaxInt64})
	config.Time = func() time.Time { return clock.reading.Load().CorrectTime(time.Now()) }
	config.VerifyConnection = func(state tls.ConnectionState) error {
		clock.certificate.Store(state.PeerCertificates[0])
		return nil
	}
	return clock
}

// recordTime returns the time to save. It ignores a time at which the coordinator's own certificate
// is invalid, because the node could then never connect again to receive a right one.
func (clock *certificateClock) recordTime(unixNanos int64) (savedUnixNanos int64) {
	stated := time.Unix(0, unixNanos)
	certificate := clock.certificate.Load()
	if certificate != nil && stated.After(certificate.NotBefore) && stated.Before(certificate.NotAfter) {
		clock.reading.Store(&wallclock.Reading{UnixNanos: unixNanos, ReceivedAt: time.Now(), MaxAge: maxSuspension})
	}
	return clock.reading.Load().UnixNanos
}
