package replication

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/fitness"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// ReplicaState is the role of a coordinator in one group.
type ReplicaState string

// The values of ReplicaState.
const (
	// ReplicaAbsent means that the coordinator has no replica of the group.
	ReplicaAbsent ReplicaState = "absent"
	// ReplicaPassive means that the replica has restarted and has not recovered yet.
	ReplicaPassive   ReplicaState = "passive"
	ReplicaLearner   ReplicaState = "learner"
	ReplicaFollower  ReplicaState = "follower"
	ReplicaCandidate ReplicaState = "candidate"
	ReplicaLeader    ReplicaState = "leader"
)

// Status is one coordinator's local knowledge of the cluster.
type Status struct {
	Name    string         `json:"name"`
	Members []MemberStatus `json:"members"`
	// Groups is indexed by ids.GroupID.
	Groups    []GroupStatus           `json:"groups"`
	Fitness   consensus.FitnessStatus `json:"fitness"`
	DiskSpace DiskSpace               `json:"disk_space"`
	Zones     []*pb.ZoneStatus        `json:"zones"`
}

// MemberStatus is the state of one coordinator.
type MemberStatus struct {
	Member
	// IsReachable reports whether the member was heard from recently. It is true
	// for the local member.
	IsReachable bool `json:"reachable"`
	// IsLeaving reports that the member was removed and still has replicas.
	IsLeaving bool `json:"leaving,omitempty"`
}

// GroupStatus is the local view of one group.
type GroupStatus struct {
	ID ids.GroupID `json:"id"`
	// Leader is the name of the member that is believed to lead, or empty. It is
	// also known for groups without a local replica.
	Leader string       `json:"leader"`
	State  ReplicaState `json:"state"`
	// WaitReason explains why the replica is passive or the group has no leader.
	WaitReason string `json:"wait_reason,omitempty"`
	// Term is the term of Leader, or the local replica's term if there is no leader.
	Term         uint64 `json:"term"`
	AppliedIndex uint64 `json:"applied_index"`
	// Voters and Learners are member names.
	Voters   []string `json:"voters"`
	Learners []string `json:"learners,omitempty"`
	// CurrentVoters are the Voters that can acknowledge an entry.
	CurrentVoters []string `json:"current_voters"`
}

var replicaStates = map[pb.ReplicaState]ReplicaState{
	pb.ReplicaState_REPLICA_STATE_ABSENT:    ReplicaAbsent,
	pb.ReplicaState_REPLICA_STATE_PASSIVE:   ReplicaPassive,
	pb.ReplicaState_REPLICA_STATE_LEARNER:   ReplicaLearner,
	pb.ReplicaState_REPLICA_STATE_FOLLOWER:  ReplicaFollower,
	pb.ReplicaState_REPLICA_STATE_CANDIDATE: ReplicaCandidate,
	pb.ReplicaState_REPLICA_STATE_LEADER:    ReplicaLeader,
}

// GetStatus returns the local view of the cluster. It does not wait for I/O.
func (h *Host) GetStatus() Status {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	status := Status{Name: h.config.Name, Fitness: h.getFitnessStatus(), DiskSpace: h.diskSpace, Zones: h.node.ListZones()}
	for _, member := range h.listMembers() {
		status.Members = append(status.Members, MemberStatus{
			Member: member, IsReachable: h.node.IsReachable(member.Name),
			IsLeaving: consensus.FindMember(h.node.GetMembership(), member.Name).GetIsLeaving(),
		})
	}
	for id := range ids.GroupID(len(h.groups)) {
		group := h.node.GetGroupStatus(id)
		status.Groups = append(status.Groups, GroupStatus{
			ID: id, Leader: group.Leader, State: replicaStates[group.State], WaitReason: group.WaitReason,
			Term: group.Term, AppliedIndex: group.AppliedIndex, Voters: group.Voters, Learners: group.Learners,
			CurrentVoters: h.node.ListCurrentVoters(id),
		})
	}
	return status
}

// Topology is the part of Status that routes requests.
type Topology struct {
	Name    string
	Members []Member
	// Groups is indexed by ids.GroupID.
	Groups []GroupLeader
	// IsDemoted reports that the local member is unfit to lead.
	IsDemoted bool
}

// GroupLeader is the part of Topology for one group. Leader and Term are those of GroupStatus.
type GroupLeader struct {
	Leader string
	Term   uint64
	// AcceptsFollowerReads reports that the local replica is a follower that serves WithFollowerReads.
	AcceptsFollowerReads bool
}

// GetTopology is much cheaper than GetStatus. Every router polls it during a failover or an overload.
func (h *Host) GetTopology() Topology {
	topology := Topology{Name: h.config.Name, Groups: make([]GroupLeader, len(h.groups))}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	topology.Members = h.listMembers()
	topology.IsDemoted = fitness.IsDemoted(h.node.GetFitnessStatus().State)
	for id := range ids.GroupID(len(h.groups)) {
		leader, term := h.node.GetLeader(id)
		topology.Groups[id] = GroupLeader{Leader: leader, Term: term, AcceptsFollowerReads: h.node.AcceptsFollowerReads(id)}
	}
	return topology
}

// ListMembers returns the members of GetStatus, at a cost that does not grow with the shard count.
func (h *Host) ListMembers() []Member {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.listMembers()
}
