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
	CauseControlLag, CausePartitioned, CauseSlowNetwork, CauseSlowDisk, CauseCallerLink, CauseLockedOut,
}

// Causes lists every Cause.
var Causes = append(slices.Clip(unfitCauses), CauseBrokenLink, CauseClockSkew, CauseDiskSpace)

const (
	// confirmationDelay is the evidence that makes a coordinator unfit. It exceeds the age of the
	// peers' reports, so a fault that begins everywhere at once makes no member unfit.
	confirmationDelay = 2 * time.Second
	// reportDelay is the evidence at which a symptom becomes a problem, and the most that is kept.
	reportDelay = 6 * time.Second
	// startupGrace lets connections and replicas recover after a start without a probation.
	startupGrace = 10 * time.Second

	// Each relapse multiplies the probation by probationFactor, from minProbation to maxProbation.
	// After maxProbation without a relapse, it starts from minProbation again.
	minProbation    = 20 * time.Second
	maxProbation    = 30 * time.Minute
	probationFactor = 6
)

// Symptoms describes each condition that holds at one moment.
type Symptoms map[Cause]string

// Observation is one input of a Judge.
type Observation struct {
	Symptoms Symptoms
	// IsCatchingUp reports a replica that is absent or passive although its group has a leader.
	IsCatchingUp bool
	IsLeading    bool
	// LacksFitPeers reports that fewer than half of the running members are peers that are not demoted.
	LacksFitPeers bool
}

// stage is how far a symptom has progressed. It returns to stageSuspected only without evidence.
type stage int

const (
	stageSuspected stage = iota
	stageConfirmed
	stageReported
)

// symptomHistory accumulates one cause, so that an intermittent symptom is confirmed too.
type symptomHistory struct {
	// evidence grows with the time during which the symptom holds, and shrinks with the rest.
	evidence time.Duration
	stage    stage
	detail   string
}

func (h *symptomHistory) addEvidence(interval time.Duration, detail string) {
	h.evidence = min(h.evidence+interval, reportDelay)
	h.detail = detail
	switch {
	case h.evidence == reportDelay:
		h.stage = stageReported
	case h.evidence >= confirmationDelay:
		h.stage = max(h.stage, stageConfirmed)
	}
}

// Judge turns the symptoms of the local coordinator into its state. It is not safe for concurrent use.
type Judge struct {
	state     pb.FitnessState
	histories map[Cause]*symptomHistory
	// now is the sum of the observed intervals.
	now          time.Duration
	probation    time.Duration
	probationEnd time.Duration
}

// NewJudge returns a Judge in the pending state.
func NewJudge() *Judge { return &Judge{histories: map[Cause]*symptomHistory{}} }

// RecordObservation advances the judge by interval, during which observation held.
func (j *Judge) RecordObservation(interval time.Duration, observation Observation) {
	j.now += interval
	if j.now > startupGrace || observation.IsLeading || IsDemoted(j.state) {
		j.updateHistories(interval, observation.Symptoms)
	}
	if observation.LacksFitPeers {
		j.probationEnd = min(j.probationEnd, j.now)
	}
	hasSymptom := slices.ContainsFunc(unfitCauses, func(cause Cause) bool { return observation.Symptoms[cause] != "" })
	switch {
	case len(j.ListUnfitReasons()) > 0:
		j.becomeUnfit()
	case j.now < j.probationEnd:
		j.state = pb.FitnessState_FITNESS_STATE_PROBATION
	case hasSymptom || observation.IsCatchingUp:
		j.state = pb.FitnessState_FITNESS_STATE_PENDING
	default:
		j.state = pb.FitnessState_FITNESS_STATE_FIT
	}
}

func (j *Judge) updateHistories(interval time.Duration, symptoms Symptoms) {
	for cause, detail := range symptoms {
		if j.histories[cause] == nil {
			j.histories[cause] = &symptomHistory{}
		}
		j.histories[cause].addEvidence(interval, detail)
	}
	for cause, history := range j.histories {
		if symptoms[cause] == "" {
			history.evidence -= interval
		}
		if history.evidence <= 0 {
			delete(j.histories, cause)
		}
	}
}

func (j *Judge) becomeUnfit() {
	switch {
	case IsDemoted(j.state):
	case j.probation == 0 || j.now > j.probationEnd+maxProbation:
		j.probation = minProbation
	default:
		j.probation = min(probationFactor*j.probation, maxProbation)
	}
	j.state = pb.FitnessState_FITNESS_STATE_UNFIT
	j.probationEnd = j.now + j.probation
}

// GetState returns the state after the last observation.
func (j *Judge) GetState() pb.FitnessState { return j.state }

// ListUnfitReasons returns the symptoms that make the coordinator unfit now.
func (j *Judge) ListUnfitReasons() []*pb.Problem { return j.listSymptoms(unfitCauses, stageConfirmed) }

// ListProblems returns the symptoms that have lasted long enough for an alert.
func (j *Judge) ListProblems() []*pb.Problem { return j.listSymptoms(Causes, stageReported) }

func (j *Judge) listSymptoms(causes []Cause, minStage stage) (problems []*pb.Problem) {
	for _, cause := range causes {
		if history := j.histories[cause]; history != nil && history.stage >= minStage {
			problems = append(problems, &pb.Problem{Cause: string(cause), Detail: history.detail})
		}
	}
	return problems
}

// IsDemoted reports whether a coordinator in state gives up its leaderships.
func IsDemoted(state pb.FitnessState) bool {
	return state == pb.FitnessState_FITNESS_STATE_UNFIT || state == pb.FitnessState_FITNESS_STATE_PROBATION
}
