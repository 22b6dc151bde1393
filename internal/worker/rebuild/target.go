package rebuild

import (
	"math/rand/v2"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
)

const (
	// piecesPerTarget sizes the subset of targets for small pieces. A node stores a call with one
	// fsync, so its cost per piece falls with the size of the call.
	piecesPerTarget = 384
	// minSubsetSize leaves room for the holders and the diversity rules of a segment.
	minSubsetSize = ids.TotalPieces * 6 / 5
)

// targetSubset is the targets of consecutive small jobs of a group. Its seed is constant, so that the
// replacements of failed targets share the calls to the others.
type targetSubset struct {
	seed uint64
	// selector has size nodes of parent. Building it sorts all of them.
	parent, selector *placement.Selector
	size             int
}

// getSelector returns a subset of parent with size nodes, if parent has as many.
func (subset *targetSubset) getSelector(parent *placement.Selector) *placement.Selector {
	if subset.parent != parent {
		subset.parent = parent
		subset.selector = parent.NewRandomSubset(subset.size, subset.seed)
	}
	return subset.selector
}

func (worker *Worker) getTargetPolicy() *targetPolicy {
	return worker.policies.getTargetPolicy()
}

// slotState has what the placement of a segment's pieces depends on.
type slotState struct {
	slots record.Slots
	// isFoundLost is set for the slots that this task has marked as lost.
	isFoundLost [ids.TotalPieces]bool
	// purpose is that of a ranking.Plan.
	purpose placement.Purpose
}

func (state *slotState) markLost(number ids.PieceNumber) {
	state.slots[number].Lost = true
	state.isFoundLost[number] = true
}

func (state *slotState) getExpectedSlot(number ids.PieceNumber) workwire.Slot {
	slot := state.slots[number]
	return workwire.Slot{Number: number, Alias: slot.Alias, Generation: slot.Generation}
}

// placeJobs selects targets before anything is read. A job with too few ends, and costs neither memory nor a read.
func (group *jobGroup) placeJobs() {
	policy := group.worker.getTargetPolicy()
	group.assignTargetSubsets()
	for _, job := range group.jobs {
		if len(job.outputs) == 0 {
			job.endWithFailure(resultAbandoned)
			continue
		}
		job.placePieces(job.outputs, job.failedTargets, job.getPreferredSelector(policy), policy)
		job.outputs = slices.DeleteFunc(job.outputs, (*piece).needsTarget)
		if len(job.outputs) < max(job.plan.MinTargetCount, 1) {
			job.endWithFailure(resultTooFewTargets)
		}
	}
}

// updatePlans gives repairs that have read their segments the losses and the targets that have appeared since their plan.
// A repair keeps its outputs if no new one could start, because they may be the last pieces of its segment.
func (group *jobGroup) updatePlans(jobs []*job) {
	policy := group.worker.getTargetPolicy()
	for _, job := range jobs {
		if len(job.losses) == 0 && (job.assessor == nil || job.assessor.GetView().Nodes == policy.view.Nodes) {
			continue
		}
		reservedCount := max(ids.RequiredPieces, len(job.outputs))
		if job.assessor == nil || !group.replanRepair(job, policy) {
			job.addLostOutputs()
		}
		addedCount := len(job.outputs) - reservedCount
		if addedCount > 0 && !group.memory.tryGrow(job.getMemoryOfPieces(addedCount)) {
			job.outputs = slices.Delete(job.outputs, reservedCount, len(job.outputs))
		}
	}
}

// replanRepair reports whether it has replaced the outputs of job.
func (group *jobGroup) replanRepair(job *job, policy *targetPolicy) bool {
	assessor := group.worker.policies.getAssessor(policy.view).LimitRestoredHealth(job.lease.maxRestoredHealth)
	plan := assessor.PlanSlots(&job.slots, job.flags)
	if plan.Action != ranking.ActionRepair {
		return false
	}
	job.setPlan(plan, assessor)
	if slices.EqualFunc(job.outputs, plan.Slots, (*piece).hasNumber) {
		return true
	}
	outputs := job.newOutputs(plan.Slots)
	job.placePieces(outputs, job.failedTargets, job.getPreferredSelector(policy), policy)
	outputs = slices.DeleteFunc(outputs, (*piece).needsTarget)
	if len(outputs) == 0 {
		return false
	}
	job.outputs = outputs
	return true
}

func (job *job) addLostOutputs() {
	for _, loss := range job.losses {
		_, isPending := job.pendingSlots[loss.slot.Number]
		if !isPending && !slices.ContainsFunc(job.outputs, func(output *piece) bool { return output.hasNumber(loss.slot.Number) }) {
			job.outputs = append(job.outputs, &piece{task: job.task, number: loss.slot.Number})
		}
	}
}

// assignTargetSubsets divides the jobs into runs that fill the calls of the smallest subset. Each run is stored and
// committed by itself. With one subset, no segment would be complete before the last calls of the whole group.
func (group *jobGroup) assignTargetSubsets() {
	if len(group.jobs) == 1 {
		return
	}
	pieceCount := countOutputs(group.jobs)
	subsetCount := max(pieceCount/(piecesPerTarget*minSubsetSize), 1)
	size := max(pieceCount/subsetCount/piecesPerTarget, minSubsetSize)
	for jobs := range slices.Chunk(group.jobs, (len(group.jobs)+subsetCount-1)/subsetCount) {
		targets := &targetSubset{seed: rand.Uint64(), size: size}
		for _, job := range jobs {
			job.targets = targets
		}
	}
}

