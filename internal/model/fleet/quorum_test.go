package fleet

import "testing"

func TestNodesOutsideAnUnlockQuorumGrantNoLease(t *testing.T) {
	for nodeCount := range 50_001 {
		unlockQuorum := GetUnlockQuorum(nodeCount)
		if unlockQuorum > nodeCount {
			t.Fatalf("the unlock quorum of %d nodes is %d, expected at most all", nodeCount, unlockQuorum)
		}
		remainingCount := nodeCount - unlockQuorum
		for _, joinedCount := range []int{0, nodeCount / 14, nodeCount / 7} {
			if quorum := GetLeaseQuorum(nodeCount + joinedCount); remainingCount+joinedCount >= quorum {
				t.Fatalf("%d of %d nodes and %d new ones reach the lease quorum %d",
					remainingCount, nodeCount, joinedCount, quorum)
			}
		}
	}
}
