package schedule

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/rpc/customerload"
	"github.com/nimbara/nimbara/proto/repairpb"
)

var errRateStaysLow = errors.New("the background rate stays low")

// slowCustomer has a higher latency in slowFraction of its requests during a repair, whatever the repair's load is.
type slowCustomer struct{ requestsPerSecond, slowFraction float64 }

// checkRateRecovery returns errRateStaysLow if the rate is below half of the nodes' capacity after two minutes of repair.
func checkRateRecovery(t *testing.T, customer slowCustomer) error {
	const capacity, intervalCount = 100.0, int(2 * time.Minute / nodeload.ReportInterval)
	var rate float64
	synctest.Test(t, func(*testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		controller := NewRateController(time.Now())
		var meter customerload.Meter
		// The repair and the higher latency begin at index 0.
		for index := -intervalCount; index < intervalCount; index++ {
			time.Sleep(nodeload.ReportInterval)
			for range int(customer.requestsPerSecond*nodeload.ReportInterval.Seconds() + random.Float64()) {
				latency := 20 * time.Millisecond
				if index >= 0 && random.Float64() < customer.slowFraction {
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
	})
	if rate != 0 && rate < capacity/2 {
		return fmt.Errorf("%w: it is %.1f after two minutes with %+v, expected about %v", errRateStaysLow, rate, customer, capacity)
	}
	return nil
}

func TestRateRecoversFromLatencyThatRepairHasNotCaused(t *testing.T) {
	for _, customer := range []slowCustomer{{2.5, 1}, {2.5, 0.5}, {5, 1}, {20, 1}, {20, 0.05}, {400, 0.03}, {400, 1}} {
		testcheck.RequireNoError(t, checkRateRecovery(t, customer))
	}
}

func TestRateRecoversIfSlowTransfersStayAtTheTargetFraction(t *testing.T) {
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "rate-1", Symptom: errRateStaysLow}, func() error {
		return checkRateRecovery(t, slowCustomer{requestsPerSecond: 10, slowFraction: 1})
	})
}
