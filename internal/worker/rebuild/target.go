package rebuild

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// piecesPerTarget sizes the subset of targets for small pieces. A node stores a call with one
	// fsync, so its cost per piece falls with the size of the call.
	piecesPerTarget = 384
	// minSubsetSize leaves room for the holders and the diversity rules of a segment.
	minSubsetSize = ids.TotalPieces * 6 / 5
)

// targetSubset is the targets of one group of small jobs. Its seed is constant, so that the
// replacements of failed targets share the calls to the others.
type targetSubset struct {
	seed uint64
	// selector has size nodes of parent. Building it sorts all of them.
	parent, selector *placement.Selector
	size             int
}

// getSelector returns a subset of parent with at least minSize nodes, if parent has as many.
func (subset *targetSubset) getSelector(parent *placement.Selector, minSize int) *placement.Selector {
	if subset.parent != parent || subset.size < minSize {
		subset.parent = parent
		subset.size = max(subset.size, minSize)
		subset.selector = parent.NewRandomSubset(subset.size, subset.seed)
	}
	return subset.selector
}

func (worker *Worker) getTargetPolicy() *targetPolicy {
	view, _ := worker.Fleet.GetView()
	return worker.policies.getTargetPolicy(view, worker.Transfers.ListFailingNodes)
}

// placeJobs selects targets before anything is read, and drops the outputs that have none. A job
// with too few targets loses all its outputs, and costs neither memory nor a read.
func (group *jobGroup) placeJobs() {
	group.selectTargets(group.jobs, group.worker.getTargetPolicy())
	for _, job := range group.jobs {
		if len(job.outputs) == 0 {
			continue
		}
		job.outputs = slices.DeleteFunc(job.outputs, func(output output) bool { return output.target == nil })
		if len(job.outputs) < job.plan.MinTargetCount {
			job.failure = resultTooFewTargets
			job.outputs = nil
		}
	}
}

// confirmTargets gives the unsent outputs of jobs their final targets. Nodes may have failed or
// become busy while the inputs were read.
func (group *jobGroup) confirmTargets(jobs []*job) {
	policy := group.worker.getTargetPolicy()
	responsiveNodes := policy.responsive.GetView().Nodes
	for _, job := range jobs {
		for output := range job.allOutputs {
			if output.state != outputUnsent || output.target == nil {
				continue
			}
			output.target = responsiveNodes.GetNode(output.target.Alias)
			if output.target != nil && !output.target.Facts.IsSelectable() {
				output.target = nil
			}
		}
	}
	group.selectTargets(jobs, policy)
	for _, job := range jobs {
		if job.isLarge() && job.plan.Targets == nil {
			job.balanceTargets(&group.worker.balancer, policy)
		}
	}
}

// selectTargets gives a target to every output that needs one and can have one.
func (group *jobGroup) selectTargets(jobs []*job, policy *targetPolicy) {
	pieceCount := 0
	for _, job := range jobs {
		pieceCount += job.countUnplacedOutputs()
	}
	if pieceCount == 0 {
		return
	}
	preferred := policy.responsive
	if len(group.jobs) > 1 {
		preferred = group.targets.getSelector(preferred, max(pieceCount/piecesPerTarget, minSubsetSize))
	}
	for _, job := range jobs {
		job.selectTargets(preferred)
		if job.countUnplacedOutputs() > 0 {
			job.selectTargets(policy.getFallback())
			job.targetLostHolders(policy.view.Nodes)
		}
	}
}

func (output *output) needsTarget() bool { return output.target == nil && output.state <= outputUnsent }

func (job *job) countUnplacedOutputs() (count int) {
	for output := range job.allOutputs {
		if output.needsTarget() {
			count++
		}
	}
	return count
}

// newPlacementRequest describes the nodes that the segment has, and those that it will have.
func (job *job) newPlacementRequest() placement.Request {
	request := placement.Request{
		Count:   job.countUnplacedOutputs(),
		Holders: make([]ids.NodeAlias, 0, ids.TotalPieces),
		Purpose: job.plan.Purpose,
	}
	for number := range ids.PieceNumber(ids.TotalPieces) {
		slot := job.getSlot(number)
		isVacated := job.plan.Purpose == placement.ForVetting && slices.Contains(job.plan.Slots, number)
		if slot.Lost || isVacated {
			request.Excluded = append(request.Excluded, slot.Alias)
		} else {
			request.Holders = append(request.Holders, slot.Alias)
		}
	}
	request.Holders = append(request.Holders, job.storedTargets...)
	for output := range job.allOutputs {
		if output.target != nil && !output.hasEnded() {
			request.Holders = append(request.Holders, output.target.Alias)
		}
	}
	for _, write := range job.writes {
		if !slices.Contains(request.Holders, write.Node.Alias) {
			request.Excluded = append(request.Excluded, write.Node.Alias)
		}
	}
	return request
}

func (job *job) selectTargets(selector *placement.Selector) {
	if job.countUnplacedOutputs() == 0 {
		return
	}
	if job.plan.IsExcludedTarget != nil {
		selector = selector.WithoutNodes(job.plan.IsExcludedTarget)
	}
	selected := selector.SelectNodes(job.newPlacementRequest(), placement.SharedRandom)
	for output := range job.allOutputs {
		if output.needsTarget() && len(selected) > 0 {
			output.target = selected[0]
			selected = selected[1:]
		}
	}
}

// targetLostHolders lets the holder of a lost slot store the piece again, which is the
// last resort of a fleet without spare nodes. A loss that this job has found is left to
// the next, because its holder has yet to be challenged.
func (job *job) targetLostHolders(nodes *fleet.Table) {
	for output := range job.allOutputs {
		slot := job.getSlot(output.number)
		wasLost := slot.Lost && !job.isFoundLost[output.number]
		if !output.needsTarget() || !wasLost || !nodes.GetFacts(slot.Alias).IsSelectable() {
			continue
		}
		if !slices.ContainsFunc(job.writes, func(write *transfer.Write) bool {
			return write.Node.Alias == slot.Alias
		}) {
			output.target = nodes.GetNode(slot.Alias)
		}
	}
}

// balanceTargets lets balancer exchange the target of each unsent output.
func (job *job) balanceTargets(balancer *targetBalancer, policy *targetPolicy) {
	// An exchange stays within a region. The exchanged target keeps its subnet and its owner occupied.
	rules := policy.responsive.GetRules()
	rules.RegionCap = 2 * ids.TotalPieces
	occupancy := rules.NewOccupancy()
	request := job.newPlacementRequest()
	for _, alias := range request.Holders {
		occupancy.AddSlot(policy.view.Nodes, alias, false)
	}
	for _, alias := range request.Excluded {
		occupancy.AddSlot(policy.view.Nodes, alias, true)
	}
	hasRoom := func(node *fleet.Node) bool { return occupancy.CheckRoom(node) == nil }
	for output := range job.allOutputs {
		if output.state != outputUnsent || output.target == nil {
			continue
		}
		selected := balancer.selectTarget(output.target, job.layout.PieceLength, policy.responsive, hasRoom)
		if selected != output.target {
			occupancy.AddHolder(selected)
			output.target = selected
		}
	}
}
