package consensus

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// MaxMemberCount bounds the all-to-all gossip.
const MaxMemberCount = 128

// FindMember returns the member called name, or nil.
func FindMember(membership *pb.Membership, name string) *pb.Member {
	for _, member := range membership.GetMembers() {
		if member.Name == name {
			return member
		}
	}
	return nil
}

// NewMembership assigns groupCount groups to members in rotation, so that both
// the replicas and the first voters, which campaign first, are spread evenly.
func NewMembership(members []*pb.Member, groupCount, replicaCount int) *pb.Membership {
	membership := &pb.Membership{Version: 1, ReplicaCount: uint32(replicaCount), Members: members}
	for group := range groupCount {
		assignment := &pb.Assignment{}
		for offset := range min(replicaCount, len(members)) {
			assignment.Voters = append(assignment.Voters, members[(group+offset)%len(members)].Name)
		}
		membership.Assignments = append(membership.Assignments, assignment)
	}
	rebalanceAssignments(membership)
	return membership
}

// NewInitialReplica returns the replica of group that the founding member name
// starts with. Its State is nil if the member has none.
func NewInitialReplica(
	membership *pb.Membership, group ids.GroupID, name string, clusterID uint64, start clustertime.Time,
) StoredReplica {
	// The state starts at index 1, so that no log reaches back to an empty replica.
	configuration := &pb.Configuration{Index: 1, Term: 1, NextReplicaId: uint64(len(membership.Members)) + 1}
	var replicaID uint64
	for index, member := range membership.Members {
		isVoter := slices.Contains(membership.Assignments[group].Voters, member.Name)
		if !isVoter && group != ids.ControlGroup {
			continue
		}
		configuration.Replicas = append(
			configuration.Replicas, &pb.Replica{Id: uint64(index) + 1, Member: member.Name, IsVoter: isVoter},
		)
		if member.Name == name {
			replicaID = uint64(index) + 1
		}
	}
	if replicaID == 0 {
		return StoredReplica{}
	}
	state := &pb.AppliedState{
		Index:          1,
		Term:           1,
		Time:           int64(start),
		FeatureVersion: 1,
		ClusterId:      clusterID,
		Configuration:  configuration,
	}
	if group == ids.ControlGroup {
		state.Membership = membership
	}
	return StoredReplica{ReplicaID: replicaID, State: state}
}

// MembershipChange edits a copy of the membership. Each change is idempotent.
type MembershipChange func(membership *pb.Membership) error

// AddMember adds a coordinator, or cancels its removal.
func AddMember(name, address string) MembershipChange {
	return func(membership *pb.Membership) error {
		member := FindMember(membership, name)
		if member == nil {
			return setMember(membership, name, address)
		}
		if member.Address != address {
			return fmt.Errorf("coordinator %q exists with address %s; use replace to change its address",
				name, member.Address)
		}
		member.IsLeaving = false
		return nil
	}
}

// RemoveMember moves a coordinator's replicas to the others. Unless allowFewerReplicas
// is set, it fails if that would leave fewer members than the replica count.
func RemoveMember(name string, allowFewerReplicas bool) MembershipChange {
	return func(membership *pb.Membership) error {
		member := FindMember(membership, name)
		if member == nil {
			return fmt.Errorf("coordinator %q is not a member", name)
		}
		if member.IsLeaving {
			return nil
		}
		member.IsLeaving = true
		remainingCount := len(listStayingMembers(membership))
		if remainingCount == 0 {
			return fmt.Errorf("coordinator %q is the last member", name)
		}
		if !member.IsFailed {
			remainingCount = len(listStayingMembers(omitFailedMembers(membership)))
		}
		if remainingCount < int(membership.ReplicaCount) && !allowFewerReplicas {
			return fmt.Errorf(
				"removing %q would leave %d coordinators for %d replicas; add or replace one, or allow fewer replicas",
				name, remainingCount, membership.ReplicaCount,
			)
		}
		return nil
	}
}

// ReplaceMember gives the assignments and the zone of oldName to a new coordinator. If the
// names are equal, it only changes the address.
func ReplaceMember(oldName, newName, address string) MembershipChange {
	return func(membership *pb.Membership) error {
		old := FindMember(membership, oldName)
		existing := FindMember(membership, newName)
		switch {
		case existing != nil && existing.Address == address && (old == nil || old.IsLeaving):
			return nil
		case old == nil:
			return fmt.Errorf("coordinator %q is not a member", oldName)
		case oldName == newName:
			return setMember(membership, newName, address)
		case existing != nil:
			return fmt.Errorf("coordinator %q is already a member", newName)
		}
		old.IsLeaving = true
		for _, assignment := range membership.Assignments {
			if index := slices.Index(assignment.Voters, oldName); index >= 0 {
				assignment.Voters[index] = newName
			}
		}
		if err := setMember(membership, newName, address); err != nil {
			return err
		}
		FindMember(membership, newName).Zone = old.Zone
		return nil
	}
}

