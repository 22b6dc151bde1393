package fleetbench

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	// A worker has finished a stage with finishedFraction of its segments. The rest includes the repairs for faulty nodes.
	finishedFraction = 0.99
	lastStage        = "committed"
	bottleneckPrefix = `nimbara_worker_bottleneck{resource="`
)

var repairStages = []string{"leased", "read", "rebuilt", "written", lastStage}

// timeBreakdown shows where the time of a repair goes. Its times are in seconds after the detection.
type timeBreakdown struct {
	// Phases has the lost nodes for "offline", and otherwise the workers.
	Phases map[string]distribution `json:"phases"`
	// Usage has the rates of each role's counters, with a distribution over its machines. Its keys are a role with "calm",
	// or with "repair", which lasts from the detection until 90% of the workers have finished. The lost region is omitted.
	Usage map[string]map[string]distribution `json:"usage"`
	// Bottlenecks divides the workers' time of that interval by what they reported as their limit.
	Bottlenecks map[string]float64 `json:"worker_bottlenecks"`
	// Workers is ordered by FinishedSeconds.
	Workers []workerFigures `json:"workers"`
}

type distribution struct {
	Half float64 `json:"p50"`
	Most float64 `json:"p90"`
	Last float64 `json:"max"`
}

type workerFigures struct {
	Name            string  `json:"name"`
	FinishedSeconds float64 `json:"finished_seconds"`
	SegmentCount    float64 `json:"segments"`
	StolenCores     float64 `json:"stolen_cores"`
	IdleCores       float64 `json:"idle_cores"`
}

func newDistribution(values []float64) distribution {
	sorted := slices.Sorted(slices.Values(values))
	getQuantile := func(quantile float64) float64 { return sorted[int(math.Ceil(quantile*float64(len(sorted))))-1] }
	return distribution{getQuantile(0.5), getQuantile(0.9), getQuantile(1)}
}

func newDistributions(valuesByName map[string][]float64) map[string]distribution {
	distributions := map[string]distribution{}
	for name, values := range valuesByName {
		distributions[name] = newDistribution(values)
	}
	return distributions
}

func buildTimeBreakdown(directory string, plan *plan, record observerRecord) (breakdown timeBreakdown, err error) {
	hosts := plan.selectHosts(func(host host) bool {
		return host.role != roleObserver && host.region != plan.LostRegion && host.name != record.KilledLeader
	})
	usage := map[string]usageSeries{}
	for _, host := range hosts {
		if usage[host.name], err = loadUsage(getResultPath(directory, host, fileUsage)); err != nil {
			return breakdown, err
		}
	}
	detectedAt := record.Observation.DetectedAt
	getTime := func(seconds float64) time.Time { return detectedAt.Add(time.Duration(seconds * float64(time.Second))) }

	phaseTimes := map[string][]float64{}
	for _, offlineAt := range record.OfflineTimes {
		phaseTimes["offline"] = append(phaseTimes["offline"], offlineAt.Sub(detectedAt).Seconds())
	}
	for _, worker := range plan.listHosts(devcluster.RoleWorker) {
		series := usage[worker.name].selectInterval(record.LostAt, getTime(record.Observation.SecondsToFinished))
		for _, stage := range repairStages {
			firstAt, finishedAt, segmentCount := series.measureStage(stage)
			phaseTimes["first_"+stage] = append(phaseTimes["first_"+stage], firstAt.Sub(detectedAt).Seconds())
			phaseTimes[stage] = append(phaseTimes[stage], finishedAt.Sub(detectedAt).Seconds())
			if stage == lastStage {
				rates := series.selectInterval(detectedAt, finishedAt).getRates()
				breakdown.Workers = append(breakdown.Workers, workerFigures{
					worker.name, finishedAt.Sub(detectedAt).Seconds(), segmentCount, rates["cores/stolen"], rates["cores/idle"],
				})
			}
		}
	}
	slices.SortFunc(breakdown.Workers, func(left, right workerFigures) int { return cmp.Compare(left.FinishedSeconds, right.FinishedSeconds) })
	breakdown.Phases = newDistributions(phaseTimes)

	rates := map[string]map[string][]float64{}
	addRates := func(key string, series usageSeries) {
		if rates[key] == nil {
			rates[key] = map[string][]float64{}
		}
		for name, rate := range series.getRates() {
			rates[key][name] = append(rates[key][name], rate)
		}
	}
	breakdown.Bottlenecks = map[string]float64{}
	for _, host := range hosts {
		repairSeries := usage[host.name].selectInterval(detectedAt, getTime(breakdown.Phases[lastStage].Most))
		addRates(string(host.role)+"_calm", usage[host.name].selectInterval(record.LostAt.Add(-plan.getCalmDuration()), record.LostAt))
		addRates(string(host.role)+"_repair", repairSeries)
		for _, sample := range repairSeries {
			for series, value := range sample.Metrics {
				if resource, found := strings.CutPrefix(series, bottleneckPrefix); found {
					breakdown.Bottlenecks[strings.TrimSuffix(resource, `"}`)] += value / float64(len(repairSeries)*len(plan.Workers))
				}
			}
		}
	}
	breakdown.Usage = map[string]map[string]distribution{}
	for key, valuesByName := range rates {
		breakdown.Usage[key] = newDistributions(valuesByName)
	}
	return breakdown, nil
}

// measureStage returns the times of the first samples with one segment and with finishedFraction of segmentCount.
func (series usageSeries) measureStage(stage string) (firstAt, finishedAt time.Time, segmentCount float64) {
	name := `nimbara_worker_segments_total{stage="` + stage + `"}`
	getCount := func(sample usageSample) float64 { return sample.Metrics[name] - series[0].Metrics[name] }
	for _, sample := range series {
		segmentCount = max(segmentCount, getCount(sample))
	}
	findTime := func(count float64) time.Time {
		return series[slices.IndexFunc(series, func(sample usageSample) bool { return getCount(sample) >= count })].Time
	}
	return findTime(min(1, segmentCount)), findTime(finishedFraction * segmentCount), segmentCount
}
