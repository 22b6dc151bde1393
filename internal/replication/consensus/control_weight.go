package consensus

import "github.com/nimbara/nimbara/internal/model/ids"

// controlShedTicks is the age of the control group's leadership from which its leader transfers shards for it. A
// failover is often part of an outage, whose repair a transfer would interrupt.
const controlShedTicks = 600

// SetControlWeight states that leading the control group is as much work as leading shardCount shards.
func (n *Node) SetControlWeight(shardCount int) { n.groups[ids.ControlGroup].weight = shardCount }

// allowsShardsBesideControl reports whether the node may lead ledCount+addedCount shards. The control leader's share of
// the shards and of the control group's weight is at most that of any other member.
func (n *Node) allowsShardsBesideControl(ledCount, addedCount int) bool {
	control := n.groups[ids.ControlGroup]
	if control.leadership == nil || control.weight == 0 {
		return true
	}
	if addedCount == 0 && n.tickCount-control.leadership.startTick < controlShedTicks {
		return true
	}
	evenShare := (len(n.groups) - 1 + control.weight) / n.countReportingMembers()
	return ledCount+addedCount <= max(evenShare-control.weight, 0)
}
