package schedule

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	simulatedWorkerCount  = 32
	simulatedGatewayCount = 80
	// simulatedCustomerLoad and simulatedSampleCount, which is for one report, are those of 16,000 requests a second.
	simulatedCustomerLoad = 200.0
	simulatedSampleCount  = 50
)

// simulatedFleet is nodes with one queue, whose workers always have work. Each party learns of the others one
// nodeload.ReportInterval late.
type simulatedFleet struct {
	controller *RateController
	now        time.Time
	random     *rand.Rand
	// capacity is the repair load that the nodes carry without a queue.
	capacity float64
	// workerCapacity is the highest load of one worker.
	workerCapacity  float64
	latencyHeadroom float64
	// waitingWorkerCount workers are active, but have no call to send.
	waitingWorkerCount int
	// overloadedGatewayCount gateways find every transfer slow.
	overloadedGatewayCount int
	// distantGatewayCount gateways find every transfer delayed.
	distantGatewayCount int

	isActive     bool
	rates        [simulatedWorkerCount]float64
	queueSeconds float64
	isBaseline   bool
}

func newSimulatedFleet(capacity float64) *simulatedFleet {
	now := time.Unix(1e9, 0)
	fleet := &simulatedFleet{
		controller: NewRateController(now), now: now, random: rand.New(rand.NewPCG(1, 2)),
		capacity: capacity, workerCapacity: math.Inf(1),
	}
	fleet.runFor(5 * time.Second)
	fleet.isActive = true
	return fleet
}

// runFor returns the mean repair load and the longest queue.
func (fleet *simulatedFleet) runFor(duration time.Duration) (meanLoad, maxQueueSeconds float64) {
	intervalCount := int(duration / nodeload.ReportInterval)
	for range intervalCount {
		fleet.now = fleet.now.Add(nodeload.ReportInterval)
		fleet.reportCustomers()
		load := fleet.reportWorkers()
		fleet.queueSeconds = max(0, fleet.queueSeconds+(load/fleet.capacity-1)*nodeload.ReportInterval.Seconds())
		meanLoad += load / float64(intervalCount)
		maxQueueSeconds = max(maxQueueSeconds, fleet.queueSeconds)
	}
	return meanLoad, maxQueueSeconds
}

// reportCustomers draws latencies with a p99 of 150 ms, and adds a fifth of the queue, which is repair's share of a node.
func (fleet *simulatedFleet) reportCustomers() {
	for index := range simulatedGatewayCount {
		report := &repairpb.CustomerLoadReport{
			NodeSeconds: simulatedCustomerLoad * nodeload.ReportInterval.Seconds() / simulatedGatewayCount,
			SampleCount: simulatedSampleCount, LatencyHeadroom: fleet.latencyHeadroom,
		}
		for range simulatedSampleCount {
			seconds := fleet.random.ExpFloat64()*0.15/math.Log(100) + fleet.queueSeconds/5
			if seconds > 0.183 || index < max(fleet.overloadedGatewayCount, fleet.distantGatewayCount) {
				report.DelayedCount++
			}
			if seconds > 0.25 || index < fleet.overloadedGatewayCount {
				report.SlowCount++
			}
		}
		fleet.isBaseline = fleet.controller.AddCustomerReport(report, fleet.now).IsBaseline
	}
}

// reportWorkers returns the load of the next interval.
func (fleet *simulatedFleet) reportWorkers() (load float64) {
	for index, rate := range fleet.rates {
		report := &repairpb.RepairLoadReport{WorkerId: uint64(index), Rate: rate, IsActive: fleet.isActive}
		hasCalls := fleet.isActive && index >= fleet.waitingWorkerCount
		if hasCalls {
			report.BackgroundLoad = min(rate, fleet.workerCapacity)
		}
		fleet.rates[index] = fleet.controller.AddWorkerReport(report, fleet.now).Rate
		if hasCalls {
			load += min(fleet.rates[index], fleet.workerCapacity)
		}
	}
	return load
}

