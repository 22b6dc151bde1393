package storm

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// Result is the report of one run.
type Result struct {
	// IsComplete is false for a run that has failed. The figures of its remaining steps are 0.
	IsComplete bool `json:"complete"`
	// NodeCores is the mean CPU limit of a node process.
	NodeCores float64 `json:"node_cores,omitempty"`

	RepairFigures
	EfficiencyFigures
	DetectionSeconds          float64                     `json:"detection_seconds"`
	CPUMillisecondsPerSegment float64                     `json:"cpu_ms_per_segment"`
	CPUMillisecondsByRole     map[devcluster.Role]float64 `json:"cpu_ms_per_segment_by_role"`
	// GrossCPUMillisecondsPerSegment includes the customer traffic. It is an upper bound,
	// whereas subtracting the calm rate understates the cost: requests get cheaper when
	// nodes are frozen or busy, and a lost zone uses none. A run without traffic gives the cost of repair alone.
	GrossCPUMillisecondsPerSegment float64 `json:"gross_cpu_ms_per_segment"`

	TrafficFigures
	// RepairP99Milliseconds is from the detection to safety. It omits the requests that meet the
	// frozen nodes before repair has started.
	RepairP99Milliseconds float64 `json:"repair_p99_ms"`
	MeanPiecesAtAck       float64 `json:"mean_pieces_at_ack"`

	StabilityFigures
	// Zone is set if a zone is lost, and Timeline with Options.ReportsTimeline.
	Zone     *ZoneFigures `json:"zone,omitempty"`
	Timeline []Interval   `json:"timeline,omitempty"`
	// The figures of emulated disks include all their work: before the loss for each request, and from
	// the detection to safety for each injured segment.
	DiskPerRequest *testbed.DiskFigures `json:"disk_per_baseline_request,omitempty"`
	DiskPerRepair  *testbed.DiskFigures `json:"disk_per_repair,omitempty"`
	// CompactedLogs counts the piece logs that the nodes removed after the loss.
	CompactedLogs int `json:"compacted_logs"`

	NodeFigures
	// The figures of verification come from the pieces on the nodes.
	MinVerifiedPieces      int `json:"min_verified_pieces"`
	VerifiedBelowThreshold int `json:"verified_below_threshold"`
	LostObjects            int `json:"lost_objects"`
	WrongObjects           int `json:"wrong_objects"`
}

// RepairFigures describes one repair. Times to the floor and to safety count from the
// moment at which the first lost node is marked offline.
type RepairFigures struct {
	// InjuredSegments is the number of segments that the loss takes below the threshold.
	InjuredSegments int `json:"injured_segments"`
	// UrgentSegments are those of them below the urgent threshold.
	UrgentSegments int `json:"urgent_segments"`
	// UnrecoverableSegments are destroyed by Loss.WipedNodes. They are not part of InjuredSegments,
	// nor of the counts of lost objects.
	UnrecoverableSegments int `json:"unrecoverable_segments"`
	// These end when no segment is below 35, repair.urgent_threshold and repair.threshold, by scans of up to maxScanAge.
	SecondsToFloor      float64 `json:"seconds_to_floor"`
	SecondsToNotUrgent  float64 `json:"seconds_to_not_urgent"`
	SecondsToNotInjured float64 `json:"seconds_to_not_injured"`
	// SecondsToSafe ends when fresh scans, whose view has every lost node, have found no segment below repair.threshold.
	SecondsToSafe float64 `json:"seconds_to_safe"`
	// SecondsToFinished also includes the pieces beyond repair.threshold. All rates and ratios use it.
	SecondsToFinished float64 `json:"seconds_to_finished"`
	SegmentsPerSecond float64 `json:"segments_per_second"`

	BytesMoved         uint64  `json:"bytes_moved"`
	MinimumBytes       uint64  `json:"minimum_bytes"`
	PeakBytesPerSecond float64 `json:"peak_bytes_per_second"`
	// TimeOverMinimum is SecondsToFinished over MinimumBytes at the bandwidth limit.
	TimeOverMinimum float64 `json:"time_over_minimum,omitempty"`
}

// NodeFigures counts the verdicts.
type NodeFigures struct {
	CheatersCaught       int `json:"cheaters_caught"`
	CheatersMissed       int `json:"cheaters_missed"`
	HonestNodesPenalised int `json:"honest_nodes_penalised"`
}

// Check returns an error if the run does not count.
func (result Result) Check() error {
	if result.LostObjects+result.WrongObjects+result.HonestNodesPenalised+result.VerifiedBelowThreshold+result.CheatersMissed > 0 {
		return fmt.Errorf(
			"%d objects lost, %d wrong, %d honest nodes penalised, %d segments verified below the threshold and %d cheaters missed, expected 0 of each",
			result.LostObjects,
			result.WrongObjects,
			result.HonestNodesPenalised,
			result.VerifiedBelowThreshold,
			result.CheatersMissed,
		)
	}
	return nil
}
