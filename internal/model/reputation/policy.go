// Package reputation decides what a node's answers to audit challenges mean:
// pending challenges and their clocks, the sequential test, suspension, disqualification and
// vetting.
//
// The package is pure. Time is a parameter and all arithmetic is on integers, so
// every replica of the control group, and the simulator, reach the same result.
package reputation

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// Score is the CUSUM statistic of the test of 0.1% loss against 1% loss: a log
// likelihood ratio in millionths.
type Score int64

const (
	// FailureWeight is ln(0.01/0.001).
	FailureWeight Score = 2_302_585
	// PassWeight is ln(0.999/0.99).
	PassWeight Score = 9_050
	// ScoreLimit suspends a node. At 0.1% loss the mean number of challenges
	// between false alarms exceeds e^25 = 7e10.
	ScoreLimit Score = 25_000_000
)

const (
	// MaxOpenChallenges bounds a node's issued and pending challenges together. A node
	// at the limit is sent no new challenge.
	MaxOpenChallenges = 32
	// MaxFailures is the number of most recent failures kept as evidence.
	MaxFailures = 64
	// SelectiveAttemptLimit is the number of unanswered attempts, each after the
	// node passed another challenge, that fails an overdue pending challenge.
	SelectiveAttemptLimit = 10
	// FailureWindow is the period over which distinct failed pieces and scrub
	// reports are counted.
	FailureWindow = 24 * time.Hour
	// recheckAttemptLimit is the number of unanswered attempts by an online node
	// after which a challenge of a verdict is unproven.
	recheckAttemptLimit = 3
	// offlineRetryFactor multiplies RetryInterval for an offline node, whose
	// attempts only advance the clock of AbsenceLimit.
	offlineRetryFactor = 20
)

// pieceRules suspend a node whose distinct failed pieces within FailureWindow
// number at least minimumCount and 1/divisor of what it holds. A failed piece
// leaves the sample, so a small node runs out of missing pieces before its score
// reaches ScoreLimit.
var pieceRules = [...]struct{ minimumCount, divisor int64 }{
	{minimumCount: 3, divisor: 10},
	{minimumCount: 6, divisor: 200},
}

// Policy holds the settings that audits depend on. The settings package
// documents each.
type Policy struct {
	// FeatureVersion selects the rules. NewPolicy sets feature.Latest.
	FeatureVersion uint32
	// MaxUnprovenCount is the limit of a full Sample. It is no setting: only the simulator varies it.
	MaxUnprovenCount int64

	CoverageInterval  time.Duration
	EscalatedInterval time.Duration
	StripesPerMinute  int
	BytesPerSecond    int64
	Timeout           time.Duration
	RetryInterval     time.Duration
	Overdue           time.Duration
	Deadline          time.Duration
	DisqualifyDelay   time.Duration
	OfflineTimeout    time.Duration
	AbsenceLimit      time.Duration
	VettingPasses     uint64
	VettingPeriod     time.Duration
}

// NewPolicy reads the policy from values. The zero Values gives the production
// defaults.
func NewPolicy(values settings.Values) *Policy {
	return &Policy{
		FeatureVersion:    feature.Latest,
		MaxUnprovenCount:  defaultMaxUnprovenCount,
		CoverageInterval:  24 * time.Hour / time.Duration(settings.AuditChallengesPerDay.Get(values)),
		EscalatedInterval: settings.AuditEscalatedInterval.Get(values),
		StripesPerMinute:  settings.AuditStripesPerMinute.Get(values),
		BytesPerSecond:    settings.AuditBandwidthLimit.Get(values),
		Timeout:           settings.AuditTimeout.Get(values),
		RetryInterval:     settings.ContainmentRetryInterval.Get(values),
		Overdue:           settings.ContainmentOverdue.Get(values),
		Deadline:          settings.ContainmentDeadline.Get(values),
		DisqualifyDelay:   settings.ReputationDisqualifyDelay.Get(values),
		OfflineTimeout:    settings.NodeOfflineTimeout.Get(values),
		AbsenceLimit:      settings.NodeOfflineDisqualifyAfter.Get(values),
		VettingPasses:     uint64(settings.ReputationVettingPasses.Get(values)),
		VettingPeriod:     settings.ReputationVettingPeriod.Get(values),
	}
}

// GetRetryInterval returns the interval between the attempts at one pending challenge.
func (policy *Policy) GetRetryInterval(nodeOnline bool) time.Duration {
	if nodeOnline {
		return policy.RetryInterval
	}
	return offlineRetryFactor * policy.RetryInterval
}

// getVerdictTimeout returns the Sample.UnansweredDuration from which timeouts count toward a verdict. A node
// that has crashed is considered online for OfflineTimeout.
func (policy *Policy) getVerdictTimeout() time.Duration {
	return max(policy.Overdue, policy.OfflineTimeout)
}

// limitClockStep returns the part of elapsed that one attempt adds to a pending challenge's
// clock. Time in which no worker made attempts does not count.
func (policy *Policy) limitClockStep(elapsed time.Duration, nodeOnline bool) time.Duration {
	return min(max(elapsed, 0), 2*(policy.GetRetryInterval(nodeOnline)+policy.Timeout))
}
