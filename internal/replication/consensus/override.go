package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// overrideTicks is the lifetime of an override that has not produced a history, so that it cannot
	// affect a later, unrelated failure. An interrupted one keeps its replicas silent for that long.
	overrideTicks = 150
	// overrideTimeMargin is the longest lifetime of a write's ticket: four times settings.MaxUploadCommitTimeout.
	overrideTimeMargin = time.Hour
	// maxOverrideClockLead is how far a node's wall clock may be ahead of an override's epoch.
	maxOverrideClockLead = 10 * time.Minute
)

// OverrideRequest is an operator's statement that some members are stopped and will not answer.
type OverrideRequest struct {
	ExcludedMembers []string
	// Epoch is that of the new history, and equal on all members. It is at least the operator's Unix
	// time, because the excluded members may hold the history of an override that no other member knows.
	Epoch uint64
	// IsControlOnly leaves the shard groups unaffected.
	IsControlOnly bool
	// WallTime bounds the time of the lost entries, since replicated time starts at a wall
	// time and never advances faster.
	WallTime clustertime.Time
}

// override is a request in progress. A group without a leader executes it in three steps:
//
//  1. Each remaining replica joins: it becomes silent, so its log no longer changes.
//  2. All of them poll each other, and so agree on the best log. Its replica commits that log and a
//     configuration of the new epoch in one write.
//  3. That configuration keeps the replicas whose logs are prefixes of the best one. They adopt
//     the epoch and elect a leader. Every other replica is superseded, and rejoins under a new ID.
type override struct {
	OverrideRequest
	expiryTick int64
}

// Override starts a new history for each group without a leader. Entries that only the excluded members
// hold are lost. It must be called on every remaining member, and returns the affected groups.
func (n *Node) Override(request OverrideRequest) (affected []ids.GroupID, err error) {
	if err := n.checkOverride(request); err != nil {
		return nil, err
	}
	requested := &override{request, n.tickCount + overrideTicks}
	n.lastOverride = *requested
	for _, g := range n.groups {
		hasEarlierHistory := g.replicaID != 0 && g.installation == nil && g.epoch < request.Epoch
		if !hasEarlierHistory || request.IsControlOnly && g.id != ids.ControlGroup {
			continue
		}
		g.requestedOverride = requested
		if g.joinOverride(request.Epoch) {
			affected = append(affected, g.id)
		}
	}
	return affected, nil
}

func (n *Node) checkOverride(request OverrideRequest) error {
	for _, member := range request.ExcludedMembers {
		if n.IsReachable(member) {
			return fmt.Errorf("coordinator %q is reachable from %q; stop it before excluding it", member, n.name)
		}
	}
	for _, member := range n.listMemberNames() {
		if gossip := n.getGossip(member); gossip != nil && gossip.FeatureVersion < n.featureVersion {
			return fmt.Errorf("coordinator %q runs an older release than %q; upgrade it first", member, n.name)
		}
	}
	// The others need no member without a replica, so this one may know the epoch before its request arrives.
	highest := n.GetHighestEpoch()
	if request.Epoch < highest || request.Epoch == n.lastOverride.Epoch || request.Epoch > math.MaxUint64>>epochShift {
		return fmt.Errorf("epoch is %d, expected a 32-bit value above %d", request.Epoch, highest)
	}
	clockLead := time.Unix(0, int64(request.WallTime)).Sub(time.Unix(int64(request.Epoch), 0))
	if clockLead > maxOverrideClockLead {
		return fmt.Errorf("the clock of coordinator %q is %s ahead of the caller's, expected at most %s",
			n.name, clockLead.Round(time.Second), maxOverrideClockLead)
	}
	return nil
}

func (n *Node) isExcluded(member string) bool {
	return n.tickCount < n.lastOverride.expiryTick && slices.Contains(n.lastOverride.ExcludedMembers, member)
}

// GetHighestEpoch returns the highest epoch of any history or override that the node knows of.
func (n *Node) GetHighestEpoch() uint64 {
	highest := n.lastOverride.Epoch
	for _, g := range n.groups {
		highest = max(highest, g.epoch, g.tombstone.GetEpoch(), g.getKnownConfiguration().GetEpoch())
	}
	return highest
}

// joinOverride reports whether the replica has now joined the override of epoch. It is also called for
// each poll of a replica that has joined, because the members notice the loss of a leader at different times.
func (g *group) joinOverride(epoch uint64) bool {
	requested := g.requestedOverride
	if requested == nil || requested.Epoch != epoch || g.findLeader() != "" {
		return false
	}
	g.requestedOverride = nil
	g.supersededBy = ""
	g.becomePassive()
	g.recovery.override = requested
	g.logger.Warn("operator override of recovery", "excluded_members", requested.ExcludedMembers)
	return true
}

func (g *group) expireOverride() {
	hasExpired := func(o *override) bool { return o != nil && g.node.tickCount >= o.expiryTick }
	if hasExpired(g.requestedOverride) {
		g.requestedOverride = nil
	}
	if g.recovery != nil && hasExpired(g.recovery.override) {
		g.recovery.override = nil
	}
}

// getOverrideEpoch returns the epoch of the override that the replica has joined, or zero.
func (g *group) getOverrideEpoch() uint64 {
	if g.recovery == nil || g.recovery.override == nil {
		return 0
	}
	return g.recovery.override.Epoch
}

