package faults

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
)

// Check names a property that the record of a run must have.
type Check string

// The checks.
const (
	// CheckLinearizable requires that each key is a linearizable register. A failed write may
	// take effect once, at any later time. A listing is one read of each key that it covers.
	CheckLinearizable Check = "linearizable"
	// CheckExactBytes requires that a read returns the bytes of one write, or a prefix and an error.
	CheckExactBytes Check = "exact_bytes"
	// CheckNoWrongRefusal requires that a call fails only with a retryable error.
	CheckNoWrongRefusal Check = "no_wrong_refusal"
	// CheckDurableAtAck requires that 35 nodes had synced distinct pieces at each acknowledgement.
	// It does not cover a segment that is overwritten before any scan lists it.
	CheckDurableAtAck Check = "durable_at_ack"
	// CheckSyncedReceipt requires that every receipt follows the sync of its piece.
	CheckSyncedReceipt Check = "synced_receipt"
	// CheckNoRevival requires that a segment that has left a scan is in no later scan.
	CheckNoRevival Check = "no_revival"
	// CheckGoodPieceKept requires that no slot is emptied, no holder that was healthy throughout
	// is replaced, and no piece of an honest node is marked lost.
	CheckGoodPieceKept Check = "good_piece_kept"
	// CheckPiecesPresent requires that every piece listed on an honest node verifies at the end.
	CheckPiecesPresent Check = "pieces_present"
	// CheckFence requires that no piece is placed on a node that its shard knows to be ineligible.
	CheckFence Check = "fence"
	// CheckExit requires that no slot names an exited node.
	CheckExit Check = "exit_after_replacement"
	// CheckChallengeKept requires that a pending challenge closes only as a failure, or with a share
	// in the node's trace. It does not cover a challenge that never became pending.
	CheckChallengeKept Check = "challenge_kept"
	// CheckHonestNode requires that no honest node has a failed audit or a verdict.
	CheckHonestNode Check = "honest_node"
	// CheckCheaterCaught requires that the node that serves only audits or retries is unserving, or
	// was until it had no piece left, and that each other cheater is suspended or disqualified.
	CheckCheaterCaught Check = "cheater_caught"
	// CheckRepairCap requires that the repair bytes that reach nodes in any 10 s are at most 11 s
	// of the cap. It counts neither urgent repair nor requests that a fault delayed.
	CheckRepairCap Check = "repair_cap"
	// CheckRepairOrder requires that, before the first fault, no segment at health 60 starts until
	// three quarters of those at 40 have.
	CheckRepairOrder Check = "repair_order"
	// CheckRepairProgress requires that most repair bytes raise the health of a segment.
	CheckRepairProgress Check = "repair_progress"
	// CheckClusterTime requires that a shard's replicated time follows no jump of a wall clock.
	CheckClusterTime Check = "cluster_time"
	// CheckLiveness requires that, after the faults end, every process is ready, no challenge is
	// pending, exits complete, no segment is injured, and every key can be read.
	CheckLiveness Check = "liveness"
	// CheckAvailability requires that half of the reads and half of the writes succeed during the faults.
	CheckAvailability Check = "availability"
	// CheckNoCrash requires that no process ends outside the schedule, panics or reports a data race.
	CheckNoCrash Check = "no_crash"
)

var allChecks = []Check{
	CheckLinearizable,
	CheckExactBytes,
	CheckDurableAtAck,
	CheckSyncedReceipt,
	CheckNoRevival,
	CheckGoodPieceKept,
	CheckPiecesPresent,
	CheckFence,
	CheckExit,
	CheckChallengeKept,
	CheckHonestNode,
	CheckCheaterCaught,
	CheckRepairCap,
	CheckRepairOrder,
	CheckLiveness,
	CheckNoCrash,
	CheckNoWrongRefusal,
	CheckRepairProgress,
	CheckClusterTime,
	CheckAvailability,
	CheckVersionHistory,
	CheckLockedVersion,
}

