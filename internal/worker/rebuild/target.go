package rebuild

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
)

const (
	// piecesPerTarget sizes the subset of targets. A node stores a call with one
	// fsync, so its cost per piece falls with the size of the call.
	piecesPerTarget = 384
	// minSubsetSize leaves room for the holders and the diversity rules of a segment.
	minSubsetSize = ids.TotalPieces * 6 / 5
)

// needsTarget reports whether the output should be sent to another node. Any pending
// put is a straggler, because targets are selected between rounds.
func (current *output) needsTarget() bool { return !current.isStored && current.target == noTarget }

// selectTargets gives a target to every output that needs one and can have one.
func (current *batch) selectTargets(jobs []*job) {
	pieceCount := 0
	for _, next := range jobs {
		pieceCount += next.countUnplacedOutputs()
	}
	if pieceCount == 0 {
		return
	}
	view, _ := current.worker.Fleet.GetView()
	subsetSize := max(pieceCount/piecesPerTarget, minSubsetSize)
	responsiveView, hasAvoided := current.worker.excludeAvoidedNodes(view)
	preferred := placement.NewSelector(responsiveView).NewRandomSubset(subsetSize, current.targetSeed)
	getFallback := sync.OnceValue(func() *placement.Selector { return placement.NewSelector(view) })
	current.runOnCores(len(jobs), func() func(int) {
		request, random := new(placement.Request), newRandom()
		return func(index int) {
			next := jobs[index]
			if next.selectTargets(preferred, request, random) == 0 {
				return
			}
			if hasAvoided {
				next.selectTargets(getFallback(), request, random)
			}
			next.targetLostHolders(view.Nodes)
		}
	})
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// clearAvoidedTargets clears the targets that have straggled or become unselectable
// while the inputs were read.
func (current *batch) clearAvoidedTargets(jobs []*job) {
	view, _ := current.worker.Fleet.GetView()
	isAvoided := current.worker.avoided.getFlags(view.Nodes.GetAliasLimit())
	for _, next := range jobs {
		for index := range next.outputs {
			piece := &next.outputs[index]
			if piece.target != noTarget && (isAvoided[piece.target] || !view.Nodes.GetFacts(piece.target).IsSelectable()) {
				piece.target = noTarget
			}
		}
	}
}

// excludeAvoidedNodes returns view with the avoided nodes marked as full.
func (worker *Worker) excludeAvoidedNodes(view fleet.View) (result fleet.View, hasAvoided bool) {
	var changes []fleet.Node
	for alias, isAvoided := range worker.avoided.getFlags(view.Nodes.GetAliasLimit()) {
		if node := view.Nodes.GetNode(ids.NodeAlias(alias)); isAvoided && node != nil && node.Facts.IsSelectable() {
			changes = append(changes, *node)
			changes[len(changes)-1].Facts |= fleet.Full
		}
	}
	if len(changes) > 0 {
		view.Nodes = view.Nodes.WithChanges(view.Nodes.GetEpoch(), changes)
	}
	return view, len(changes) > 0
}

func (current *job) countUnplacedOutputs() (count int) {
	for index := range current.outputs {
		if current.outputs[index].needsTarget() {
			count++
		}
	}
	return count
}

// selectTargets returns the number of outputs that still need a target. request only
// provides reusable memory.
func (current *job) selectTargets(selector *placement.Selector, request *placement.Request, random *rand.Rand) int {
	if request.Count = current.countUnplacedOutputs(); request.Count == 0 {
		return 0
	}
	request.Purpose = current.plan.Purpose
	request.Holders = append(request.Holders[:0], current.storedTargets...)
	request.Excluded = append(request.Excluded[:0], current.triedTargets...)
	for number := range ids.PieceNumber(ids.TotalPieces) {
		if slot := current.record.GetSlot(number); slot.Lost || current.readStates[number] == readLost {
			request.Excluded = append(request.Excluded, slot.Alias)
		} else {
			request.Holders = append(request.Holders, slot.Alias)
		}
	}
	for index := range current.outputs {
		if target := current.outputs[index].target; target != noTarget {
			request.Holders = append(request.Holders, target)
		}
	}
	selected := selector.SelectNodes(*request, random)
	unplacedCount := request.Count - len(selected)
	for index := range current.outputs {
		if next := &current.outputs[index]; next.needsTarget() && len(selected) > 0 {
			next.target, selected = selected[0].Alias, selected[1:]
		}
	}
	return unplacedCount
}

// targetLostHolders lets the holder of a lost slot store the piece again, which is the
// last resort of a fleet without spare nodes.
func (current *job) targetLostHolders(nodes *fleet.Table) {
	for index := range current.outputs {
		next := &current.outputs[index]
		slot := current.record.GetSlot(next.number)
		isLost := slot.Lost || current.readStates[next.number] == readLost
		if next.needsTarget() && isLost && nodes.GetFacts(slot.Alias).IsSelectable() && !slices.Contains(current.triedTargets, slot.Alias) {
			next.target = slot.Alias
		}
	}
}

func (current *job) dropUnplacedOutputs() {
	current.outputs = slices.DeleteFunc(current.outputs, func(next output) bool { return next.target == noTarget })
	if len(current.inputs) == 0 && len(current.outputs) < current.plan.MinTargetCount {
		current.outputs = nil
	}
}
