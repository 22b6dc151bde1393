package schedule

import (
	"maps"
	"math"
	"time"

	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// A repair starts at a fraction of the customers' load: initialFractionPerHeadroom of their latency's headroom, within
	// these bounds. It also starts at minInitialRate at least.
	initialFractionPerHeadroom                = 1.0 / 3
	minInitialFraction                        = 1.0 / 4
	maxInitialFraction                        = 1.0
	minInitialRate             nodeload.Cores = 1
	// The rate never falls below minCustomerFraction of the customers' load, nor below minWorkerRate for each active worker.
	// A load below minFleetRate is under 1% of a core for each of a segment's nodes, so it explains no latency.
	minFleetRate        nodeload.Cores = 0.25
	minCustomerFraction                = 1.0 / 14
	minWorkerRate       nodeload.Cores = 0.02
	// The customers' latency is a baseline while all repair stays within baselineFactor times the lowest rate.
	baselineFactor = 1.2

	// The rate is steady when targetSlowFraction of the customers' transfers are slow, beyond the ambient fraction. A report
	// counts with at most maxSlowFraction, which bounds the effect of one overloaded gateway.
	targetSlowFraction = 0.01
	maxSlowFraction    = 0.1
	// The fractions are of at least minSampleCount transfers, so a few requests a second cannot lower the rate.
	minSampleCount = 25
	// The following are changes of the rate's logarithm in one nodeload.ReportInterval. linearGain applies without slow
	// transfers, and is lowered by the same amount for each targetSlowFraction of them.
	linearGain = 0.02
	// proportionalGain lowers the rate likewise, but only for one interval. That drains a queue without lowering the rate
	// that follows.
	proportionalGain = 0.1
	// fastGain doubles the rate in 0.6 s. Each consecutive interval with few delayed transfers adds gainIncrement toward it.
	fastGain      = 0.3
	gainIncrement = 0.002
	// Delayed transfers show queues before the slow ones are reported. Growth beyond linearGain falls to 0 at
	// maxDelayedFraction.
	maxDelayedFraction = 0.04
	// A load of refutationFactor times overloadRate, with less than 1-minRefutationHeadroom of maxDelayedFraction, shows
	// that the last decrease had another cause than the nodes' capacity. Fast growth then resumes.
	refutationFactor      = 1.1
	minRefutationHeadroom = 0.5
	// The rate exceeds its used part by at most maxUnusedFraction, because nothing has shown that the nodes can carry more.
	// Delayed transfers lower that to minUnusedFraction. The used part is the highest recent load, and decays by
	// usedRateDecay in each interval.
	maxUnusedFraction = 0.8
	minUnusedFraction = 0.25
	usedRateDecay     = 0.9
	// A rate within maxUnusedInitialFactor of the initial one is kept until it is used.
	maxUnusedInitialFactor = 1.25
	// A worker is limited by its share if it uses limitedFraction of it.
	limitedFraction = 0.75

	// customerLoadSpan is the time constant of the customers' mean load. Without a report for as long, there are none.
	customerLoadSpan = 2 * time.Second
	// loadReportLifetime covers a few lost reports of a worker.
	loadReportLifetime = 2 * time.Second
	// adoptionDelay is the time in which a new leader collects the workers' rates, and changes none.
	adoptionDelay = time.Second
)

// RateController sets the fleet's background rate: the load that repairs and moves may put on the nodes, unless they
// are urgent. The rate rises while the customers' latency holds, and falls when it rises. journal/background-rate.md has
// the design. It has no clock and is not safe for concurrent use.
type RateController struct {
	createdAt, updatedAt time.Time
	workers              map[ranking.WorkerID]workerLoad
	customers            customerSums
	customerReportedAt   time.Time
	// These are means over customerLoadSpan. initialLoad is the fraction of customerLoad at which a repair starts.
	customerLoad, initialLoad nodeload.Cores
	workerSums

	// rate is 0 while there are no customers or no active workers.
	rate nodeload.Cores
	// The rate grows by fastGain up to fastGrowthLimit. peakRate is its value after the last interval without a decrease.
	fastGrowthLimit, peakRate nodeload.Cores
	// overloadRate is the peakRate before the last decrease.
	overloadRate nodeload.Cores
	ambient      ambientLatency
	// observed is of the last interval, and excess is its part that neither ambient nor the noise of that explains.
	observed, excess latencyFractions
	usedRate         nodeload.Cores
	// fastIntervalCount counts the increases since the last interval with maxDelayedFraction.
	fastIntervalCount int
}

type workerLoad struct {
	*repairpb.RepairLoadReport
	reportedAt time.Time
}

// workerSums describes the workers at the last update.
type workerSums struct {
	// repairLoad includes urgentLoad.
	repairLoad, urgentLoad nodeload.Cores
	// limitedWorkerCount of the active workers are limited by their shares, and the others have unlimitedLoad.
	activeWorkerCount, limitedWorkerCount int
	unlimitedLoad                         nodeload.Cores
}

// customerSums are the gateways' reports since the last update.
type customerSums struct {
	nodeSeconds, initialSeconds float64
	latencyCounts
}

