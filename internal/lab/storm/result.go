package storm

import (
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// Result is the report of one run.
type Result struct {
	RepairFigures
	EfficiencyFigures
	DetectionSeconds          float64                     `json:"detection_seconds"`
	CPUMillisecondsPerSegment float64                     `json:"cpu_ms_per_segment"`
	CPUMillisecondsByRole     map[devcluster.Role]float64 `json:"cpu_ms_per_segment_by_role"`
	// GrossCPUMillisecondsPerSegment includes the customer traffic. It is an upper bound,
	// whereas subtracting the calm rate understates the cost: requests get cheaper when
	// nodes are frozen or busy. A run without traffic gives the cost of repair alone.
	GrossCPUMillisecondsPerSegment float64 `json:"gross_cpu_ms_per_segment"`

	TrafficFigures
	// RepairP99Milliseconds is from the detection to safety. It omits the requests that meet the
	// frozen nodes before repair has started.
	RepairP99Milliseconds float64 `json:"repair_p99_ms"`
	MeanPiecesAtAck       float64 `json:"mean_pieces_at_ack"`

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
	// UnrecoverableSegments are destroyed by Loss.WipedNodes. They are not part of InjuredSegments,
	// nor of the counts of lost objects.
	UnrecoverableSegments int     `json:"unrecoverable_segments"`
	SecondsToFloor        float64 `json:"seconds_to_floor"`
	SecondsToSafe         float64 `json:"seconds_to_safe"`
	SegmentsPerSecond     float64 `json:"segments_per_second"`

	BytesMoved         uint64  `json:"bytes_moved"`
	MinimumBytes       uint64  `json:"minimum_bytes"`
	PeakBytesPerSecond float64 `json:"peak_bytes_per_second"`
	// TimeOverMinimum is SecondsToSafe over MinimumBytes at the bandwidth limit.
	TimeOverMinimum float64 `json:"time_over_minimum,omitempty"`
}

// NodeFigures counts the verdicts.
type NodeFigures struct {
	CheatersCaught       int `json:"cheaters_caught"`
	CheatersMissed       int `json:"cheaters_missed"`
	HonestNodesPenalised int `json:"honest_nodes_penalised"`
}

// TrafficFigures describes the customers' requests.
type TrafficFigures struct {
	CalmP99Milliseconds  float64 `json:"calm_p99_ms"`
	StormP99Milliseconds float64 `json:"storm_p99_ms"`
	// Latency splits the calm and the whole storm by operation.
	Latency       map[string]Quantiles `json:"latency"`
	ErrorFraction float64              `json:"error_fraction"`
}

// SummarizeTraffic computes the latencies of the calm and of the storm, and the error
// fraction of all samples.
func SummarizeTraffic(samples measure.Samples, calmStart, calmEnd, stormStart, stormEnd time.Time) TrafficFigures {
	calmSamples := samples.SelectInterval(calmStart, calmEnd)
	stormSamples := samples.SelectInterval(stormStart, stormEnd)
	return TrafficFigures{
		CalmP99Milliseconds:  calmSamples.GetQuantileMilliseconds(0.99),
		StormP99Milliseconds: stormSamples.GetWorstQuantileMilliseconds(0.99, stormStart, stormEnd, Window),
		Latency: map[string]Quantiles{
			"calm_read": summarizeLatency(calmSamples, false), "calm_write": summarizeLatency(calmSamples, true),
			"storm_read": summarizeLatency(stormSamples, false), "storm_write": summarizeLatency(stormSamples, true),
		},
		ErrorFraction: float64(samples.CountFailures()) / float64(max(len(samples), 1)),
	}
}

func summarizeLatency(samples measure.Samples, isWrite bool) Quantiles {
	samples = samples.SelectOperation(isWrite)
	return Quantiles{
		samples.GetQuantileMilliseconds(0.5),
		samples.GetQuantileMilliseconds(0.99),
		samples.GetQuantileMilliseconds(0.999),
	}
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
