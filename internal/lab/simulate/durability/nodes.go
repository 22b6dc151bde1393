package durability

import (
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const never = 200 * population.Year

// unlimitedCapacity is the capacity of an ideal node, in pieces.
const unlimitedCapacity = 1 << 28

// RegionShares has the fraction of the nodes in each region, largest first.
type RegionShares []float64

// The layouts of seven regions.
var (
	EvenRegions    = RegionShares{0.15, 0.85 / 6, 0.85 / 6, 0.85 / 6, 0.85 / 6, 0.85 / 6, 0.85 / 6}
	UnequalRegions = RegionShares{0.30, 0.20, 0.15, 0.12, 0.10, 0.08, 0.05}
)

// CountLargestRegion returns the initial size of region 0.
func (shares RegionShares) CountLargestRegion(nodeCount int) int {
	return int(shares[0] * float64(nodeCount))
}

// GetRegion returns the region of an initial node. A region has consecutive indexes.
func (shares RegionShares) GetRegion(index, nodeCount int) fleet.RegionID {
	var cumulativeShare float64
	for region, share := range shares {
		cumulativeShare += share
		if index < int(cumulativeShare*float64(nodeCount)) {
			return fleet.RegionID(region)
		}
	}
	return fleet.RegionID(len(shares) - 1)
}

// outage is the interval [start, end).
type outage struct{ start, end time.Duration }

// modelNode is the true state of a node, from which its facts are derived.
type modelNode struct {
	row fleet.Node
	// capacity and pieceCount count pieces of sampled segments.
	capacity, pieceCount      int
	ownOutage, regionalOutage outage
	// At departsAt the node vanishes, and at cheatsAt it silently drops every piece.
	vettedAt, departsAt, cheatsAt, exitsAt time.Duration
	// isReplaced is set once the node needs no successor.
	isReplaced bool
}

func (node *modelNode) hasData(now time.Duration) bool {
	return now < min(node.departsAt, node.cheatsAt)
}

// getOfflineSince returns a time after now if the node is online.
func (node *modelNode) getOfflineSince(now time.Duration) time.Duration {
	offlineSince := node.departsAt
	for _, interval := range [...]outage{node.ownOutage, node.regionalOutage} {
		if now < interval.end {
			offlineSince = min(offlineSince, interval.start)
		}
	}
	return offlineSince
}

// modelFleet produces the fleet views that the production policies read.
type modelFleet struct {
	options *Options
	// random is separate from that of repair, so that runs with one seed and different
	// repair policies see the same failures.
	random *rand.Rand
	// nodes is indexed by alias. Element 0 represents an empty slot.
	nodes []modelNode
	view  fleet.View
	// The durations of the settings in view.
	offlineGrace, backgroundGrace, slotRetention, disqualificationDelay time.Duration
	turnover                                                            Turnover
}

// Turnover counts the nodes that left, other than with a region.
type Turnover struct {
	DepartedNodes int `json:"departed_nodes"`
	Cheaters      int `json:"cheaters"`
	ExitRequests  int `json:"exit_requests"`
	ExitedNodes   int `json:"exited_nodes"`
}

func newModelFleet(options *Options) *modelFleet {
	model := &modelFleet{
		options:               options,
		random:                rand.New(rand.NewPCG(options.Seed, 1)),
		nodes:                 []modelNode{{isReplaced: true}},
		view:                  fleet.View{Nodes: &fleet.Table{}, Settings: options.Settings},
		offlineGrace:          settings.RepairOfflineGrace.Get(options.Settings),
		backgroundGrace:       settings.RepairBackgroundGrace.Get(options.Settings),
		slotRetention:         settings.RepairSlotRetention.Get(options.Settings),
		disqualificationDelay: settings.NodeOfflineDisqualifyAfter.Get(options.Settings),
	}
	for index := range options.NodeCount {
		model.addNode(options.Regions.GetRegion(index, options.NodeCount), 0).vettedAt = 0
	}
	model.updateView(0)
	return model
}

func (model *modelFleet) drawEventTime(now time.Duration, monthlyFraction float64) time.Duration {
	if monthlyFraction == 0 {
		return never
	}
	mean := time.Duration(min(float64(population.Month)/monthlyFraction, float64(never)))
	return now + population.DrawExponential(model.random, mean)
}

func (model *modelFleet) addNode(region fleet.RegionID, now time.Duration) *modelNode {
	options := model.options
	alias := len(model.nodes)
	node := modelNode{
		row:       fleet.Node{Alias: ids.NodeAlias(alias), Region: region, Subnet: fleet.SubnetID(alias)},
		capacity:  unlimitedCapacity,
		ownOutage: outage{never, never},
		vettedAt:  now + settings.ReputationVettingPeriod.Get(options.Settings),
		departsAt: model.drawEventTime(now, options.MonthlyChurn),
		cheatsAt:  model.drawEventTime(now, options.MonthlyCheaters),
		exitsAt:   model.drawEventTime(now, options.MonthlyExits),
	}
	if !options.HasIdealNodes {
		totalCapacity := options.CapacityPerSegment * float64(options.SampleCount)
		node.capacity = 1 + int(population.DrawNodeSize(model.random, totalCapacity/float64(options.NodeCount)))
		node.ownOutage.end = now
	}
	model.nodes = append(model.nodes, node)
	return &model.nodes[alias]
}

// loseRegions takes the largest regions offline, and returns the number of their nodes. Nothing
// replaces the nodes of a destroyed region.
func (model *modelFleet) loseRegions(now time.Duration) (nodeCount int) {
	for index := range model.nodes {
		node := &model.nodes[index]
		if node.isReplaced || int(node.row.Region) >= model.options.LostRegionCount {
			continue
		}
		nodeCount++
		if model.options.OutageDuration > 0 {
			node.regionalOutage = outage{now, now + model.options.OutageDuration}
		} else {
			node.departsAt = now
			node.isReplaced = true
		}
	}
	return nodeCount
}

// updateView advances the nodes to now.
func (model *modelFleet) updateView(now time.Duration) {
	var changes []fleet.Node
	epoch := model.view.Nodes.GetEpoch() + 1
	// The loop also visits the nodes that it adds.
	for alias := 1; alias < len(model.nodes); alias++ {
		node := &model.nodes[alias]
		if node.row.Facts.IsFinal() {
			continue
		}
		for !node.isReplaced && node.ownOutage.end <= now {
			delay, duration := population.DrawOutage(model.random)
			start := node.ownOutage.end + delay
			node.ownOutage = outage{start, start + duration}
		}
		facts := model.deriveFacts(node, now)
		space := model.deriveSpace(node)
		if facts != node.row.Facts || space != node.row.Space {
			node.row.Facts = facts
			node.row.Space = space
			node.row.ChangedAt = epoch
			changes = append(changes, node.row)
		}
		if facts.HasAny(fleet.Exited) {
			model.turnover.ExitedNodes++
		}
		if !node.isReplaced && model.countIfLeaving(node, now) {
			node.isReplaced = true
			model.addNode(node.row.Region, now)
		}
	}
	model.view.Nodes = model.view.Nodes.WithChanges(epoch, changes)
}

// countIfLeaving reports whether node needs a successor.
func (model *modelFleet) countIfLeaving(node *modelNode, now time.Duration) bool {
	switch facts := node.row.Facts; {
	case facts.HasAny(fleet.Suspended):
		model.turnover.Cheaters++
	case now >= node.departsAt || facts.HasAny(fleet.Disqualified):
		model.turnover.DepartedNodes++
	case facts.HasAny(fleet.Exiting):
		model.turnover.ExitRequests++
	default:
		return false
	}
	return true
}

func (model *modelFleet) deriveFacts(node *modelNode, now time.Duration) (facts fleet.Facts) {
	addFact := func(fact fleet.Facts, holds bool) {
		if holds {
			facts |= fact
		}
	}
	offlineDuration := now - node.getOfflineSince(now)
	addFact(fleet.Offline, offlineDuration >= 0)
	addFact(fleet.OfflineBeyondGrace, offlineDuration >= model.offlineGrace)
	addFact(fleet.OfflineBeyondBackgroundGrace, offlineDuration >= model.backgroundGrace)
	addFact(fleet.OfflineBeyondRetention, offlineDuration >= model.slotRetention)
	addFact(fleet.Disqualified, offlineDuration >= model.disqualificationDelay)
	addFact(fleet.Suspended|fleet.Disqualified, now-node.cheatsAt >= model.options.DetectionDelay)
	addFact(fleet.Exiting, now >= node.exitsAt)
	addFact(fleet.Exited, now >= node.exitsAt && node.pieceCount == 0 && !facts.IsFinal())
	addFact(fleet.Unvetted, now < node.vettedAt)
	addFact(fleet.Full, node.pieceCount >= node.capacity)
	return facts
}

func (model *modelFleet) deriveSpace(node *modelNode) fleet.Space {
	pieceBytes := model.options.getSampledPieceBytes()
	return fleet.Space{
		FreeBytes: int64(float64(max(node.capacity-node.pieceCount, 0)) * pieceBytes),
		UsedBytes: int64(float64(node.pieceCount) * pieceBytes),
	}
}

// countPieces returns the sampled pieces that exist at now, and the capacity of their nodes.
func (model *modelFleet) countPieces(now time.Duration) (pieceCount, capacity int) {
	for index := range model.nodes {
		if node := &model.nodes[index]; node.hasData(now) && !node.row.Facts.IsFinal() {
			pieceCount += node.pieceCount
			capacity += node.capacity
		}
	}
	return pieceCount, capacity
}
