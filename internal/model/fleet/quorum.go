package fleet

import "github.com/nimbara/nimbara/internal/model/ids"

// GetLeaseQuorum returns how many of nodeCount nodes must follow a cluster for it to accept customers' writes:
// a quarter, and at least as many as an upload needs, or a majority of a smaller fleet.
func GetLeaseQuorum(nodeCount int) int {
	return max(min(nodeCount/2+1, ids.MinimumCommitPieces), nodeCount/4)
}

// GetUnlockQuorum returns how many of nodeCount nodes must follow a restore or an override for its unlock.
//
// Invariant: the other nodes are fewer than GetLeaseQuorum, also together with a seventh of nodeCount that has
// joined the lost history after the followers left it.
func GetUnlockQuorum(nodeCount int) int {
	grownCount := nodeCount + nodeCount/7
	return grownCount - GetLeaseQuorum(grownCount) + 1
}
