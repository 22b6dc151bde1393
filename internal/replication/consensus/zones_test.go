package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// newZonedMembership names the members of the first zone a0, a1 and so on.
func newZonedMembership(groupCount, replicaCount int, zoneSizes ...int) *pb.Membership {
	var members []*pb.Member
	for zoneIndex, zoneSize := range zoneSizes {
		zone := string(rune('a' + zoneIndex))
		for memberIndex := range zoneSize {
			name := fmt.Sprint(zone, memberIndex)
			members = append(members, &pb.Member{Name: name, Address: name, Zone: zone})
		}
	}
	return NewMembership(members, groupCount, replicaCount)
}

func hasZoneMinorities(membership *pb.Membership, voters []string) bool {
	zoneCounts := map[string]int{}
	for _, name := range voters {
		zone := FindMember(membership, name).Zone
		zoneCounts[zone]++
		if len(voters)-zoneCounts[zone] <= len(voters)/2 {
			return false
		}
	}
	return true
}

// hasSurvivingSubset tries every subset of the staying members.
func hasSurvivingSubset(membership *pb.Membership) bool {
	names := listStayingMembers(membership)
	for mask := range 1 << len(names) {
		var voters []string
		for index, name := range names {
			if mask>>index&1 == 1 {
				voters = append(voters, name)
			}
		}
		if len(voters) == min(int(membership.ReplicaCount), len(names)) && hasZoneMinorities(membership, voters) {
			return true
		}
	}
	return false
}

func checkZoneAssignments(t *testing.T, membership *pb.Membership, isSurvivable bool) {
	t.Helper()
	if SurvivesZoneLoss(membership) != isSurvivable {
		t.Fatalf("SurvivesZoneLoss is %t, expected %t for %v", !isSurvivable, isSurvivable, membership)
	}
	names := listStayingMembers(membership)
	replicaCounts := map[string]int{}
	for _, assignment := range membership.Assignments {
		voters := slices.Compact(slices.Sorted(slices.Values(assignment.Voters)))
		isComplete := len(voters) == min(int(membership.ReplicaCount), len(names))
		if !isComplete || isSurvivable && !hasZoneMinorities(membership, voters) {
			t.Fatalf("voters are %q, expected a full set with a minority per zone in %v", voters, membership)
		}
		for _, name := range voters {
			replicaCounts[name]++
		}
	}
	for _, name := range names {
		for _, otherName := range names {
			isSameZone := FindMember(membership, name).Zone == FindMember(membership, otherName).Zone
			if isSameZone && replicaCounts[name] > replicaCounts[otherName]+1 {
				t.Fatalf("replica counts are %v, expected %s and %s within 1", replicaCounts, name, otherName)
			}
		}
	}
}

func TestNewClusterHasMinorityPerZone(t *testing.T) {
	for _, zoneSizes := range [][]int{{2, 2, 1}, {3, 3, 3}, {4, 4, 4}, {5, 5, 5}, {9, 2, 1}, {43, 43, 42}, {8, 1, 1, 1}} {
		for _, replicaCount := range []int{3, 5} {
			checkZoneAssignments(t, newZonedMembership(129, replicaCount, zoneSizes...), true)
		}
	}
}

func TestChangesKeepMinorityPerZoneWheneverPossible(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		membership := newZonedMembership(2+random.IntN(30), 3, 1, 1, 1)
		for range 40 {
			drawName := func() string { return fmt.Sprint(string(rune('a'+random.IntN(3))), random.IntN(3)) }
			name := drawName()
			otherName := drawName()
			setZone := SetZones(map[string]string{name: string(rune('a' + random.IntN(4)))})
			changes := []MembershipChange{
				func(membership *pb.Membership) error {
					if err := AddMember(name, name)(membership); err != nil {
						return err
					}
					return setZone(membership)
				},
				setZone,
				RemoveMember(name, false),
				ReplaceMember(name, otherName, otherName),
				SetReplicaCount(3 + 2*random.IntN(2)),
			}
			if changed, err := changeMembership(membership, changes[random.IntN(len(changes))]); err == nil {
				membership = changed
			}
			checkZoneAssignments(t, membership, hasSurvivingSubset(membership))
		}
	}
}

func TestChangeThatEndsZoneSurvivalIsRefused(t *testing.T) {
	membership := newZonedMembership(9, 3, 3, 1, 1)
	for _, testCase := range []struct {
		change        MembershipChange
		expectedError string
	}{
		{RemoveMember("a0", false), "<nil>"},
		{ReplaceMember("b0", "b1", "b1"), "<nil>"},
		{RemoveMember("b0", false), "2 of a group's 3 voters"},
		{SetReplicaCount(5), "3 of a group's 5 voters"},
		{SetZones(map[string]string{"c0": "b"}), "2 of a group's 3 voters"},
		{SetZones(map[string]string{"d0": "d"}), "not a member"},
		{AddMember("d0", "d0"), `["d0"] have no zone`},
	} {
		_, err := changeMembership(membership, PreserveZoneSurvival(testCase.change))
		if !strings.Contains(fmt.Sprint(err), testCase.expectedError) {
			t.Errorf("the change returned %v, expected %s", err, testCase.expectedError)
		}
	}
}

func BenchmarkAssignLargestCluster(b *testing.B) {
	for b.Loop() {
		newZonedMembership(1025, 5, 43, 43, 42)
	}
}
