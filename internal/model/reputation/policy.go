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
	// MaxUnsentChallenges more are pending for an exiting node at that limit. They are sent only as it
	// answers earlier ones, and exceed the 11 consecutive failures that suspend it.
	MaxUnsentChallenges = 16
	// maxExitFailureCount is the largest failure count that pieceRules divide by Record.ExitPieceCount. A larger
	// one may understate the loss, because reported losses are discarded at a limit of pending challenges.
	maxExitFailureCount = 10
	// MaxFailures is the number of most recent failures kept as evidence outside a suspension.
	MaxFailures = 64
	// RandomSampleSize random failures of a suspension are kept for its recheck, and maxUnprovenCount of a
	// full sample may fail it. That is the 0.39% which the score tolerates. A node that lacks 2% of its pieces
	// passes once in 500 times, and one with 0.01% bit rot fails once in 47,000.
	RandomSampleSize = 512
	maxUnprovenCount = 2
	// recheckBatchSize rechecks are sent per retry interval. They take 3 s of audit.timeout at 1 Mbit/s.
	recheckBatchSize = MaxFailures
	// SelectiveAttemptLimit is the number of unanswered attempts, each after the
	// node passed another challenge, that fails an overdue pending challenge.
	SelectiveAttemptLimit = 10
	// FailureWindow is the period over which distinct failed pieces and scrub
	// reports are counted.
	FailureWindow = 24 * time.Hour
	// recheckAttemptLimit is the number of unanswered attempts by an online node
	// that ends the recheck of a failed piece.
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

	CoverageInterval  time.Duration
	EscalatedInterval time.Duration
	StripesPerMinute  int
	BytesPerSecond    int64
	Timeout           time.Duration
	RetryInterval     time.Duration
	Overdue           time.Duration
	Deadline          time.Duration
	DisqualifyDelay   time.Duration
	AbsenceLimit      time.Duration
	VettingPasses     uint64
	VettingPeriod     time.Duration
}

// NewPolicy reads the policy from values. The zero Values gives the production
// defaults.
func NewPolicy(values settings.Values) *Policy {
	return &Policy{
		FeatureVersion:    feature.Latest,
		CoverageInterval:  24 * time.Hour / time.Duration(settings.AuditChallengesPerDay.Get(values)),
		EscalatedInterval: settings.AuditEscalatedInterval.Get(values),
		StripesPerMinute:  settings.AuditStripesPerMinute.Get(values),
		BytesPerSecond:    settings.AuditBandwidthLimit.Get(values),
		Timeout:           settings.AuditTimeout.Get(values),
		RetryInterval:     settings.ContainmentRetryInterval.Get(values),
		Overdue:           settings.ContainmentOverdue.Get(values),
		Deadline:          settings.ContainmentDeadline.Get(values),
		DisqualifyDelay:   settings.ReputationDisqualifyDelay.Get(values),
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

// limitClockStep returns the part of elapsed that one attempt adds to a pending challenge's
// clock. Time in which no worker made attempts does not count.
func (policy *Policy) limitClockStep(elapsed time.Duration, nodeOnline bool) time.Duration {
	return min(max(elapsed, 0), 2*(policy.GetRetryInterval(nodeOnline)+policy.Timeout))
}