// NewRateController returns the controller of a leader that takes over at now.
func NewRateController(now time.Time) *RateController {
	return &RateController{createdAt: now, updatedAt: now, workers: map[ranking.WorkerID]workerLoad{}}
}

// AddCustomerReport takes the report of a gateway.
func (controller *RateController) AddCustomerReport(
	report *repairpb.CustomerLoadReport, now time.Time,
) *repairpb.CustomerLoadResponse {
	sums := &controller.customers
	sums.nodeSeconds += report.NodeSeconds
	initialFraction := min(max(initialFractionPerHeadroom*report.LatencyHeadroom, minInitialFraction), maxInitialFraction)
	sums.initialSeconds += initialFraction * report.NodeSeconds
	sums.sampleCount += float64(report.SampleCount)
	sums.delayedCount += float64(report.DelayedCount)
	sums.slowCount += min(float64(report.SlowCount), maxSlowFraction*float64(report.SampleCount))
	controller.customerReportedAt = now
	controller.updateIfDue(now)
	return &repairpb.CustomerLoadResponse{IsBaseline: controller.isLoadLow(now) && !controller.ambient.isDraining()}
}

func (controller *RateController) isLoadLow(now time.Time) bool {
	return controller.isAdopted(now) && controller.repairLoad <= baselineFactor*controller.getMinRate()
}

// AddWorkerReport returns the worker's share of the rate. The limited workers also divide what the others leave unused.
func (controller *RateController) AddWorkerReport(report *repairpb.RepairLoadReport, now time.Time) *repairpb.RepairLoadResponse {
	controller.workers[ranking.WorkerID(report.WorkerId)] = workerLoad{RepairLoadReport: report, reportedAt: now}
	controller.updateIfDue(now)
	var share nodeload.Cores
	switch {
	case !controller.isAdopted(now):
		share = nodeload.Cores(report.Rate)
	case !controller.hasCustomers(now):
	case controller.rate == 0:
		share = controller.getInitialRate() / nodeload.Cores(len(controller.workers))
	case report.IsActive:
		share = controller.GetRate() / nodeload.Cores(controller.activeWorkerCount)
		if isLimited(report) && controller.limitedWorkerCount > 0 {
			share = max(share, (controller.GetRate()-controller.unlimitedLoad)/nodeload.Cores(controller.limitedWorkerCount))
		}
	default:
		// All idle workers may start before their next reports.
		share = controller.GetRate() / nodeload.Cores(len(controller.workers))
	}
	return &repairpb.RepairLoadResponse{Rate: float64(share)}
}

func isLimited(report *repairpb.RepairLoadReport) bool {
	return report.BackgroundLoad > 0 && report.BackgroundLoad >= limitedFraction*report.Rate
}

// GetRate returns 0 unless a rate applies to running work.
func (controller *RateController) GetRate() nodeload.Cores {
	if controller.rate == 0 {
		return 0
	}
	if controller.ambient.isMeasuring() {
		return controller.getMinRate()
	}
	dampingFactor := nodeload.Cores(math.Exp(-proportionalGain * controller.excess.slow / targetSlowFraction))
	return max(dampingFactor*controller.rate, controller.getMinRate())
}

// GetStatus returns the state after the last interval.
func (controller *RateController) GetStatus() *repairpb.RateStatus {
	return &repairpb.RateStatus{
		Rate:            float64(controller.GetRate()),
		RepairLoad:      float64(controller.repairLoad),
		UrgentLoad:      float64(controller.urgentLoad),
		CustomerLoad:    float64(controller.customerLoad),
		SlowFraction:    controller.observed.slow,
		DelayedFraction: controller.observed.delayed,
	}
}

func (controller *RateController) isAdopted(now time.Time) bool {
	return now.Sub(controller.createdAt) >= adoptionDelay
}

func (controller *RateController) hasCustomers(now time.Time) bool {
	return now.Sub(controller.customerReportedAt) <= customerLoadSpan
}

func (controller *RateController) getInitialRate() nodeload.Cores {
	return max(controller.initialLoad, minInitialRate, controller.getMinRate())
}

func (controller *RateController) getMinRate() nodeload.Cores {
	return max(minCustomerFraction*controller.customerLoad, minFleetRate, minWorkerRate*nodeload.Cores(controller.activeWorkerCount))
}

