package fleet

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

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

func TestSkippedAliasesDoNotEndAProvisionalFleet(t *testing.T) {
	var nodes []Node
	for index := range ids.MinimumCommitPieces {
		nodes = append(nodes, Node{Alias: ids.NodeAlias(10_001 + index), Facts: Disqualified * Facts(index%2)})
		leaseFleet := NewLeaseFleet(new(Table).WithChanges(1, nodes))
		if expected := len(nodes) < ids.MinimumCommitPieces; leaseFleet.IsProvisional() != expected {
			t.Errorf("IsProvisional is %t after %d joins, expected %t", !expected, len(nodes), expected)
		}
	}
}
