package fleet

import (
	"math/bits"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// MaxLeaseDuration is five of the longest heartbeat intervals. An unlock waits for it, because it cannot know the settings of a lost history.
const MaxLeaseDuration = 30 * time.Second

// GetLeaseDuration returns the time for which a node's contact counts for the fleet lease.
func GetLeaseDuration(values settings.Values) time.Duration {
	return min(settings.NodeOfflineTimeout.Get(values), MaxLeaseDuration)
}

// GetLeaseQuorum returns how many of nodeCount nodes must follow a cluster for it to answer customers:
// a quarter, and at least as many as a download needs, or a majority of a smaller fleet.
func GetLeaseQuorum(nodeCount int) int {
	return max(min(nodeCount/2+1, ids.RequiredPieces), nodeCount/4)
}

// GetUnlockQuorum returns how many of nodeCount nodes must follow a restore or an override for its unlock.
//
// Invariant: the other nodes are fewer than GetLeaseQuorum, also together with a seventh of nodeCount that has
// joined the lost history after the followers left it.
func GetUnlockQuorum(nodeCount int) int {
	grownCount := nodeCount + nodeCount/7
	return grownCount - GetLeaseQuorum(grownCount) + 1
}

// LeaseFleet is the nodes of which the fleet lease needs a quorum.
type LeaseFleet struct {
	// LastAlias is the highest alias that counts. A node with a final fact never does.
	LastAlias ids.NodeAlias
	// NodeCount is the argument of GetLeaseQuorum.
	NodeCount int
	// DepartedBitmap has a bit for each alias that had a final fact, so a reinstated node counts only in a later
	// LeaseFleet, as a new one does. It is a string to keep the type comparable.
	DepartedBitmap string
}

// IsProvisional reports whether these nodes never could store a segment, or are none. They are then replaced without their
// quorum, so they prove nothing to an unlock.
func (leaseFleet *LeaseFleet) IsProvisional() bool {
	// A restore or an override skips aliases, so LastAlias is only a bound.
	joinedCount := leaseFleet.NodeCount
	for _, departed := range []byte(leaseFleet.DepartedBitmap) {
		joinedCount += bits.OnesCount8(departed)
	}
	return min(joinedCount, int(leaseFleet.LastAlias)) < ids.MinimumCommitPieces || leaseFleet.NodeCount == 0
}

// HasDeparted reports whether DepartedBitmap has alias.
func (leaseFleet *LeaseFleet) HasDeparted(alias ids.NodeAlias) bool {
	return int(alias/8) < len(leaseFleet.DepartedBitmap) && leaseFleet.DepartedBitmap[alias/8]&(1<<(alias%8)) != 0
}

// HasAlias reports whether NodeCount includes the node with alias.
func (leaseFleet *LeaseFleet) HasAlias(alias ids.NodeAlias) bool {
	return alias <= leaseFleet.LastAlias && !leaseFleet.HasDeparted(alias)
}

// HasNode reports whether node counts.
func (leaseFleet *LeaseFleet) HasNode(node *Node) bool {
	return leaseFleet.HasAlias(node.Alias) && !node.Facts.IsFinal()
}

// NewLeaseFleet returns the LeaseFleet in which all of nodes count.
func NewLeaseFleet(nodes *Table) (leaseFleet LeaseFleet) {
	var bitmap []byte
	for node := range nodes.AllNodes() {
		leaseFleet.LastAlias = node.Alias
		if node.Facts.IsFinal() {
			bitmap = append(bitmap, make([]byte, int(node.Alias/8)+1-len(bitmap))...)
			bitmap[node.Alias/8] |= 1 << (node.Alias % 8)
		} else {
			leaseFleet.NodeCount++
		}
	}
	leaseFleet.DepartedBitmap = string(bitmap)
	return leaseFleet
}

// UnknownChangeCount is what a node reports until it has saved a result of CountChanges. A node of v0.4.0 reports 0.
const UnknownChangeCount = 1

// CountChanges returns the number of joins, departures and reinstatements that have led to nodes, which never falls.
// Each of reinstatementCount reinstatements has also erased a departure from nodes.
func CountChanges(nodes *Table, reinstatementCount int) int {
	changeCount := 2 * reinstatementCount
	for node := range nodes.AllNodes() {
		changeCount++
		if node.Facts.IsFinal() {
			changeCount++
		}
	}
	return changeCount
}
