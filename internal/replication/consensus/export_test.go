package consensus

// RemovePassivity makes the replicas of a new node trust their disks, as plain Raft does.
func RemovePassivity(node *Node) {
	for _, g := range node.groups {
		if g.recovery != nil {
			g.recovery = nil
			g.startRaft(g.term)
		}
	}
}