// listUnjoined returns the remaining members that have not answered, or whose logs may still change.
func (g *group) listUnjoined(configuration *pb.Configuration, replies map[string]*pb.PollReply) []string {
	excluded := g.recovery.override.ExcludedMembers
	return slices.DeleteFunc(g.listOtherMembers(configuration, g.node.listMemberNames()), func(member string) bool {
		if reply := replies[member]; reply != nil {
			return reply.ReplicaId == 0 || reply.OverrideEpoch != 0
		}
		return slices.Contains(excluded, member)
	})
}

// advanceOverride takes step 2 or 3, if the replies allow it.
func (g *group) advanceOverride() {
	r := g.recovery
	configuration := g.getPolledConfiguration()
	if configuration.Epoch >= r.override.Epoch {
		if configuration.Epoch == r.override.Epoch && findReplica(configuration, g.replicaID) != nil {
			g.enterEpoch(configuration)
		}
		return
	}
	if len(g.pendingWrites) > 0 || len(g.listUnjoined(configuration, r.replies)) > 0 {
		return
	}
	replies := maps.Clone(r.replies)
	replies[g.node.name] = g.describeLog()
	maps.DeleteFunc(replies, func(_ string, reply *pb.PollReply) bool { return reply.OverrideEpoch == 0 })
	bestMember := slices.MaxFunc(slices.Sorted(maps.Keys(replies)), func(left, right string) int {
		return cmp.Or(
			compareConfigurations(findHeldConfiguration(replies[left], replies), findHeldConfiguration(replies[right], replies)),
			getLastEntry(replies[left]).compare(getLastEntry(replies[right])),
		)
	})
	if bestMember == g.node.name {
		g.forceConfiguration(replies)
	}
}

// findHeldConfiguration returns the newest configuration in the log of reply that any of replies knows to be committed.
// A crash can lose the commit index, so the longest log may be one whose replica reports an older configuration.
func findHeldConfiguration(reply *pb.PollReply, replies map[string]*pb.PollReply) *pb.Configuration {
	for _, later := range slices.Backward(reply.LaterConfigurations) {
		for _, other := range replies {
			if other.Epoch == reply.Epoch && proto.Equal(other.Configuration, later) {
				return later
			}
		}
	}
	return reply.Configuration
}

// forceConfiguration commits the whole local log, the program's feature version with the new time, and a
// configuration of the new epoch. The configuration is last, so every leader of that epoch has all of them.
func (g *group) forceConfiguration(replies map[string]*pb.PollReply) {
	request := g.recovery.override.OverrideRequest
	versionEntry := &raftpb.Entry{Data: encodeFeatureVersionEntry(g.node.featureVersion)}
	stampEntry(versionEntry.Data, g.getTimeAfterOverride(request.WallTime), 0)
	forced := &pb.Configuration{
		Epoch: request.Epoch, NextReplicaId: request.Epoch << epochShift, Replicas: g.listKeptReplicas(replies),
		AbsentMembers: g.node.listMemberNames(),
	}
	updateAbsentMembers(forced)
	entries := []*raftpb.Entry{versionEntry, encodeConfigurationEntry(forced)}
	for _, reply := range replies {
		g.term = max(g.term, reply.Term+1)
	}
	g.commitIndex = g.log.getLast().index
	for _, entry := range entries {
		g.commitIndex++
		entry.Term = new(g.term)
		entry.Index = new(g.commitIndex)
	}
	g.epoch = request.Epoch
	g.appendToLog(entries)
	configuration := g.getCommittedConfiguration()
	g.enterEpoch(configuration)
	voters, _ := listMembers(configuration)
	g.logger.Warn("forced a configuration", "epoch", g.epoch, "voters", voters)
}

// getTimeAfterOverride expires every ticket of a shard. The lost entries may have closed some, and garbage
// collection may have removed their pieces. Control time decides pay, and no write depends on it.
func (g *group) getTimeAfterOverride(wallTime clustertime.Time) clustertime.Time {
	lastTime := clustertime.Time(g.previewState(g.log.getLast().index).Time)
	if g.id == ids.ControlGroup {
		return lastTime
	}
	return max(lastTime, wallTime).Add(overrideTimeMargin)
}

// listKeptReplicas returns this replica, as a voter, and those whose logs are prefixes of its own.
// Equal positions imply equal entries only within one history.
func (g *group) listKeptReplicas(replies map[string]*pb.PollReply) []*pb.Replica {
	configuration := g.getCommittedConfiguration()
	kept := []*pb.Replica{{Id: g.replicaID, Member: g.node.name, IsVoter: true}}
	for _, replica := range configuration.Replicas {
		reply := replies[replica.Member]
		if replica.Member == g.node.name || reply.GetReplicaId() != replica.Id {
			continue
		}
		isSameHistory := reply.Epoch == g.epoch && compareConfigurations(reply.Configuration, configuration) == 0
		if isSameHistory && reply.OverrideEpoch == g.getOverrideEpoch() && g.log.contains(getLastEntry(reply)) {
			kept = append(kept, &pb.Replica{Id: replica.Id, Member: replica.Member, IsVoter: replica.IsVoter})
		}
	}
	return kept
}

// enterEpoch ends the override. The replica supports only the candidates that have configuration.
func (g *group) enterEpoch(configuration *pb.Configuration) {
	g.epoch = configuration.Epoch
	g.recovery = g.newRecovery(phasePolled)
	g.recovery.bestLog = getPosition(configuration)
	g.startRaft(configuration.Term)
}
