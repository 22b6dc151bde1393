package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// SetZones assigns the members that are the keys of zones.
func SetZones(zones map[string]string) MembershipChange {
	return func(membership *pb.Membership) error {
		for _, name := range slices.Sorted(maps.Keys(zones)) {
			member := FindMember(membership, name)
			if member == nil {
				return fmt.Errorf("coordinator %q is not a member", name)
			}
			member.Zone = zones[name]
		}
		return nil
	}
}

// CheckZonesComplete returns an error if only some of the staying members have a zone.
func CheckZonesComplete(membership *pb.Membership) error {
	names := listStayingMembers(membership)
	namesWithoutZone := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return FindMember(membership, name).Zone != ""
	})
	if len(namesWithoutZone) > 0 && len(namesWithoutZone) < len(names) {
		return fmt.Errorf("the coordinators %q have no zone, expected a zone for every coordinator or for none",
			namesWithoutZone)
	}
	return nil
}

// SurvivesZoneLoss reports whether the staying members can give each group a minority of its voters in every zone.
func SurvivesZoneLoss(membership *pb.Membership) bool {
	planner := newAssignmentPlanner(membership)
	return planner.zoneLimit == getLargestMinority(planner.voterCount)
}

// PreserveZoneSurvival refuses change if SurvivesZoneLoss holds before it and not after it, either while the failed
// members are absent or after their return.
func PreserveZoneSurvival(change MembershipChange) MembershipChange {
	return func(membership *pb.Membership) error {
		previous := proto.CloneOf(membership)
		if err := cmp.Or(change(membership), CheckZonesComplete(membership)); err != nil {
			return err
		}
		return cmp.Or(
			checkZoneSurvival(previous, membership),
			checkZoneSurvival(omitFailedMembers(previous), omitFailedMembers(membership)),
		)
	}
}

func checkZoneSurvival(previous, changed *pb.Membership) error {
	if !SurvivesZoneLoss(previous) || SurvivesZoneLoss(changed) {
		return nil
	}
	planner := newAssignmentPlanner(changed)
	return fmt.Errorf("one zone would hold %d of a group's %d voters, so its loss would leave no quorum; "+
		"add coordinators to other zones first, or confirm with --allow-zone-dependency",
		planner.zoneLimit, planner.voterCount)
}

func (n *Node) getZone(member string) string { return FindMember(n.membership, member).GetZone() }

// spansZones reports whether the members are in more than one zone.
func (n *Node) spansZones() bool {
	members := n.membership.GetMembers()
	return slices.ContainsFunc(members, func(member *pb.Member) bool { return member.Zone != members[0].Zone })
}

// countZoneVoters returns the number of voters of configuration in the zone of member.
func (n *Node) countZoneVoters(configuration *pb.Configuration, member string) (voterCount int) {
	zone := n.getZone(member)
	for _, replica := range configuration.Replicas {
		if replica.IsVoter && n.getZone(replica.Member) == zone {
			voterCount++
		}
	}
	return voterCount
}

// dependsOnOneZone reports whether the loss of some zone would leave configuration without a quorum.
func (n *Node) dependsOnOneZone(configuration *pb.Configuration) bool {
	return slices.ContainsFunc(configuration.Replicas, func(replica *pb.Replica) bool {
		lostZone := n.getZone(replica.Member)
		return !hasQuorum(configuration, func(voter *pb.Replica) bool { return n.getZone(voter.Member) != lostZone })
	})
}

// ListZones returns the zones by name. It counts the voters that the groups have, not the intended ones.
func (n *Node) ListZones() (zones []*pb.ZoneStatus) {
	zoneMembers := map[string][]string{}
	for _, member := range n.membership.GetMembers() {
		zoneMembers[member.Zone] = append(zoneMembers[member.Zone], member.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(zoneMembers)) {
		zones = append(zones, &pb.ZoneStatus{Name: name, Members: zoneMembers[name]})
	}
	for _, group := range n.groups {
		laggingMembers := group.listLaggingMembers()
		for _, zone := range zones {
			if !group.hasQuorumWithoutZone(zone.Name, laggingMembers) {
				zone.DependentGroupCount++
			}
		}
	}
	return zones
}

// hasQuorumWithoutZone reports whether a working voter outside lostZone is connected to a quorum of such voters.
func (g *group) hasQuorumWithoutZone(lostZone string, laggingMembers []string) bool {
	configuration := g.getKnownConfiguration()
	isSurvivor := func(replica *pb.Replica) bool {
		return replica.IsVoter && g.isWorking(replica, laggingMembers) && g.node.getZone(replica.Member) != lostZone
	}
	return slices.ContainsFunc(configuration.GetReplicas(), func(candidate *pb.Replica) bool {
		return isSurvivor(candidate) && hasQuorum(configuration, func(voter *pb.Replica) bool {
			return isSurvivor(voter) && g.node.reportsConnection(candidate.Member, voter.Member) &&
				g.node.reportsConnection(voter.Member, candidate.Member)
		})
	})
}

// reportsConnection reports whether messages pass between reporter and member, according to reporter.
func (n *Node) reportsConnection(reporter, member string) bool {
	if reporter == n.name {
		return member == n.name || n.isConnected(member)
	}
	return !slices.Contains(n.getGossip(reporter).GetFitness().GetDisconnectedMembers(), member)
}