// SetReplicaCount changes the number of voters per group.
func SetReplicaCount(replicaCount int) MembershipChange {
	return func(membership *pb.Membership) error {
		if memberCount := len(listStayingMembers(membership)); replicaCount < 1 || replicaCount > memberCount {
			return fmt.Errorf("replica count is %d, expected 1 to the number of coordinators, %d",
				replicaCount, memberCount)
		}
		workingCount := len(listStayingMembers(omitFailedMembers(membership)))
		if replicaCount > max(workingCount, int(membership.ReplicaCount)) {
			return fmt.Errorf("replica count is %d, but only %d coordinators have not failed", replicaCount, workingCount)
		}
		membership.ReplicaCount = uint32(replicaCount)
		return nil
	}
}

func setMember(membership *pb.Membership, name, address string) error {
	for _, other := range membership.Members {
		if other.Address == address && other.Name != name && !other.IsLeaving {
			return fmt.Errorf("address %s belongs to coordinator %q", address, other.Name)
		}
	}
	member := FindMember(membership, name)
	if member == nil {
		if len(membership.Members) >= MaxMemberCount {
			return fmt.Errorf("the cluster has %d coordinators, which is the limit", MaxMemberCount)
		}
		member = &pb.Member{Name: name}
		membership.Members = append(membership.Members, member)
	}
	member.Address = address
	member.OverridesConfiguredAddress = true
	return nil
}

func listStayingMembers(membership *pb.Membership) (names []string) {
	for _, member := range membership.Members {
		if !member.IsLeaving {
			names = append(names, member.Name)
		}
	}
	return names
}

// omitFailedMembers returns the members that have not failed and the replica count, without assignments.
func omitFailedMembers(membership *pb.Membership) *pb.Membership {
	members := slices.DeleteFunc(slices.Clone(membership.Members), (*pb.Member).GetIsFailed)
	return &pb.Membership{Members: members, ReplicaCount: membership.ReplicaCount}
}

// changeMembership returns the version that follows current. Its substitutions need Node.assignSubstitutes.
func changeMembership(current *pb.Membership, change MembershipChange) (*pb.Membership, error) {
	next := proto.CloneOf(current)
	if err := change(next); err != nil {
		return nil, err
	}
	if err := CheckZonesComplete(next); err != nil {
		return nil, err
	}
	keepSubstitutesOfLeavingMembers(next)
	rebalanceAssignments(next)
	next.Version++
	return next, nil
}

// ChangeMembership replicates change through the control group, which this node
// must lead. A refused change completes with an error as its result.
func (n *Node) ChangeMembership(change MembershipChange, complete Completion) {
	control := n.groups[ids.ControlGroup]
	if !control.isServing() {
		complete(nil, ErrNotLeader)
		return
	}
	next, err := changeMembership(control.applied.Membership, change)
	if err != nil {
		complete(err, nil)
		return
	}
	n.assignSubstitutes(next)
	control.propose(encodeEntry(kindMembership, marshalMessage(next)), complete)
}

// departureTicks bounds the wait for a removed member to delete its replicas, which a hung disk prevents.
const departureTicks = 150

// dropDepartedMembers removes a leaving member from the list once it is in no
// group's configuration and, if it runs, has had the time to delete its replicas.
func (n *Node) dropDepartedMembers() {
	if n.groups[ids.ControlGroup].leadership == nil {
		clear(n.departureDeadlines)
		return
	}
	for _, member := range n.membership.Members {
		if !n.checkDeparture(member) {
			continue
		}
		n.ChangeMembership(func(membership *pb.Membership) error {
			membership.Members = slices.DeleteFunc(membership.Members, func(other *pb.Member) bool {
				return other.Name == member.Name && other.IsLeaving
			})
			return nil
		}, ignoreCompletion)
		return
	}
}

// checkDeparture updates the deadline of member, and reports whether it may be dropped.
func (n *Node) checkDeparture(member *pb.Member) bool {
	if !member.IsLeaving || slices.ContainsFunc(n.groups, func(g *group) bool { return g.mayInvolve(member.Name) }) {
		delete(n.departureDeadlines, member.Name)
		return false
	}
	if n.departureDeadlines[member.Name] == 0 {
		n.departureDeadlines[member.Name] = n.tickCount + departureTicks
	}
	hasReplica := slices.ContainsFunc(n.getGossip(member.Name).GetGroups(), func(report *pb.GroupReport) bool {
		return report.ReplicaId != 0
	})
	return !hasReplica || n.tickCount >= n.departureDeadlines[member.Name]
}

func (g *group) mayInvolve(member string) bool {
	leader := g.findLeader()
	isLeaderInformed := leader == g.node.name ||
		g.node.getGossip(leader).GetMembershipVersion() == g.node.membership.Version
	return !isLeaderInformed || hasMember(g.getKnownConfiguration(), member)
}
