package adminpb

import "github.com/nimbara/nimbara/internal/model/fleet"

// CountUploadTargets returns the number of nodes that accept new pieces, or, with
// distinctSubnets, the number of their subnets. An upload needs ids.MinimumCommitPieces.
func CountUploadTargets(nodes []*NodeStatus, distinctSubnets bool) int {
	nodeCount, subnets := 0, map[uint64]struct{}{}
	for _, node := range nodes {
		if fleet.Facts(node.Record.GetFacts()).IsSelectable() {
			nodeCount++
			subnets[node.Record.GetSubnet()] = struct{}{}
		}
	}
	if distinctSubnets {
		return len(subnets)
	}
	return nodeCount
}
