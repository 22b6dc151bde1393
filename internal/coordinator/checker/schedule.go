package checker

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// minScanPeriod applies to shards so small that the CPU budget allows more scans.
	minScanPeriod = time.Second
	// Up to a period of freshScanPeriod, periodic scans use one part in frequentScanDivisor of their budget.
	// No repair waits for them, and audits renew their samples no more often.
	freshScanPeriod     = time.Minute
	frequentScanDivisor = 5
	// A change to one in largeChangeDivisor nodes is large. It costs the average
	// segment 0.8 pieces, of the 23 between the threshold and the loss of data.
	largeChangeDivisor = 100
)

// getScanPeriod returns the period at which scans of scanDuration use at most one shard's part
// of checker.cpu_budget.
func getScanPeriod(scanDuration time.Duration, shardCount int, values settings.Values) time.Duration {
	coresPerShard := settings.CheckerCPUBudget.Get(values) / float64(shardCount)
	shortestPeriod := time.Duration(float64(scanDuration) / coresPerShard)
	return max(minScanPeriod, shortestPeriod, min(frequentScanDivisor*shortestPeriod, freshScanPeriod))
}

// fleetChange grades how outdated the ranking of a scan is under a later fleet view.
type fleetChange uint8

const (
	noChange fleetChange = iota
	smallChange
	// After a largeChange, the next scan must not wait for its period.
	largeChange
)

// getSettlingDuration returns the time after the start of a large change in which even
// a small one causes a scan. The nodes of one outage are found offline over a heartbeat
// interval, so the last of them would otherwise wait for the periodic scan.
func getSettlingDuration(values settings.Values) time.Duration {
	return settings.NodeOfflineTimeout.Get(values) / 2
}

func compareFleets(before, after *fleetState) fleetChange {
	if !hasSamePolicy(before.assessor, after.assessor) {
		return largeChange
	}
	changedCount := 0
	for nodeBefore, nodeAfter := range before.assessor.GetView().Nodes.AllDifferences(after.assessor.GetView().Nodes) {
		if nodeBefore != nil && affectsRanking(nodeBefore, nodeAfter) {
			changedCount++
		}
	}
	switch {
	case changedCount == 0:
		return noChange
	case changedCount*largeChangeDivisor < before.nodeCount:
		return smallChange
	default:
		return largeChange
	}
}
