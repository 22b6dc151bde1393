package simulate

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/lab/simulate/detection"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
)

// The service score of honest nodes is simulated report by report, so the run is smaller
// than the fleet: one node in honestServiceDivisor, for at most honestServiceDuration.
const (
	honestServiceDivisor  = 100
	minHonestServiceNodes = 20
	honestServiceDuration = population.Month
)

// serviceTargets is the p99 time until a node is unserving, by whether it failed a real read.
var serviceTargets = map[bool]time.Duration{true: 15 * time.Minute, false: 12 * time.Hour}

// ServiceRow is one cheater of the service table.
type ServiceRow struct {
	detection.ServiceCheater
	SecondsToUnserving detection.Quantiles `json:"seconds_to_unserving"`
	TargetSeconds      float64             `json:"target_seconds"`
	MeetsTarget        bool                `json:"meets_target"`
}

func (result *Result) startServiceTasks(model *detection.Model, options Options, startTask func(func(*rand.Rand))) {
	startTask(func(random *rand.Rand) {
		nodeCount := max(minHonestServiceNodes, options.NodeCount/honestServiceDivisor)
		duration := min(options.getDuration(), honestServiceDuration)
		result.HonestService = model.SimulateHonestService(nodeCount, duration, random)
	})
	for _, behavior := range faultynode.SelectiveBehaviors {
		for _, hasFailedRead := range []bool{true, false} {
			row := &ServiceRow{
				ServiceCheater: detection.ServiceCheater{Behavior: behavior, HasFailedRead: hasFailedRead},
				TargetSeconds:  serviceTargets[hasFailedRead].Seconds(),
			}
			result.Service = append(result.Service, row)
			startTask(func(random *rand.Rand) {
				row.SecondsToUnserving = model.MeasureServiceDetection(row.ServiceCheater, options.TrialCount, random)
				row.MeetsTarget = row.SecondsToUnserving.P99 <= row.TargetSeconds
			})
		}
	}
}

func (result *Result) writeServiceTable(output io.Writer) {
	fmt.Fprintf(output, "\np99 of %d trials, from when a node that passes its audits leaves reads unserved:\n",
		result.TrialCount)
	fmt.Fprintln(output, "BEHAVIOR\tFAILED A REAL READ\tUNSERVING\tTARGET\tMET")
	for _, row := range result.Service {
		fmt.Fprintf(
			output,
			"%s\t%t\t%s\t%s\t%t\n",
			row.Behavior,
			row.HasFailedRead,
			formatTrialSeconds(row.SecondsToUnserving.P99, detection.TrialLimit),
			formatSeconds(row.TargetSeconds),
			row.MeetsTarget,
		)
	}
	honest := result.HonestService
	fmt.Fprintf(output, "\nHonest nodes on slow links: %.0f node-years, %d outages, %d overloads, unserving %d times\n",
		honest.NodeYears, honest.Outages, honest.Overloads, honest.UnservingCount)
}
