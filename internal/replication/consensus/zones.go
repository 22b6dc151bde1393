package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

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

// PreserveZoneSurvival refuses change if SurvivesZoneLoss holds before it and not after it.
func PreserveZoneSurvival(change MembershipChange) MembershipChange {
	return func(membership *pb.Membership) error {
		survivedZoneLoss := SurvivesZoneLoss(membership)
		if err := cmp.Or(change(membership), CheckZonesComplete(membership)); err != nil {
			return err
		}
		if !survivedZoneLoss || SurvivesZoneLoss(membership) {
			return nil
		}
		planner := newAssignmentPlanner(membership)
		return fmt.Errorf("one zone would hold %d of a group's %d voters, so its loss would leave no quorum; "+
			"add coordinators to other zones first, or confirm with --allow-zone-dependency",
			planner.zoneLimit, planner.voterCount)
	}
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
		configuration := group.getKnownConfiguration()
		for _, zone := range zones {
			isSurvivor := func(voter *pb.Replica) bool { return group.isActive(voter) && n.getZone(voter.Member) != zone.Name }
			if !hasQuorum(configuration, isSurvivor) {
				zone.DependentGroupCount++
			}
		}
	}
	return zones
}