func TestRateUsesTheSpareCapacityWithShortQueues(t *testing.T) {
	for _, capacity := range []float64{40, 70, 200, 2000} {
		t.Run(fmt.Sprint(capacity, " cores"), func(t *testing.T) {
			fleet := newSimulatedFleet(capacity)
			startLoad, startQueue := fleet.runFor(15 * time.Second)
			load, queue := fleet.runFor(time.Minute)
			t.Logf("utilization %.2f, then %.2f; queue %.2f s, then %.2f s", startLoad/capacity, load/capacity, startQueue, queue)
			if startLoad < 0.6*capacity || load < 0.9*capacity {
				t.Errorf("the mean load is %.0f and then %.0f, expected most of %.0f", startLoad, load, capacity)
			}
			if startQueue > 2 || queue > 1 {
				t.Errorf("the longest queue is %.2f s and then %.2f s, expected at most 2 s and 1 s", startQueue, queue)
			}
		})
	}
}

func TestRateFollowsAChangeOfTheCapacity(t *testing.T) {
	fleet := newSimulatedFleet(100)
	fleet.runFor(time.Minute)
	for _, fleet.capacity = range []float64{40, 1000} {
		fleet.runFor(20 * time.Second)
		if load, queue := fleet.runFor(20 * time.Second); load < 0.8*fleet.capacity || queue > 1 {
			t.Errorf("the load is %.0f with a queue of %.2f s, expected about %.0f and at most 1 s", load, queue, fleet.capacity)
		}
	}
}

func TestSlowCustomersCannotStopRepair(t *testing.T) {
	fleet := newSimulatedFleet(1000)
	fleet.runFor(10 * time.Second)
	if fleet.isBaseline {
		t.Error("isBaseline is true during a repair at full speed")
	}
	fleet.overloadedGatewayCount = simulatedGatewayCount
	fleet.runFor(10 * time.Second)
	const expected = minCustomerFraction * simulatedCustomerLoad
	if load, _ := fleet.runFor(time.Minute); math.Abs(load-expected) > 0.01*expected || !fleet.isBaseline {
		t.Errorf("the load is %.1f and isBaseline is %t, expected %.1f and true", load, fleet.isBaseline, expected)
	}
}

func TestOneOverloadedGatewayDoesNotSlowRepair(t *testing.T) {
	fleet := newSimulatedFleet(100)
	fleet.overloadedGatewayCount = 1
	if load, _ := fleet.runFor(time.Minute); load < 0.9*fleet.capacity {
		t.Errorf("the load is %.0f, expected about %.0f", load, fleet.capacity)
	}
}

// After the loss of a zone, quorums are farther away before repair starts.
func TestDelayThatPrecedesARepairDoesNotSlowItsStart(t *testing.T) {
	fleet := newSimulatedFleet(1000)
	fleet.isActive = false
	fleet.runFor(time.Minute)
	fleet.distantGatewayCount = simulatedGatewayCount / 3
	fleet.runFor(4 * time.Second)
	fleet.isActive = true
	if load, queue := fleet.runFor(15 * time.Second); load < 0.7*fleet.capacity || queue > 2 {
		t.Errorf("the load is %.0f with a queue of %.2f s, expected most of %.0f and at most 2 s", load, queue, fleet.capacity)
	}
}

func TestUnusedRateDoesNotGrow(t *testing.T) {
	fleet := newSimulatedFleet(1000)
	fleet.workerCapacity = 2
	load, _ := fleet.runFor(time.Minute)
	if rate := float64(fleet.controller.GetRate()); load < 1.95*simulatedWorkerCount || rate > 2*load {
		t.Errorf("the load is %.1f and the rate %.1f, expected the workers' capacity and at most twice that", load, rate)
	}
}

func TestNewLeaderKeepsTheRate(t *testing.T) {
	for _, capacity := range []float64{40, 500} {
		fleet := newSimulatedFleet(capacity)
		fleet.runFor(time.Minute)
		fleet.controller = NewRateController(fleet.now)
		if load, queue := fleet.runFor(5 * time.Second); load < 0.8*capacity || queue > 1 {
			t.Errorf("the load is %.0f with a queue of %.2f s, expected about %.0f and at most 1 s", load, queue, capacity)
		}
	}
}

func TestRateIsUnlimitedWithoutCustomers(t *testing.T) {
	fleet := newSimulatedFleet(30)
	fleet.runFor(10 * time.Second)
	fleet.now = fleet.now.Add(customerLoadSpan + nodeload.ReportInterval)
	fleet.reportWorkers()
	if fleet.rates != [simulatedWorkerCount]float64{} {
		t.Errorf("the rates are %v, expected 0 for each worker", fleet.rates)
	}
}

