package durability

import (
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/lab/simulate/population"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// RegionCount is the number of regions.
	RegionCount = 7
	// lostRegionFraction of the nodes are in lostRegion.
	lostRegionFraction                = 0.15
	lostRegion         fleet.RegionID = 0
	// capacityFactor is the fleet's capacity over the size of all segments at full health.
	capacityFactor = 2
	never          = 200 * population.Year
)

// CountLostNodes returns the initial size of the region that is destroyed.
func CountLostNodes(nodeCount int) int { return int(lostRegionFraction * float64(nodeCount)) }

// GetRegion returns the region of an initial node. The region that is destroyed has
// the lowest indexes.
func GetRegion(index, nodeCount int) fleet.RegionID {
	if index < CountLostNodes(nodeCount) {
		return lostRegion
	}
	return fleet.RegionID(1 + index%(RegionCount-1))
}

// modelNode is the true state of a node, from which its facts are derived.
type modelNode struct {
	row fleet.Node
	// capacity and pieceCount count pieces of sampled segments.
	capacity, pieceCount             int
	vettedAt, outageStart, outageEnd time.Duration
	// At departsAt the node vanishes, and at cheatsAt it silently drops every piece.
	departsAt, cheatsAt time.Duration
	// isReplaced is set once the fleet has recorded the departure of the node.
	isReplaced bool
}

func (node *modelNode) hasData(now time.Duration) bool {
	return now < min(node.departsAt, node.cheatsAt)
}

// modelFleet produces the fleet views that the production policies read.
type modelFleet struct {
	options *Options
	// random is separate from that of repair, so that runs with one seed and different
	// repair policies see the same failures.
	random *rand.Rand
	// nodes is indexed by alias. Element 0 represents an empty slot.
	nodes                       []modelNode
	view                        fleet.View
	departedCount, cheaterCount int
}

func newModelFleet(options *Options) *modelFleet {
	model := &modelFleet{
		options: options, random: rand.New(rand.NewPCG(options.Seed, 1)), nodes: []modelNode{{isReplaced: true}},
		view: fleet.View{Nodes: &fleet.Table{}, Settings: options.Settings},
	}
	for index := range options.NodeCount {
		model.addNode(GetRegion(index, options.NodeCount), 0).vettedAt = 0
	}
	model.updateFacts(0)
	return model
}

func (model *modelFleet) drawEventTime(now time.Duration, monthlyFraction float64) time.Duration {
	if monthlyFraction == 0 {
		return never
	}
	return now + population.DrawExponential(model.random, time.Duration(min(float64(population.Month)/monthlyFraction, float64(never))))
}

func (model *modelFleet) addNode(region fleet.RegionID, now time.Duration) *modelNode {
	options, alias := model.options, len(model.nodes)
	node := modelNode{
		row:      fleet.Node{Alias: ids.NodeAlias(alias), Region: region, Subnet: fleet.SubnetID(alias)},
		capacity: options.SampleCount, outageStart: never, outageEnd: never,
		vettedAt:  now + settings.ReputationVettingPeriod.Get(options.Settings),
		departsAt: model.drawEventTime(now, options.MonthlyChurn), cheatsAt: model.drawEventTime(now, options.MonthlyCheaters),
	}
	if !options.HasIdealNodes {
		meanCapacity := capacityFactor * float64(options.SampleCount*ids.TotalPieces) / float64(options.NodeCount)
		node.capacity, node.outageEnd = 1+int(population.DrawNodeSize(model.random, meanCapacity)), now
	}
	model.nodes = append(model.nodes, node)
	return &model.nodes[alias]
}

// destroyRegion makes every node of lostRegion vanish, and returns their number.
// Nothing replaces them.
func (model *modelFleet) destroyRegion(now time.Duration) (count int) {
	for index := range model.nodes {
		if node := &model.nodes[index]; !node.isReplaced && node.row.Region == lostRegion {
			node.departsAt, node.isReplaced = now, true
			count++
		}
	}
	return count
}

// updateFacts advances the nodes to now. A new node joins for each that departs or is
// suspended.
func (model *modelFleet) updateFacts(now time.Duration) {
	var changes []fleet.Node
	grace := settings.RepairOfflineGrace.Get(model.options.Settings)
	for alias := 1; alias < len(model.nodes); alias++ {
		node := &model.nodes[alias]
		if node.row.Facts.HasAny(fleet.OfflineBeyondGrace) && now >= node.departsAt && node.isReplaced {
			continue
		}
		for !node.isReplaced && node.outageEnd <= now {
			delay, duration := population.DrawOutage(model.random)
			node.outageStart, node.outageEnd = node.outageEnd+delay, node.outageEnd+delay+duration
		}
		offlineSince := node.departsAt
		if now < node.outageEnd {
			offlineSince = min(offlineSince, node.outageStart)
		}
		var facts fleet.Facts
		addFact := func(fact fleet.Facts, holds bool) {
			if holds {
				facts |= fact
			}
		}
		addFact(fleet.Offline, now >= offlineSince)
		addFact(fleet.OfflineBeyondGrace, now-offlineSince >= grace)
		addFact(fleet.Suspended, now-node.cheatsAt >= model.options.DetectionDelay)
		addFact(fleet.Unvetted, now < node.vettedAt)
		addFact(fleet.Full, node.pieceCount >= node.capacity)
		if facts != node.row.Facts || node.row.ChangedAt == 0 {
			node.row.Facts, node.row.ChangedAt = facts, model.view.Nodes.GetEpoch()+1
			changes = append(changes, node.row)
		}
		if !node.isReplaced && (now >= node.departsAt || facts.HasAny(fleet.Suspended)) {
			node.isReplaced = true
			if facts.HasAny(fleet.Suspended) {
				model.cheaterCount++
			} else {
				model.departedCount++
			}
			model.addNode(node.row.Region, now)
		}
	}
	model.view.Nodes = model.view.Nodes.WithChanges(model.view.Nodes.GetEpoch()+1, changes)
}
