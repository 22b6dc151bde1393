package simulate

import (
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/lab/simulate/detection"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// detectionTargets is the p99 time to suspension by percentage of pieces dropped.
var detectionTargets = map[int64]time.Duration{100: time.Minute, 10: 20 * time.Minute, 1: 7 * time.Hour}

// DetectionRow is one cheater of the detection table.
type DetectionRow struct {
	Node string `json:"node"`
	detection.Cheater
	detection.Detection
	TargetSeconds float64 `json:"target_seconds"`
	MeetsTarget   bool    `json:"meets_target"`
	// NaiveSeconds is nil for cheaters that evade, because naive sampling has no containment.
	NaiveSeconds *detection.Quantiles `json:"naive_seconds_to_suspension,omitempty"`
}

// nodeNames labels the consecutive rows of one behavior.
var nodeNames = [...]string{"large", "average", "new"}

func listDetectionRows(options Options) (rows []DetectionRow) {
	totalCount := int64(options.SegmentCount) * ids.TotalPieces
	pieceCounts := [len(nodeNames)]int64{
		totalCount / 1000,
		totalCount / int64(options.NodeCount),
		detection.NewNodePieceCount,
	}
	addRows := func(percent int64, selection detection.Selection, response detection.Response) {
		for index, name := range nodeNames {
			rows = append(
				rows,
				DetectionRow{Node: name, TargetSeconds: detectionTargets[percent].Seconds(), Cheater: detection.Cheater{
					PieceCount:     max(pieceCounts[index], detection.NewNodePieceCount),
					DroppedPercent: percent,
					Selection:      selection,
					Response:       response,
				}},
			)
		}
	}
	for _, response := range []detection.Response{detection.RespondNotFound, detection.RespondStall, detection.RespondOffline} {
		for _, percent := range []int64{100, 10, 1} {
			addRows(percent, detection.SelectRandom, response)
		}
	}
	for _, selection := range []detection.Selection{detection.SelectLargest, detection.SelectOldest, detection.SelectNewest} {
		addRows(1, selection, detection.RespondNotFound)
	}
	return rows
}

func (row *DetectionRow) measure(model *detection.Model, trialCount int, random *rand.Rand) {
	row.Detection = model.MeasureDetection(row.Cheater, trialCount, random)
	row.MeetsTarget = row.SecondsToSuspension.P99 <= row.TargetSeconds
	if row.Response == detection.RespondNotFound {
		row.NaiveSeconds = new(model.MeasureNaiveDetection(row.Cheater, trialCount, random))
	}
}