func TestValidateLoadsRejectsValuesThatWouldCorruptTheRate(t *testing.T) {
	for _, load := range []float64{-1, math.NaN(), math.Inf(1), 1e300} {
		if validateLoads(1, load) == nil {
			t.Errorf("validateLoads accepted %v", load)
		}
	}
}

func TestWorkersWithCallsUseTheRateThatOthersLeaveWithoutInflatingIt(t *testing.T) {
	fleet := newSimulatedFleet(100)
	fleet.waitingWorkerCount = simulatedWorkerCount * 3 / 4
	fleet.runFor(10 * time.Second)
	load, _ := fleet.runFor(20 * time.Second)
	if rate := float64(fleet.controller.GetRate()); load < 0.9*fleet.capacity || rate > 1.5*load {
		t.Errorf("the load is %.0f and the rate %.0f, expected about %.0f for both", load, rate, fleet.capacity)
	}
	fleet.waitingWorkerCount = 0
	if _, queue := fleet.runFor(10 * time.Second); queue > 1.5 {
		t.Errorf("the queue is %.2f s after all workers have found work, expected at most 1.5 s", queue)
	}
}

func TestRepairStartsFasterIfTheLatencyHasMoreHeadroom(t *testing.T) {
	for headroom, expected := range map[float64]float64{0: 50, 0.75: 50, 1.5: 100, 9: 200} {
		fleet := newSimulatedFleet(1000)
		fleet.isActive = false
		fleet.latencyHeadroom = headroom
		fleet.runFor(20 * time.Second)
		if rate := fleet.rates[0] * simulatedWorkerCount; math.Abs(rate-expected) > 1 {
			t.Errorf("the initial rate is %.1f with a headroom of %v, expected %v", rate, headroom, expected)
		}
	}
}

func TestShortDisturbanceDoesNotEndFastGrowth(t *testing.T) {
	fleet := newSimulatedFleet(2000)
	fleet.runFor(time.Second)
	fleet.overloadedGatewayCount = simulatedGatewayCount / 2
	fleet.runFor(500 * time.Millisecond)
	fleet.overloadedGatewayCount = 0
	fleet.runFor(7 * time.Second)
	if load, _ := fleet.runFor(2 * time.Second); load < 0.7*fleet.capacity {
		t.Errorf("the load is %.0f, expected most of %.0f", load, fleet.capacity)
	}
}

// runWindows passes 250 transfers a second, of which slowFraction are slow, and starts a measurement when it is due.
func runWindows(ambient *ambientLatency, now *time.Time, duration time.Duration, slowFraction float64) {
	const sampleCount = 62.5
	for range duration / nodeload.ReportInterval {
		*now = now.Add(nodeload.ReportInterval)
		counts := latencyCounts{sampleCount: sampleCount, weight: sampleCount, slowCount: slowFraction * sampleCount}
		ambient.addInterval(counts, ambient.isMeasuring(), *now)
		if !ambient.isMeasuring() {
			ambient.startMeasurementIfDue(*now)
		}
	}
}

func TestMeasurementNeedsALastingExcessAndEndsOnceTheExcessIsGone(t *testing.T) {
	now := time.Unix(1e9, 0)
	ambient := &ambientLatency{windowStart: now}
	ambient.recordIdleRepair()
	runWindows(ambient, &now, maxWindowDuration, 0.05)
	if ambient.isMeasuring() {
		t.Fatal("a measurement started after one window, expected two")
	}
	runWindows(ambient, &now, maxWindowDuration, 0.05)
	if !ambient.isMeasuring() {
		t.Fatal("no measurement started after two windows with an excess")
	}
	runWindows(ambient, &now, 2*time.Second, 0)
	if ambient.isMeasuring() {
		t.Error("the measurement continues after 2 s without slow transfers, expected its end")
	}
}

// The detection of a loss slows the coordinators while the workers lease their first batches.
func TestSlowCustomersDoNotLowerARateThatIsNotUsedYet(t *testing.T) {
	fleet := newSimulatedFleet(1000)
	fleet.waitingWorkerCount = simulatedWorkerCount
	fleet.overloadedGatewayCount = simulatedGatewayCount / 2
	fleet.runFor(time.Second)
	fleet.waitingWorkerCount = 0
	fleet.overloadedGatewayCount = 0
	const initialRate = minInitialFraction * simulatedCustomerLoad
	if load, _ := fleet.runFor(500 * time.Millisecond); load < 0.8*initialRate {
		t.Errorf("the first load is %.0f, expected about the initial rate of %.0f", load, initialRate)
	}
}
