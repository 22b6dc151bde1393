// Package servicescore decides from the reads of gateways and workers, the reporters,
// which nodes serve their pieces, which reporters have a faulty route, and which nodes are
// sent piece challenges. docs/audits.md describes the rules.
//
// The package is pure: time and randomness are parameters.
package servicescore

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// ChallengeBudgetShare is the part of audit.bandwidth_limit that piece challenges may use.
// By default it covers 20,000 nodes that nobody reads.
const ChallengeBudgetShare = 0.3

// Policy holds the settings that the service score depends on. The settings package
// documents each.
type Policy struct {
	// FeatureVersion selects the fields of a checkpoint. NewPolicy sets feature.Latest.
	FeatureVersion uint32

	Interval              time.Duration
	ChallengeInterval     time.Duration
	ResponseTimeout       time.Duration
	MinimumBytesPerSecond int64
	// ChallengeBytesPerSecond is 0 if piece challenges have no bandwidth limit.
	ChallengeBytesPerSecond float64
}

// NewPolicy reads the policy from values. The zero Values gives the production defaults.
func NewPolicy(values settings.Values) *Policy {
	return &Policy{
		FeatureVersion:          feature.Latest,
		Interval:                settings.ServiceInterval.Get(values),
		ChallengeInterval:       settings.ServiceChallengeInterval.Get(values),
		ResponseTimeout:         settings.ServiceResponseTimeout.Get(values),
		MinimumBytesPerSecond:   settings.ServiceMinimumRate.Get(values),
		ChallengeBytesPerSecond: ChallengeBudgetShare * float64(settings.AuditBandwidthLimit.Get(values)),
	}
}

// maxReportInterval bounds the metered traffic that a killed reporter loses, and the time until
// it learns of a shorter interval.
const maxReportInterval = 5 * time.Second

// GetReportInterval returns the time between two reports of a reporter.
func (policy *Policy) GetReportInterval() time.Duration {
	return min(policy.Interval/2, maxReportInterval)
}

// getCreditLimit returns the most bytes of unspent challenge budget that accumulate.
func (policy *Policy) getCreditLimit() float64 {
	return policy.ChallengeBytesPerSecond * policy.GetReportInterval().Seconds()
}

// GetExtendedTimeout returns the response timeout of an extended challenge.
func (policy *Policy) GetExtendedTimeout() time.Duration {
	return policy.ResponseTimeout + extendedIntervalCount*policy.Interval
}

// GetTransferTime returns the time that byteCount bytes take at the minimum rate.
func (policy *Policy) GetTransferTime(byteCount uint64) time.Duration {
	const maxSeconds = 1e6 // Keeps the result of any reported count inside a Duration.
	seconds := min(float64(byteCount)/float64(policy.MinimumBytesPerSecond), maxSeconds)
	return time.Duration(seconds * float64(time.Second))
}
