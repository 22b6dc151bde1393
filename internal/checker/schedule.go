package checker

import (
	"time"

	"github.com/nimbara/nimbara/internal/fleet"
	"github.com/nimbara/nimbara/internal/repair/ranking"
	"github.com/nimbara/nimbara/internal/settings"
)

const (
	// minScanPeriod applies to shards so small that the CPU budget allows more scans.
	minScanPeriod = time.Second
	// A change to one in largeChangeDivisor nodes is large. It costs the average
	// segment 0.8 pieces, of the 23 between the threshold and the loss of data.
	largeChangeDivisor = 100
)

// getScanPeriod returns the period at which scans of scanDuration use one shard's part
// of checker.cpu_budget.
func getScanPeriod(scanDuration time.Duration, shardCount int, values settings.Values) time.Duration {
	coresPerShard := settings.CheckerCPUBudget.Get(values) / float64(shardCount)
	return max(minScanPeriod, time.Duration(float64(scanDuration)/coresPerShard))
}

// isLargeChange reports whether the ranking that a scan derived from before is so
// outdated under after that the next scan must not wait for its period.
func isLargeChange(before, after fleet.View) bool {
	for _, threshold := range []settings.Setting[int]{settings.RepairThreshold, settings.RepairUrgentThreshold} {
		if threshold.Get(before.Settings) != threshold.Get(after.Settings) {
			return true
		}
	}
	nodeCount, changedCount := 0, 0
	for node := range before.Nodes.AllNodes() {
		if node.Facts.IsFinal() {
			continue
		}
		nodeCount++
		previous := ranking.TallySlot(node.Facts, false).Unpack()
		next := ranking.TallySlot(after.Nodes.GetFacts(node.Alias), false).Unpack()
		if previous.Health != next.Health || previous.WithinGrace != next.WithinGrace || previous.Retrievable != next.Retrievable {
			changedCount++
		}
	}
	return changedCount > 0 && changedCount*largeChangeDivisor >= nodeCount
}
