package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// overrideTicks is the lifetime of an override that has not produced a leader, so
// that it cannot affect a later, unrelated failure.
const overrideTicks = 600

// overrideTimeMargin exceeds the lifetime of a write's ticket, up to three times the
// default of upload.commit_timeout.
const overrideTimeMargin = time.Hour

// timeFloor is the time at which an overridden shard continues. The lost entries may
// have closed tickets, and garbage collection may have removed their pieces, so no
// ticket from before the override may be valid after it.
type timeFloor struct {
	time       clustertime.Time
	expiryTick int64
}

// getStartTime returns the group's time at the start of a leadership.
func (g *group) getStartTime() clustertime.Time {
	if g.node.tickCount < g.timeFloor.expiryTick {
		return max(clustertime.Time(g.applied.Time), g.timeFloor.time)
	}
	return clustertime.Time(g.applied.Time)
}

// override is an operator's statement that some members will not answer.
type override struct {
	excluded   []string
	expiryTick int64
}

func (o *override) excludes(member string) bool {
	return o != nil && slices.Contains(o.excluded, member)
}

// Override makes each local replica whose group has no leader recover without the
// excluded members. If the other voters are no quorum, the replica with the best
// log becomes the only voter. Entries that only the excluded members hold are lost.
// It must be called on every remaining member, and returns the affected groups.
// isControlOnly leaves the shard groups unaffected. wallTime bounds the time of the
// lost entries, since replicated time starts at a wall time and never advances faster.
func (n *Node) Override(
	excluded []string, isControlOnly bool, wallTime clustertime.Time,
) (affected []ids.GroupID, err error) {
	for _, member := range excluded {
		if n.IsReachable(member) {
			return nil, fmt.Errorf("coordinator %q is reachable from %q; stop it before excluding it", member, n.name)
		}
	}
	for _, g := range n.groups {
		if g.replicaID == 0 || g.findLeader() != "" || isControlOnly && g.id != ids.ControlGroup {
			continue
		}
		if g.recovery == nil {
			g.recovery = g.newRecovery(phasePolled)
		}
		g.recovery.override = &override{excluded: excluded, expiryTick: n.tickCount + overrideTicks}
		g.recovery.replies = map[string]*pb.PollReply{}
		if g.id != ids.ControlGroup { // Control time decides pay, and no write depends on it.
			g.timeFloor = timeFloor{
				max(clustertime.Time(g.applied.Time), wallTime).Add(overrideTimeMargin),
				g.recovery.override.expiryTick,
			}
		}
		g.logger.Warn("operator override of recovery", "excluded_members", excluded)
		affected = append(affected, g.id)
	}
	return affected, nil
}

func (g *group) expireOverride() {
	if r := g.recovery; r != nil && r.override != nil && g.node.tickCount >= r.override.expiryTick {
		r.override = nil
	}
}

// forceConfiguration commits the whole local log and a configuration of a new
// epoch, if this replica has the best log. The others then rejoin under new IDs.
func (g *group) forceConfiguration(
	configuration *pb.Configuration, replies map[string]*pb.PollReply, highestTerm uint64,
) {
	var best *pb.PollReply
	for _, replica := range configuration.Replicas {
		reply := replies[replica.Member]
		if reply.GetReplicaId() == replica.Id && (best == nil || getLastEntry(reply).compare(getLastEntry(best)) > 0) {
			best = reply
		}
	}
	if best.ReplicaId != g.replicaID {
		return
	}
	g.stopRaft()
	g.epoch = configuration.Epoch + 1
	entry := encodeConfigurationEntry(&pb.Configuration{
		Epoch: g.epoch, NextReplicaId: g.epoch << epochShift,
		Replicas: []*pb.Replica{{Id: g.replicaID, Member: g.node.name, IsVoter: true}},
	})
	g.term = highestTerm + 1
	g.commitIndex = g.log.getLast().index + 1
	entry.Term = new(g.term)
	entry.Index = new(g.commitIndex)
	g.appendToLog([]*raftpb.Entry{entry})
	g.recovery = g.newRecovery(phasePolled)
	g.startRaft(g.term)
	g.logger.Warn("forced a configuration with this replica as the only voter", "epoch", g.epoch)
}
