// Package fitness decides whether a coordinator should lead groups, and estimates the majority's
// wall clock. It has no I/O and reads no clock: each "now" is a monotonic clock of the caller.
// journal/fitness-to-lead.md explains the design. Safety never depends on this package.
package fitness

import (
	"slices"
	"time"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// Cause is a kind of problem of one coordinator. Alerts and metrics use its value.
type Cause string

// These causes make a coordinator unfit to lead.
const (
	CauseControlLag  Cause = "control_lag"
	CausePartitioned Cause = "partitioned"
	CauseSlowNetwork Cause = "slow_network"
	CauseSlowDisk    Cause = "slow_disk"
	CauseSlowCPU     Cause = "slow_cpu"
	CauseCallerLink  Cause = "caller_link"
	CauseLockedOut   Cause = "locked_out"
)

// These causes are only reported.
const (
	CauseBrokenLink Cause = "broken_link"
	CauseClockSkew  Cause = "clock_skew"
	CauseDiskSpace  Cause = "disk_space"
)

var unfitCauses = []Cause{
	CauseControlLag, CausePartitioned, CauseSlowNetwork, CauseSlowDisk, CauseSlowCPU, CauseCallerLink, CauseLockedOut,
}

// Causes lists every Cause.
var Causes = append(slices.Clip(unfitCauses), CauseBrokenLink, CauseClockSkew, CauseDiskSpace)

const (
	// confirmationDelay is the evidence that makes a coordinator unfit. It exceeds the age of the
	// peers' reports, so a fault that begins everywhere at once makes no member unfit.
	confirmationDelay = 2 * time.Second
	// reportDelay is the evidence at which a fault signal becomes a problem, and the most that is kept.
	reportDelay = 6 * time.Second
	// startupGrace lets connections and replicas recover after a start without a hold-down.
	startupGrace = 10 * time.Second

	// Each recurrence multiplies the hold-down by holdDownFactor, from minHoldDown to maxHoldDown.
	// After maxHoldDown without a recurrence, it starts from minHoldDown again.
	minHoldDown    = 20 * time.Second
	maxHoldDown    = 30 * time.Minute
	holdDownFactor = 6
)

// FaultSignals describes each condition that holds at one moment.
type FaultSignals map[Cause]string

// Observation is one input of an Evaluator.
type Observation struct {
	FaultSignals FaultSignals
	// IsCatchingUp reports a replica that is absent or passive although its group has a leader.
	IsCatchingUp bool
	IsLeading    bool
	// LacksFitPeers reports that fewer than half of the running members are peers that are not demoted.
	LacksFitPeers bool
}

// stage is how far a fault signal has progressed. It returns to stageSuspected only without evidence.
type stage int

const (
	stageSuspected stage = iota
	stageConfirmed
	stageReported
)

// signalHistory accumulates one cause, so that an intermittent fault signal is confirmed too.
type signalHistory struct {
	// evidence grows with the time during which the fault signal holds, and shrinks with the rest.
	evidence time.Duration
	stage    stage
	detail   string
}

func (h *signalHistory) addEvidence(interval time.Duration, detail string) {
	h.evidence = min(h.evidence+interval, reportDelay)
	h.detail = detail
	switch {
	case h.evidence == reportDelay:
		h.stage = stageReported
	case h.evidence >= confirmationDelay:
		h.stage = max(h.stage, stageConfirmed)
	}
}

// Evaluator turns the fault signals of the local coordinator into its state. It is not safe for concurrent use.
type Evaluator struct {
	state     pb.FitnessState
	histories map[Cause]*signalHistory
	// now is the sum of the observed intervals.
	now         time.Duration
	holdDown    time.Duration
	holdDownEnd time.Duration
}

// NewEvaluator returns an Evaluator in the pending state.
func NewEvaluator() *Evaluator { return &Evaluator{histories: map[Cause]*signalHistory{}} }

// RecordObservation advances the evaluator by interval, during which observation held.
func (evaluator *Evaluator) RecordObservation(interval time.Duration, observation Observation) {
	evaluator.now += interval
	if evaluator.now > startupGrace || observation.IsLeading || IsDemoted(evaluator.state) {
		evaluator.updateHistories(interval, observation.FaultSignals)
	}
	if observation.LacksFitPeers {
		evaluator.holdDownEnd = min(evaluator.holdDownEnd, evaluator.now)
	}
	hasFaultSignal := slices.ContainsFunc(unfitCauses, func(cause Cause) bool { return observation.FaultSignals[cause] != "" })
	switch {
	case len(evaluator.ListUnfitReasons()) > 0:
		evaluator.becomeUnfit()
	case evaluator.now < evaluator.holdDownEnd:
		evaluator.state = pb.FitnessState_FITNESS_STATE_PROBATION
	case hasFaultSignal || observation.IsCatchingUp:
		evaluator.state = pb.FitnessState_FITNESS_STATE_PENDING
	default:
		evaluator.state = pb.FitnessState_FITNESS_STATE_FIT
	}
}

func (evaluator *Evaluator) updateHistories(interval time.Duration, signals FaultSignals) {
	for cause, detail := range signals {
		if evaluator.histories[cause] == nil {
			evaluator.histories[cause] = &signalHistory{}
		}
		evaluator.histories[cause].addEvidence(interval, detail)
	}
	for cause, history := range evaluator.histories {
		if signals[cause] == "" {
			history.evidence -= interval
		}
		if history.evidence <= 0 {
			delete(evaluator.histories, cause)
		}
	}
}

func (evaluator *Evaluator) becomeUnfit() {
	switch {
	case IsDemoted(evaluator.state):
	case evaluator.holdDown == 0 || evaluator.now > evaluator.holdDownEnd+maxHoldDown:
		evaluator.holdDown = minHoldDown
	default:
		evaluator.holdDown = min(holdDownFactor*evaluator.holdDown, maxHoldDown)
	}
	evaluator.state = pb.FitnessState_FITNESS_STATE_UNFIT
	evaluator.holdDownEnd = evaluator.now + evaluator.holdDown
}

// GetState returns the state after the last observation.
func (evaluator *Evaluator) GetState() pb.FitnessState { return evaluator.state }

// ListUnfitReasons returns the fault signals that make the coordinator unfit now.
func (evaluator *Evaluator) ListUnfitReasons() []*pb.Problem {
	return evaluator.listFaultSignals(unfitCauses, stageConfirmed)
}

// ListProblems returns the fault signals that have lasted long enough for an alert.
func (evaluator *Evaluator) ListProblems() []*pb.Problem {
	return evaluator.listFaultSignals(Causes, stageReported)
}

func (evaluator *Evaluator) listFaultSignals(causes []Cause, minStage stage) (problems []*pb.Problem) {
	for _, cause := range causes {
		if history := evaluator.histories[cause]; history != nil && history.stage >= minStage {
			problems = append(problems, &pb.Problem{Cause: string(cause), Detail: history.detail})
		}
	}
	return problems
}

// IsDemoted reports whether a coordinator in state gives up its leaderships.
func IsDemoted(state pb.FitnessState) bool {
	return state == pb.FitnessState_FITNESS_STATE_UNFIT || state == pb.FitnessState_FITNESS_STATE_PROBATION
}
