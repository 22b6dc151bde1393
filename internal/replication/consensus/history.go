package consensus

import "slices"

// observeHistory takes the epoch and the index of a configuration that member knows to be committed. If the
// local replica has another, earlier history, it may hold committed entries that the group has discarded. Raft
// cannot remove those, so the replica acts as an empty one until a leader replaces it or it joins an override.
func (g *group) observeHistory(member string, epoch, configurationIndex uint64) {
	if g.getUsableReplicaID() == 0 || g.installation != nil || g.getOverrideEpoch() != 0 {
		return
	}
	if epoch < g.epoch || epoch == g.epoch && !g.hasLostOwnConfiguration(configurationIndex) {
		return
	}
	g.logger.Warn("another coordinator has a later history; waiting for a new replica",
		"member", member, "epoch", epoch, "local_epoch", g.epoch)
	g.supersededBy = member
	g.becomePassive()
	g.node.isGossipDue = true
}

// hasLostOwnConfiguration recognizes the old disk of a sole voter, which may have committed entries alone
// since its rollback. Only that voter can have proposed the next configuration, so an intact log has it.
func (g *group) hasLostOwnConfiguration(configurationIndex uint64) bool {
	if configurationIndex <= g.applied.Configuration.Index {
		return false
	}
	g.processReady()
	committed := g.getCommittedConfiguration()
	if committed.Epoch != g.epoch || configurationIndex <= committed.Index || !g.isSoleVoter(committed) {
		return false
	}
	isUncommitted := g.commitIndex < configurationIndex && configurationIndex <= g.log.getLast().index
	return !isUncommitted ||
		!slices.ContainsFunc(g.log.getRange(configurationIndex-1, configurationIndex), isConfigurationEntry)
}

// getUsableReplicaID returns the ID that the replica reports to its peers.
func (g *group) getUsableReplicaID() uint64 {
	if g.supersededBy != "" {
		return 0
	}
	return g.replicaID
}
