package schedule

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/rpc/customerload"
	"github.com/nimbara/nimbara/proto/repairpb"
)

func TestRateRecoversFromLatencyThatRepairHasNotCaused(t *testing.T) {
	const capacity, intervalCount = 100.0, int(2 * time.Minute / nodeload.ReportInterval)
	for _, testCase := range []struct{ requestsPerSecond, slowFraction float64 }{
		{2.5, 1}, {2.5, 0.5}, {5, 1}, {20, 1}, {20, 0.05}, {400, 0.03}, {400, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 1))
			controller := NewRateController(time.Now())
			var meter customerload.Meter
			var rate float64
			// The repair and the higher latency begin at index 0.
			for index := -intervalCount; index < intervalCount; index++ {
				time.Sleep(nodeload.ReportInterval)
				for range int(testCase.requestsPerSecond*nodeload.ReportInterval.Seconds() + random.Float64()) {
					latency := 20 * time.Millisecond
					if index >= 0 && random.Float64() < testCase.slowFraction {
						latency = 300 * time.Millisecond
					}
					meter.RecordTransfer(nodeload.Read, 30_000, latency)
				}
				if report := meter.TakeReport(); report != nil {
					meter.ApplyResponse(controller.AddCustomerReport(report, time.Now()))
				}
				report := &repairpb.RepairLoadReport{IsActive: index >= 0, Rate: rate}
				if report.IsActive {
					report.BackgroundLoad = min(rate, capacity)
				}
				rate = controller.AddWorkerReport(report, time.Now()).Rate
			}
			if rate != 0 && rate < capacity/2 {
				t.Errorf("%+v: the rate is %.1f after two minutes, expected about %v", testCase, rate, capacity)
			}
		})
	}
}
