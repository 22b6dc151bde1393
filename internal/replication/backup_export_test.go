package replication

import "math"

// CountFewestHolders returns the lowest number of replicas that hold a group of snapshot.
func (snapshot *ClusterSnapshot) CountFewestHolders() int {
	holderCount := math.MaxInt
	for _, holders := range snapshot.holders {
		holderCount = min(holderCount, len(holders))
	}
	return holderCount
}
