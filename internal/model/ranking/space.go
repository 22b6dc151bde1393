package ranking

import (
	"cmp"
	"math"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// scarceHealthMargin is the health above repair.threshold that repair restores while the free
	// space cannot replace all missing pieces.
	scarceHealthMargin = 8
	// backlogSpaceFraction of the usable space is planned. The rest allows for nodes that fill
	// early, and for outdated reports.
	backlogSpaceFraction = 0.7
	// minSpreadNodeCount is the least number of nodes over which stored bytes are spread.
	minSpreadNodeCount = ids.MinimumCommitPieces
)

// SpaceBudget sums the space that nodes report. A segment has at most one piece on a node, so
// no node counts for more than 1/minSpreadNodeCount of a sum. That also bounds the effect of a
// false report.
type SpaceBudget struct {
	// UsableBytes is the free space that repair can use.
	UsableBytes float64
	// ReservedBytes is the size of the repair reserve, whether or not it is free.
	ReservedBytes float64
	// MissingBytes is held by nodes that are not healthy and have not left permanently.
	MissingBytes float64
}

// MeasureSpace returns the budget of view.
func MeasureSpace(view fleet.View) SpaceBudget {
	return MeasureSpaceWithout(view, func(*fleet.Node) bool { return false })
}

// MeasureSpaceWithout returns the budget of view after the loss of the nodes for which isLost holds.
func MeasureSpaceWithout(view fleet.View, isLost func(*fleet.Node) bool) SpaceBudget {
	reserve := fleet.NewReserve(view.Settings)
	free := make([]float64, 0, view.Nodes.GetAliasLimit())
	reserved := make([]float64, 0, view.Nodes.GetAliasLimit())
	used := make([]float64, 0, view.Nodes.GetAliasLimit())
	var missing []float64
	for node := range view.Nodes.AllNodes() {
		if node.Facts.IsFinal() {
			continue
		}
		used = append(used, float64(node.Space.UsedBytes))
		if !node.Facts.IsHealthy() || isLost(node) {
			missing = append(missing, float64(node.Space.UsedBytes))
			continue
		}
		reserved = append(reserved, float64(reserve.GetReservedBytes(node.Space)))
		if !node.Facts.HasAny(fleet.Full | fleet.Outdated) {
			free = append(free, float64(reserve.GetRepairBytes(node.Space)))
		}
	}
	return SpaceBudget{
		UsableBytes:   sumUpToLimit(free, getNodeLimit(free)),
		ReservedBytes: sumUpToLimit(reserved, getNodeLimit(reserved)),
		MissingBytes:  sumUpToLimit(missing, getNodeLimit(used)),
	}
}

// CanReplaceMissing reports whether repair has room for all the pieces on unhealthy nodes.
func (budget SpaceBudget) CanReplaceMissing() bool { return budget.UsableBytes >= budget.MissingBytes }

func (budget SpaceBudget) getMaxRestoredHealth(threshold int) int {
	if budget.UsableBytes < budget.ReservedBytes || !budget.CanReplaceMissing() {
		return min(threshold+scarceHealthMargin, ids.TotalPieces)
	}
	return ids.TotalPieces
}

// Backlog sums the piece sizes of the injured segments that repair can rebuild, by health.
type Backlog [ids.TotalPieces + 1]float64

// AddSegment ignores a segment that is not part of the backlog.
func (backlog *Backlog) AddSegment(assessment *Assessment, pieceSize float64) {
	if assessment.Action == ActionRepair && assessment.Priority != PriorityBackground {
		backlog[assessment.Counts.Health] += pieceSize
	}
}

func (backlog *Backlog) countBytesToReach(restoredHealth int) (byteCount float64) {
	for health, pieceBytes := range backlog[:restoredHealth] {
		byteCount += float64(restoredHealth-health) * pieceBytes
	}
	return byteCount
}

// FitBacklog returns an assessor whose repairs leave room for all of shardCount shards with
// backlog to become safe. It restores at least repair.threshold.
func (assessor *Assessor) FitBacklog(backlog *Backlog, shardCount int) *Assessor {
	if assessor.space == (SpaceBudget{}) {
		return assessor // No node has reported its space.
	}
	availableBytes := backlogSpaceFraction * assessor.space.UsableBytes / float64(shardCount)
	restoredHealth := assessor.MaxRestoredHealth
	for restoredHealth > assessor.Threshold && backlog.countBytesToReach(restoredHealth) > availableBytes {
		restoredHealth = min(restoredHealth-1, assessor.Threshold+scarceHealthMargin)
	}
	return assessor.LimitRestoredHealth(restoredHealth)
}

// LimitRestoredHealth returns an assessor whose MaxRestoredHealth is at most limit, unless that is
// below its Threshold.
func (assessor *Assessor) LimitRestoredHealth(limit int) *Assessor {
	if limit < assessor.Threshold || limit >= assessor.MaxRestoredHealth {
		return assessor
	}
	limited := *assessor
	limited.MaxRestoredHealth = limit
	return &limited
}

// SumReports sums the byte counts that nodes report, within the per-node limit of SpaceBudget. If too
// few are positive for that limit, it returns their plain sum.
func SumReports(byteCounts []float64) float64 {
	positiveCounts := slices.DeleteFunc(slices.Clone(byteCounts), func(count float64) bool { return count <= 0 })
	return sumUpToLimit(positiveCounts, cmp.Or(getNodeLimit(positiveCounts), math.Inf(1)))
}

// getNodeLimit returns the largest limit that is at most 1/minSpreadNodeCount of
// sumUpToLimit(byteCounts, limit).
func getNodeLimit(byteCounts []float64) float64 {
	if len(byteCounts) < minSpreadNodeCount {
		return 0
	}
	remainder := sumUpToLimit(byteCounts, math.Inf(1))
	if limit := remainder / minSpreadNodeCount; slices.Max(byteCounts) <= limit {
		return limit
	}
	// Each of the largest nodes that exceeds the limit takes one of the shares.
	ascending := slices.Sorted(slices.Values(byteCounts))
	shareCount := minSpreadNodeCount
	for _, byteCount := range slices.Backward(ascending) {
		if shareCount == 1 || byteCount <= remainder/float64(shareCount) {
			break
		}
		remainder -= byteCount
		shareCount--
	}
	return max(remainder/float64(shareCount), 0)
}

func sumUpToLimit(byteCounts []float64, limit float64) (sum float64) {
	for _, byteCount := range byteCounts {
		sum += min(byteCount, limit)
	}
	return sum
}
