package detection

import (
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// One in slowestDivisor nodes has the slowest link.
	slowestDivisor = 20
	// During an overload, overloadReaderCount readers share the node's link, and half of
	// their requests are declined as busy.
	overloadReaderCount  = 30
	meanOverloadGap      = population.Day
	meanOverloadDuration = time.Hour
	// calmReadsPerDay is what repair reads from a node. Gateways read as much.
	calmReadsPerDay = 300
)

// HonestServiceResult sums the service scores of honest nodes.
type HonestServiceResult struct {
	NodeYears float64 `json:"node_years"`
	Outages   int     `json:"outages"`
	Overloads int     `json:"overloads"`
	// UnservingCount counts the times that a node became unserving.
	UnservingCount int `json:"unserving"`
}

type timeSpan struct{ start, end clustertime.Time }

func (span timeSpan) containsTime(now clustertime.Time) bool {
	return now >= span.start && now < span.end
}

// slowNode is an honest node behind a slow link.
type slowNode struct {
	bytesPerSecond   float64
	outage, overload timeSpan
}

func (node *slowNode) deliverRead(now clustertime.Time) delivery {
	switch {
	case node.outage.containsTime(now):
		return delivery{}
	case node.overload.containsTime(now):
		return delivery{bytesPerSecond: node.bytesPerSecond / overloadReaderCount}
	default:
		return delivery{bytesPerSecond: node.bytesPerSecond}
	}
}

func (node *slowNode) drawEvents(random *rand.Rand, now clustertime.Time, result *HonestServiceResult) {
	if now >= node.outage.end {
		delay, duration := population.DrawOutage(random)
		node.outage = timeSpan{now.Add(delay), now.Add(delay + duration)}
		result.Outages++
	}
	if now >= node.overload.end {
		start := now.Add(population.DrawExponential(random, meanOverloadGap))
		node.overload = timeSpan{start, start.Add(population.DrawExponential(random, meanOverloadDuration))}
		result.Overloads++
	}
}

// SimulateHonestService scores nodeCount honest nodes on slow links, which have outages and
// are overloaded by their readers.
func (model *Model) SimulateHonestService(
	nodeCount int, duration time.Duration, random *rand.Rand,
) HonestServiceResult {
	result := HonestServiceResult{NodeYears: float64(nodeCount) * float64(duration) / float64(population.Year)}
	offlineTimeout := settings.NodeOfflineTimeout.Get(model.values)
	scores := newServiceFleet(random, model.values, nodeCount)
	nodes := make([]slowNode, nodeCount)
	for index := range nodes {
		nodes[index].bytesPerSecond = slowBytesPerSecond
		if index%slowestDivisor == 0 {
			nodes[index].bytesPerSecond = slowestBytesPerSecond
		}
	}
	scores.deliver = func(alias ids.NodeAlias, _ servicescore.Reporter, _ uint64) delivery {
		return nodes[alias-1].deliverRead(scores.now)
	}
	var dueReadCount float64
	for scores.now.Sub(0) < duration {
		scores.runStep()
		reporter := scores.reporters[random.IntN(len(scores.reporters))].Reporter
		for index := range nodes {
			node := &nodes[index]
			alias := ids.NodeAlias(index + 1)
			node.drawEvents(random, scores.now, &result)
			scores.setFact(alias, fleet.Offline, scores.now.Sub(node.outage.start) >= offlineTimeout)
			if node.overload.containsTime(scores.now) && !node.outage.containsTime(scores.now) {
				scores.reportOverload(alias, reporter, node.bytesPerSecond)
			}
		}
		dueReadCount += 2 * calmReadsPerDay * float64(nodeCount) * float64(scores.getStep()) / float64(population.Day)
		for ; dueReadCount >= 1; dueReadCount-- {
			scores.readPiece(scores.drawAlias(), reporter, uint64(population.GetMeanPieceBytes()))
		}
	}
	result.UnservingCount = scores.unservingCount
	return result
}

// reportOverload records one step of a node whose link is full.
func (model *serviceFleet) reportOverload(alias ids.NodeAlias, reporter servicescore.Reporter, bytesPerSecond float64) {
	node := model.members.Nodes.GetNode(alias)
	byteCount := uint64(bytesPerSecond * model.getStep().Seconds())
	reads := servicescore.Reads{ServedCount: 1, UnservedCount: 1, ServedBytes: byteCount, UnservedBytes: byteCount}
	model.tracker.RecordLoad(model.policy, reporter.Role, node, byteCount, model.now)
	model.tracker.RecordReads(model.policy, reporter, node, reads, model.now)
}
