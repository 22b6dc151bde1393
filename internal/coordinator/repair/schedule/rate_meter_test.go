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

// slowCustomer has a higher latency in slowFraction of its requests, whatever the repair's load is. That begins at
// onset, which counts from the start of the repair.
type slowCustomer struct {
	requestsPerSecond, slowFraction float64
	onset                           time.Duration
}

// meteredRepair describes a repair whose rate follows the meter of one gateway.
type meteredRepair struct {
	// The utilizations are the mean loads over the nodes' capacity.
	firstMinuteUtilization, laterUtilization float64
	// meanQueueSeconds excludes the first minute.
	meanQueueSeconds float64
}

// runMeteredRepair repairs for five minutes. A fifth of the nodes' queue adds to each request.
func runMeteredRepair(t *testing.T, customer slowCustomer) (result meteredRepair) {
	const capacity, minuteCount = 100.0, int(time.Minute / nodeload.ReportInterval)
	synctest.Test(t, func(*testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		controller := NewRateController(time.Now())
		var meter customerload.Meter
		var rate, queueSeconds float64
		for index := -minuteCount; index < 5*minuteCount; index++ {
			time.Sleep(nodeload.ReportInterval)
			for range int(customer.requestsPerSecond*nodeload.ReportInterval.Seconds() + random.Float64()) {
				seconds := 0.01 + random.ExpFloat64()*(0.003+queueSeconds/5)
				if time.Duration(index)*nodeload.ReportInterval >= customer.onset && random.Float64() < customer.slowFraction {
					seconds += 0.3
				}
				meter.RecordTransfer(nodeload.Read, 30_000, time.Duration(seconds*float64(time.Second)))
			}
			if report := meter.TakeReport(); report != nil {
				meter.ApplyResponse(controller.AddCustomerReport(report, time.Now()))
			}
			report := &repairpb.RepairLoadReport{IsActive: index >= 0, Rate: rate}
			if report.IsActive {
				// The workers' memory bounds the queue.
				report.BackgroundLoad = min(rate, capacity*(1+(5-queueSeconds)/nodeload.ReportInterval.Seconds()))
			}
			rate = controller.AddWorkerReport(report, time.Now()).Rate
			utilization := report.BackgroundLoad / capacity
			queueSeconds = max(0, queueSeconds+(utilization-1)*nodeload.ReportInterval.Seconds())
			if index < minuteCount {
				result.firstMinuteUtilization += utilization / float64(minuteCount)
			} else {
				result.laterUtilization += utilization / float64(4*minuteCount)
				result.meanQueueSeconds += queueSeconds / float64(4*minuteCount)
			}
		}
	})
	return result
}

func TestRateRecoversFromLatencyThatRepairHasNotCaused(t *testing.T) {
	for _, requestsPerSecond := range []float64{2.5, 5, 10, 12, 20, 100, 400} {
		for _, slowFraction := range []float64{0, 0.005, 0.01, 0.012, 0.02, 0.03, 0.05, 0.5, 1} {
			for _, onset := range []time.Duration{-time.Minute, 0, 30 * time.Second} {
				customer := slowCustomer{requestsPerSecond, slowFraction, onset}
				result := runMeteredRepair(t, customer)
				if result.firstMinuteUtilization < 0.15 || result.laterUtilization < 0.6 {
					t.Errorf("the result with %+v is %+v, expected utilizations of at least 0.15 and 0.6", customer, result)
				}
				// Fewer requests bound the queue only weakly, because of minSampleCount.
				if requestsPerSecond >= 100 && result.meanQueueSeconds > 0.75 {
					t.Errorf("the mean queue with %+v is %.2f s, expected at most 0.75 s", customer, result.meanQueueSeconds)
				}
			}
		}
	}
}

func TestRateRecoversIfSlowTransfersStayAtTheTargetFraction(t *testing.T) {
	for _, onset := range []time.Duration{-time.Minute, 0} {
		customer := slowCustomer{requestsPerSecond: 4000, slowFraction: targetSlowFraction, onset: onset}
		if result := runMeteredRepair(t, customer); result.firstMinuteUtilization < 0.8 || result.meanQueueSeconds > 0.2 {
			t.Errorf("the result with %+v is %+v, expected a utilization of 0.8 and a queue of at most 0.2 s", customer, result)
		}
	}
}
