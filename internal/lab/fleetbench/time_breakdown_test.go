package fleetbench

import (
	"testing"
	"time"
)

func TestStageFinishesBeforeItsLastStraySegment(t *testing.T) {
	start := time.Unix(1e9, 0)
	var series usageSeries
	// The sample with 0 is a failed request for the metrics.
	for second, count := range []float64{50, 50, 60, 0, 1045, 1045, 1050} {
		series = append(series, usageSample{
			Time:     start.Add(time.Duration(second) * time.Second),
			Metrics:  map[string]float64{`nimbara_worker_segments_total{stage="read"}`: count},
			Counters: map[string]float64{"cores/user": 1.5 * float64(second)},
		})
	}
	firstAt, finishedAt, segmentCount := series.measureStage("read")
	if firstAt.Sub(start) != 2*time.Second || finishedAt.Sub(start) != 4*time.Second || segmentCount != 1000 {
		t.Errorf("the stage lasts from %s to %s with %v segments, expected 2s, 4s and 1000",
			firstAt.Sub(start), finishedAt.Sub(start), segmentCount)
	}
	if rate := series.selectInterval(finishedAt, finishedAt).getRates()["cores/user"]; rate != 1.5 {
		t.Errorf("the rate of an empty interval is %v, expected 1.5 from the nearest samples", rate)
	}
}
