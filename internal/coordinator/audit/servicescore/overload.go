package servicescore

import "github.com/nimbara/nimbara/internal/model/fleet"

// Load exempts a node's timeouts, and its owner can supply that load. No single read tells such a node from an honest one
// with a full link, so only the duration is limited: the exempt reads have a score of their own, which rises slowly. Its
// verdict has fleet.PayProtected, because the load may be the cluster's.
const (
	// overloadIntervalCount intervals without a served read reach the limit. By default that is 12 hours, or 27 if
	// half of the reads are served.
	overloadIntervalCount = 12 * 360
	// overloadRecoveryIntervalCount intervals without an unserved read end the verdict. A node that alternates is therefore
	// healthy for about toleratedFraction of the time.
	overloadRecoveryIntervalCount = 360
	// The scores do not rise while over 1/commonOverloadDivisor of the nodes are overloaded. Their repair would add load.
	commonOverloadDivisor = 10

	overloadLimit         = overloadIntervalCount * (1 - toleratedFraction)
	overloadRecoveryLimit = overloadLimit - overloadRecoveryIntervalCount*toleratedFraction
)

// overloadScore is a cumulative sum over all intervals. Invariant: 0 <= value <= overloadLimit.
type overloadScore struct {
	value        float64
	isOverloaded bool
	// reads are the real reads of the current interval during which the node was loaded, without the background ones that it has yielded.
	reads Reads
}

func (score *overloadScore) addReads(reads Reads) {
	reads.UnservedCount -= min(reads.BackgroundCount, reads.UnservedCount)
	reads.UnservedBytes -= min(reads.BackgroundBytes, reads.UnservedBytes)
	score.reads.addReads(reads)
}

func (score *overloadScore) closeInterval(canRise bool) {
	change := score.reads.getUnservedFraction() - toleratedFraction
	if !canRise {
		change = min(change, 0)
	}
	score.value = min(max(score.value+change, 0), overloadLimit)
	score.isOverloaded = score.value == overloadLimit || score.isOverloaded && score.value > overloadRecoveryLimit
	score.reads = Reads{}
}

// closeOverloadInterval updates the overloadScore of every node.
func (tracker *Tracker) closeOverloadInterval(members Fleet) {
	var nodeCount, overloadedCount int
	for node := range members.Nodes.AllNodes() {
		if isComparable(node.Facts &^ fleet.Unserving) {
			nodeCount++
			if tracker.getNode(node).overload.reads.isFailing() {
				overloadedCount++
			}
		}
	}
	canRise := !members.IsPaused && overloadedCount*commonOverloadDivisor <= nodeCount
	for node := range members.Nodes.AllNodes() {
		tracker.getNode(node).overload.closeInterval(canRise)
	}
}