// maxExamples bounds the messages that are kept for one check.
const maxExamples = 5

// Violation summarizes the failures of one check.
type Violation struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Result describes one run.
type Result struct {
	Seed             uint64              `json:"seed"`
	CoordinatorCount int                 `json:"coordinators"`
	Seconds          float64             `json:"seconds"`
	Violations       map[Check]Violation `json:"violations"`
	// Checked counts the cases that each check examined.
	Checked map[Check]int `json:"checked"`
	// Faults is keyed by ROLE/KIND, and Operations by method.
	Faults           map[string]int `json:"faults"`
	Operations       map[string]int `json:"operations"`
	FailedOperations int            `json:"failed_operations"`
	// SuccessRates has the fraction of the ordinary clients' reads and writes that succeeded during the faults.
	SuccessRates map[callClass]float64 `json:"success_rates"`
	// MinDurablePieces is the fewest synced pieces of a segment at its acknowledgement.
	MinDurablePieces int `json:"min_durable_pieces"`
	// PeakRepairRate is the highest rate over the cap's window, as a fraction of the cap.
	PeakRepairRate   float64 `json:"peak_repair_rate"`
	SegmentsRepaired uint64  `json:"segments_repaired"`
	PiecesTrashed    int     `json:"pieces_trashed"`
	PiecesPurged     int     `json:"pieces_purged"`
	// UsefulRepairFraction is the part of the repair bytes that raised the health of a segment.
	UsefulRepairFraction float64 `json:"useful_repair_fraction"`
	// HealSeconds is the time from the end of the last fault to full health.
	HealSeconds float64 `json:"heal_seconds"`
	// LastToHeal is the last condition of full health that was unmet.
	LastToHeal string `json:"last_to_heal,omitempty"`
	// PartialOutcomes has one element for each partial fault.
	PartialOutcomes []*PartialOutcome `json:"partial_faults,omitempty"`
	// Directory has the logs, the schedule and the history, if they were kept.
	Directory string `json:"directory,omitempty"`
}

// GetError returns an error that names the seed if any check failed.
func (result Result) GetError() error {
	if len(result.Violations) == 0 {
		return nil
	}
	text := ""
	for _, check := range slices.Sorted(maps.Keys(result.Violations)) {
		text += fmt.Sprintf("\n  %s (%d): %s",
			check, result.Violations[check].Count, result.Violations[check].Examples[0])
	}
	return fmt.Errorf("seed %d has violations; its logs and history are in %s:%s", result.Seed, result.Directory, text)
}

// report collects a Result. Its methods are safe for concurrent use.
type report struct {
	mutex sync.Mutex
	Result
	logf func(format string, arguments ...any)
}

func newReport(logf func(string, ...any)) *report {
	collected := &report{logf: logf, Result: Result{
		Violations:   map[Check]Violation{},
		Checked:      map[Check]int{},
		Faults:       map[string]int{},
		Operations:   map[string]int{},
		SuccessRates: map[callClass]float64{},
	}}
	for _, check := range allChecks {
		collected.Checked[check] = 0
	}
	return collected
}

// expect counts one case of check, and records a violation unless holds.
func (r *report) expect(check Check, holds bool, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Checked[check]++
	if holds {
		return
	}
	violation := r.Violations[check]
	violation.Count++
	if violation.Count <= maxExamples {
		message := fmt.Sprintf(format, arguments...)
		violation.Examples = append(violation.Examples, message)
		r.logf("VIOLATION of %s: %s", check, message)
	}
	r.Violations[check] = violation
}

// countCases adds cases that check examined in bulk.
func (r *report) countCases(check Check, caseCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Checked[check] += caseCount
}

func (r *report) countFault(fault schedule.Fault) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Faults[string(fault.Role)+"/"+string(fault.Kind)]++
}

func (r *report) countOperation(method string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.FailedOperations++
	} else {
		r.Operations[method]++
	}
}
