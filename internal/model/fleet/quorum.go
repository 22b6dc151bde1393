package fleet

import "github.com/nimbara/nimbara/internal/model/ids"

// GetLeaseQuorum returns how many of nodeCount nodes must follow a cluster for it to answer customers:
// a quarter, and at least as many as a download needs, or a majority of a smaller fleet.
func GetLeaseQuorum(nodeCount int) int {
	return max(min(nodeCount/2+1, ids.RequiredPieces), nodeCount/4)
}

func getVersion3LeaseQuorum(nodeCount int) int { return min(nodeCount/2+1, ids.MinimumCommitPieces) }

// GetUnlockQuorum returns how many of nodeCount nodes must follow a restore or an override for its unlock.
//
// Invariant: the other nodes are fewer than GetLeaseQuorum, also together with a seventh of nodeCount that has
// joined the lost history after the followers left it.
func GetUnlockQuorum(nodeCount int) int { return getOverlappingQuorum(nodeCount, GetLeaseQuorum) }

// GetVersion3UnlockQuorum is GetUnlockQuorum for a lost history whose coordinators may run the release of feature
// version 3. From 245 nodes on, it exceeds nodeCount.
func GetVersion3UnlockQuorum(nodeCount int) int {
	return getOverlappingQuorum(nodeCount, getVersion3LeaseQuorum)
}

func getOverlappingQuorum(nodeCount int, getLeaseQuorum func(nodeCount int) int) int {
	grownCount := nodeCount + nodeCount/7
	return grownCount - getLeaseQuorum(grownCount) + 1
}

// LeaseFleet is the nodes of which the fleet lease needs a quorum.
type LeaseFleet struct {
	// LastAlias is the highest alias that counts. A node with a final fact never does.
	LastAlias ids.NodeAlias
	// NodeCount is the argument of GetLeaseQuorum.
	NodeCount int
}

// AddNode makes a node count.
func (leaseFleet *LeaseFleet) AddNode(alias ids.NodeAlias, facts Facts) {
	leaseFleet.LastAlias = max(leaseFleet.LastAlias, alias)
	if !facts.IsFinal() {
		leaseFleet.NodeCount++
	}
}

// IsProvisional reports whether these nodes never could store a segment. They are then replaced without their quorum, so
// they prove nothing to an unlock.
func (leaseFleet *LeaseFleet) IsProvisional() bool {
	return leaseFleet.LastAlias < ids.MinimumCommitPieces
}

// HasNode reports whether node counts.
func (leaseFleet *LeaseFleet) HasNode(node *Node) bool {
	return node.Alias <= leaseFleet.LastAlias && !node.Facts.IsFinal()
}

// NewLeaseFleet returns the LeaseFleet in which all of nodes count.
func NewLeaseFleet(nodes *Table) (leaseFleet LeaseFleet) {
	for node := range nodes.AllNodes() {
		leaseFleet.AddNode(node.Alias, node.Facts)
	}
	return leaseFleet
}

// CountChanges returns the number of joins plus the number of departures. Only a reinstatement lowers it.
func CountChanges(nodes *Table) (changeCount int) {
	for node := range nodes.AllNodes() {
		changeCount += node.Facts.CountFleetChanges()
	}
	return changeCount
}

// CountFleetChanges returns a node's part of CountChanges.
func (facts Facts) CountFleetChanges() int {
	if facts.IsFinal() {
		return 2
	}
	return 1
}
