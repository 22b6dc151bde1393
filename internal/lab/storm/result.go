package storm

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/devcluster"
)

// Result is the report of one run. Times to the floor and to safety count from the
// moment at which the first frozen node is marked offline.
type Result struct {
	// InjuredSegments is the number of segments that the loss takes below the threshold.
	InjuredSegments   int     `json:"injured_segments"`
	DetectionSeconds  float64 `json:"detection_seconds"`
	SecondsToFloor    float64 `json:"seconds_to_floor"`
	SecondsToSafe     float64 `json:"seconds_to_safe"`
	SegmentsPerSecond float64 `json:"segments_per_second"`

	CPUMillisecondsPerSegment float64                     `json:"cpu_ms_per_segment"`
	CPUMillisecondsByRole     map[devcluster.Role]float64 `json:"cpu_ms_per_segment_by_role"`

	BytesMoved         uint64  `json:"bytes_moved"`
	MinimumBytes       uint64  `json:"minimum_bytes"`
	PeakBytesPerSecond float64 `json:"peak_bytes_per_second"`
	// TimeOverMinimum is SecondsToSafe over MinimumBytes at the bandwidth limit.
	TimeOverMinimum float64 `json:"time_over_minimum,omitempty"`

	CalmP99Milliseconds  float64 `json:"calm_p99_ms"`
	StormP99Milliseconds float64 `json:"storm_p99_ms"`
	// Latency splits the calm and the whole storm by operation.
	Latency         map[string]Quantiles `json:"latency"`
	ErrorFraction   float64              `json:"error_fraction"`
	MeanPiecesAtAck float64              `json:"mean_pieces_at_ack"`

	// The figures of verification come from the pieces on the nodes.
	MinVerifiedPieces      int `json:"min_verified_pieces"`
	VerifiedBelowThreshold int `json:"verified_below_threshold"`
	CheatersCaught         int `json:"cheaters_caught"`
	CheatersMissed         int `json:"cheaters_missed"`
	LostObjects            int `json:"lost_objects"`
	WrongObjects           int `json:"wrong_objects"`
	HonestNodesPenalised   int `json:"honest_nodes_penalised"`
}

// Quantiles summarizes request latencies.
type Quantiles struct {
	P50Milliseconds  float64 `json:"p50_ms"`
	P99Milliseconds  float64 `json:"p99_ms"`
	P999Milliseconds float64 `json:"p999_ms"`
}

// Check returns an error if the run does not count.
func (result Result) Check() error {
	if result.LostObjects+result.WrongObjects+result.HonestNodesPenalised+result.VerifiedBelowThreshold+result.CheatersMissed > 0 {
		return fmt.Errorf("%d objects lost, %d wrong, %d honest nodes penalised, %d segments verified below the threshold and %d cheaters missed, expected 0 of each",
			result.LostObjects, result.WrongObjects, result.HonestNodesPenalised, result.VerifiedBelowThreshold, result.CheatersMissed)
	}
	return nil
}
