package consensus

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func findReplica(configuration *pb.Configuration, id uint64) *pb.Replica {
	for _, replica := range configuration.GetReplicas() {
		if replica.Id == id {
			return replica
		}
	}
	return nil
}

func hasMember(configuration *pb.Configuration, member string) bool {
	return slices.ContainsFunc(configuration.GetReplicas(), func(replica *pb.Replica) bool {
		return replica.Member == member
	})
}

func updateAbsentMembers(configuration *pb.Configuration) {
	configuration.AbsentMembers = slices.DeleteFunc(configuration.AbsentMembers, func(member string) bool {
		return hasMember(configuration, member)
	})
}

func compareConfigurations(left, right *pb.Configuration) int {
	return cmp.Or(cmp.Compare(left.GetEpoch(), right.GetEpoch()), cmp.Compare(left.GetIndex(), right.GetIndex()))
}

func isNewerConfiguration(candidate, other *pb.Configuration) bool {
	return compareConfigurations(candidate, other) > 0
}

// getPosition returns the entry that holds configuration.
func getPosition(configuration *pb.Configuration) position {
	return position{configuration.Term, configuration.Index}
}

func (g *group) isSoleVoter(configuration *pb.Configuration) bool {
	return countVoters(configuration) == 1 && findReplica(configuration, g.replicaID).GetIsVoter()
}

// getCommittedConfiguration includes committed entries that are not applied yet.
func (g *group) getCommittedConfiguration() *pb.Configuration {
	if g.applied == nil {
		return g.tombstone
	}
	if configurations := g.listConfigurations(g.applied.Index, g.commitIndex); len(configurations) > 0 {
		return configurations[len(configurations)-1]
	}
	return g.applied.Configuration
}

// getEpochAt returns the epoch of the configuration in effect at index, which the log must contain.
func (g *group) getEpochAt(index uint64) uint64 {
	if configurations := g.listConfigurations(g.log.base.index, index); len(configurations) > 0 {
		return configurations[len(configurations)-1].Epoch
	}
	return g.log.baseEpoch
}

// listConfigurations returns those of the log entries with after < index <= through.
func (g *group) listConfigurations(after, through uint64) (configurations []*pb.Configuration) {
	for _, entry := range g.log.getRange(after, through) {
		if isConfigurationEntry(entry) {
			configuration, err := decodeConfigurationEntry(entry)
			if err != nil {
				panic(fmt.Sprintf("entry %d of group %s: %v", entry.GetIndex(), g.id, err))
			}
			configurations = append(configurations, configuration)
		}
	}
	return configurations
}

// previewState returns the state, without rows, that applying the log through index will produce.
func (g *group) previewState(index uint64) *pb.AppliedState {
	skipCommand := func(*pb.AppliedState, []byte) (any, error) { return nil, nil }
	result, err := ApplyEntries(g.applied, g.log.getRange(g.applied.Index, index), math.MaxUint32, skipCommand)
	if err != nil {
		return g.applied // The ApplyTask of these entries reports the error.
	}
	return result.State
}

// applyConfiguration passes the difference between two configurations to Raft.
func (g *group) applyConfiguration(previous, next *pb.Configuration) {
	g.node.isGossipDue = true
	if isJoint(previous) {
		g.raft.ApplyConfChange(&raftpb.ConfChangeV2{})
		previous = completeTransitions(previous) // It differs from next only after an override.
	}
	if isJoint(next) {
		g.raft.ApplyConfChange(convertToJointChange(next))
		return
	}
	// Removals come last, so that there is always a voter.
	applyChange := func(kind raftpb.ConfChangeType, id uint64) {
		g.raft.ApplyConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: new(id)})
	}
	for _, replica := range next.Replicas {
		switch old := findReplica(previous, replica.Id); {
		case old != nil && old.IsVoter == replica.IsVoter:
		case replica.IsVoter:
			applyChange(raftpb.ConfChangeAddNode, replica.Id)
		default:
			applyChange(raftpb.ConfChangeAddLearnerNode, replica.Id)
		}
	}
	for _, replica := range previous.Replicas {
		if findReplica(next, replica.Id) == nil {
			applyChange(raftpb.ConfChangeRemoveNode, replica.Id)
		}
	}
}

// senderTable maps the IDs of the replicas that have sent messages to their
// members, because a lagging replica's configuration may lack them.
type senderTable map[uint64]string

func (t *senderTable) remember(id uint64, member string) {
	if *t == nil {
		*t = senderTable{}
	}
	(*t)[id] = member
}

func (g *group) findMember(id uint64) string {
	if replica := findReplica(g.applied.GetConfiguration(), id); replica != nil {
		return replica.Member
	}
	return g.senders[id]
}