func (controller *RateController) updateIfDue(now time.Time) {
	interval := now.Sub(controller.updatedAt)
	if interval < nodeload.ReportInterval {
		return
	}
	customers := controller.customers
	controller.customers = customerSums{}
	controller.updatedAt = now
	weight := nodeload.Cores(interval.Seconds() / max(min(now.Sub(controller.createdAt), customerLoadSpan), interval).Seconds())
	controller.customerLoad += weight * (nodeload.Cores(customers.nodeSeconds/interval.Seconds()) - controller.customerLoad)
	controller.initialLoad += weight * (nodeload.Cores(customers.initialSeconds/interval.Seconds()) - controller.initialLoad)

	grantedRate := controller.sumWorkers(now)
	controller.updateLatency(customers.latencyCounts, now)
	if !controller.ambient.isMeasuring() {
		usedRate := min(controller.repairLoad-controller.urgentLoad, controller.rate)
		controller.usedRate = max(usedRate, usedRateDecay*controller.usedRate)
	}

	switch {
	case !controller.isAdopted(now):
	case controller.activeWorkerCount == 0 || !controller.hasCustomers(now):
		controller.rate = 0
		controller.fastGrowthLimit = nodeload.Cores(math.Inf(1))
		controller.ambient.recordIdleRepair()
	case controller.rate == 0:
		controller.rate = max(grantedRate, controller.getMinRate())
		controller.peakRate = controller.rate
	case controller.ambient.isMeasuring():
	case controller.isRateUnused():
	default:
		controller.adjustRate()
		// A lower rate would not remove the load of urgent repair, and shows nothing about an excess that has ended.
		if controller.excess.slow > 0 && controller.urgentLoad <= (baselineFactor-1)*controller.getMinRate() {
			controller.ambient.startMeasurementIfDue(now)
		}
	}
}

// isRateUnused holds while workers prepare their first calls. The customers' latency then shows nothing about the rate.
func (controller *RateController) isRateUnused() bool {
	return controller.limitedWorkerCount == 0 && controller.usedRate < controller.getMinRate() &&
		controller.rate <= controller.getInitialRate()*maxUnusedInitialFactor
}

func (controller *RateController) updateLatency(counts latencyCounts, now time.Time) {
	counts.weight = max(counts.sampleCount, minSampleCount)
	hasOtherCause := controller.ambient.addInterval(counts, controller.isLoadLow(now), now)
	if hasOtherCause {
		controller.fastGrowthLimit = nodeload.Cores(math.Inf(1))
	}
	observed, ambient := counts.getFractions(), controller.ambient.fractions
	controller.observed = observed
	controller.excess = latencyFractions{
		delayed: max(0, observed.delayed-ambient.delayed-counts.getNoise(ambient.delayed)),
		slow:    max(0, observed.slow-ambient.slow-counts.getNoise(ambient.slow)),
	}
}

// sumWorkers updates the fields that describe the workers, and returns the load that they may cause now.
func (controller *RateController) sumWorkers(now time.Time) (grantedRate nodeload.Cores) {
	maps.DeleteFunc(controller.workers, func(_ ranking.WorkerID, worker workerLoad) bool {
		return now.Sub(worker.reportedAt) > loadReportLifetime
	})
	controller.workerSums = workerSums{}
	for _, worker := range controller.workers {
		controller.repairLoad += nodeload.Cores(worker.BackgroundLoad + worker.UrgentLoad)
		controller.urgentLoad += nodeload.Cores(worker.UrgentLoad)
		grantedRate += nodeload.Cores(max(worker.Rate, worker.BackgroundLoad))
		if !worker.IsActive {
			continue
		}
		controller.activeWorkerCount++
		if isLimited(worker.RepairLoadReport) {
			controller.limitedWorkerCount++
		} else {
			controller.unlimitedLoad += nodeload.Cores(worker.BackgroundLoad)
		}
	}
	return grantedRate
}

func (controller *RateController) adjustRate() {
	// The noise of this difference cancels over the intervals.
	gain := linearGain * (1 - (controller.observed.slow-controller.ambient.fractions.slow)/targetSlowFraction)
	isOverloaded := controller.excess.slow > targetSlowFraction
	headroom := max(0, 1-controller.excess.delayed/maxDelayedFraction)
	maxRate := controller.usedRate * nodeload.Cores(1+max(headroom*maxUnusedFraction, minUnusedFraction))
	var addedGain float64
	switch {
	case isOverloaded || headroom == 0:
		controller.fastIntervalCount = 0
	case controller.rate < controller.fastGrowthLimit:
		addedGain = math.Log(float64(controller.fastGrowthLimit / controller.rate))
	case controller.rate < maxRate:
		controller.fastIntervalCount++
		addedGain = gainIncrement * float64(controller.fastIntervalCount)
	}
	gain += min(addedGain, headroom*fastGain)
	factor := nodeload.Cores(math.Exp(gain))
	if isOverloaded {
		controller.rate = factor * min(controller.rate, maxRate)
	} else {
		// An unused rate returns to its initial value, because all workers may find work at once.
		controller.rate = min(factor*controller.rate, max(maxRate, min(controller.rate, controller.getInitialRate())))
	}
	switch minRate := controller.getMinRate(); {
	case controller.rate <= minRate:
		// The latency has had another cause, so nothing is known of the nodes' capacity.
		controller.rate = minRate
		controller.fastGrowthLimit = nodeload.Cores(math.Inf(1))
	case isOverloaded:
		controller.overloadRate = controller.peakRate
		// The reports are late, so the peak was above the capacity, and the rate falls below it while the queues drain.
		controller.fastGrowthLimit = nodeload.Cores(math.Sqrt(float64(controller.peakRate * controller.rate)))
	default:
		controller.peakRate = controller.rate
		if headroom > minRefutationHeadroom && controller.usedRate > refutationFactor*controller.overloadRate {
			controller.fastGrowthLimit = nodeload.Cores(math.Inf(1))
		}
	}
}