// releaseScatteredTargets takes jobs that end together. If one subset would hold their pieces, but they have several, it
// leaves their placement to the delivery. The few jobs that a slow source has delayed then need the calls of one subset.
func releaseScatteredTargets(jobs []*job) {
	isScattered := slices.ContainsFunc(jobs, func(job *job) bool { return job.targets != jobs[0].targets })
	if !isScattered || countOutputs(jobs) > piecesPerTarget*minSubsetSize {
		return
	}
	for _, job := range jobs {
		for _, output := range job.outputs {
			output.target = nil
		}
	}
}

func countOutputs(jobs []*job) (pieceCount int) {
	for _, job := range jobs {
		pieceCount += len(job.outputs)
	}
	return pieceCount
}

func (job *job) getPreferredSelector(policy *targetPolicy) *placement.Selector {
	if job.targets == nil {
		return policy.responsive
	}
	return job.targets.getSelector(policy.responsive)
}

func (piece *piece) hasNumber(number ids.PieceNumber) bool { return piece.number == number }

func (piece *piece) needsTarget() bool { return piece.target == nil }

// placePieces gives a target to each of pieces that needs one and can have one.
func (state *slotState) placePieces(
	pieces []*piece, excluded []ids.NodeAlias, preferred *placement.Selector, policy *targetPolicy,
) {
	state.selectTargets(pieces, excluded, preferred)
	if !slices.ContainsFunc(pieces, (*piece).needsTarget) {
		return
	}
	state.selectTargets(pieces, excluded, policy.fallback)
	// The holder of a lost slot is the last resort of a fleet without spare nodes. A loss that this task has found is
	// left to the next, because its holder has yet to be challenged.
	nodes := policy.view.Nodes
	for _, piece := range pieces {
		slot := state.slots[piece.number]
		isRewritable := slot.Lost && !state.isFoundLost[piece.number] && nodes.GetFacts(slot.Alias).IsSelectable()
		if piece.needsTarget() && isRewritable && !slices.Contains(excluded, slot.Alias) {
			piece.target = nodes.GetNode(slot.Alias)
		}
	}
}

// isMoved reports whether piece replaces one on a healthy node.
func (state *slotState) isMoved(piece *piece, nodes *fleet.Table) bool {
	return state.slots[piece.number].IsOnHealthyNode(nodes)
}

// newPlacementRequest describes the segment as it is after pieces have reached their targets, and requests no node.
func (state *slotState) newPlacementRequest(pieces []*piece, excluded []ids.NodeAlias) placement.Request {
	request := placement.Request{
		Holders:  make([]ids.NodeAlias, 0, ids.TotalPieces),
		Excluded: slices.Clone(excluded),
		Purpose:  state.purpose,
	}
	var targets [ids.TotalPieces]*fleet.Node
	for _, piece := range pieces {
		targets[piece.number] = piece.target
		for _, write := range piece.writes {
			if write.Node != piece.target {
				request.Excluded = append(request.Excluded, write.Node.Alias)
			}
		}
	}
	for number, slot := range state.slots {
		switch {
		case targets[number] != nil:
			request.Holders = append(request.Holders, targets[number].Alias)
			request.Excluded = append(request.Excluded, slot.Alias)
		case slot.Lost:
			request.Excluded = append(request.Excluded, slot.Alias)
		default:
			request.Holders = append(request.Holders, slot.Alias)
		}
	}
	return request
}

// addToRequest requests a node for piece.
func (state *slotState) addToRequest(request *placement.Request, piece *piece, nodes *fleet.Table) {
	if state.isMoved(piece, nodes) {
		request.Sources = append(request.Sources, state.slots[piece.number].Alias)
	} else {
		request.Count++
	}
}

func (state *slotState) selectTargets(pieces []*piece, excluded []ids.NodeAlias, selector *placement.Selector) {
	nodes := selector.GetView().Nodes
	request := state.newPlacementRequest(pieces, excluded)
	for _, piece := range pieces {
		if piece.needsTarget() {
			state.addToRequest(&request, piece, nodes)
		}
	}
	if request.Count+len(request.Sources) == 0 {
		return
	}
	added := selector.SelectNodes(request, placement.SharedRandom)
	moved := added[len(added)-len(request.Sources):]
	added = added[:len(added)-len(moved)]
	for _, piece := range pieces {
		if !piece.needsTarget() {
			continue
		}
		selected := &added
		if state.isMoved(piece, nodes) {
			selected = &moved
		}
		if len(*selected) > 0 {
			piece.target = (*selected)[0]
			*selected = (*selected)[1:]
		}
	}
}

// balanceTargets lets balancer exchange the target of each of pieces, none of which is queued.
func (state *slotState) balanceTargets(pieces []*piece, balancer *targetBalancer, policy *targetPolicy) {
	// An exchange stays within a region. The exchanged target keeps its subnet and its owner occupied.
	request := state.newPlacementRequest(pieces, nil)
	layout := policy.responsive.GetGoals().NewLayout()
	layout.AddHealthyHolders(policy.view.Nodes, request.Holders)
	hasRoom := func(node *fleet.Node) bool {
		return layout.HasRoom(node) && layout.HasOwnerRoom(node) && !slices.Contains(request.Excluded, node.Alias)
	}
	for _, piece := range pieces {
		if piece.needsTarget() || state.isMoved(piece, policy.view.Nodes) {
			continue
		}
		selected := balancer.selectTarget(piece.target, piece.task.layout.PieceLength, policy.responsive, hasRoom)
		if selected != piece.target {
			layout.AddHolder(selected)
			piece.target = selected
		}
	}
}
