package consensus

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func TestAssignmentsStayCompleteAndEvenAcrossChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 50 {
		membership := NewMembership([]*pb.Member{{Name: "0", Address: "0"}}, 2+random.IntN(30), 3)
		for range 40 {
			name, other := fmt.Sprint(random.IntN(9)), fmt.Sprint(random.IntN(9))
			changes := []MembershipChange{
				AddMember(name, name),
				RemoveMember(name, false),
				ReplaceMember(name, other, other),
				SetReplicaCount(1 + random.IntN(5)),
			}
			next, err := changeMembership(membership, changes[random.IntN(len(changes))])
			if err == nil {
				membership = next
			}
			checkAssignments(t, membership)
		}
	}
}

func checkAssignments(t *testing.T, membership *pb.Membership) {
	names := listStayingMembers(membership)
	counts := map[string]int{}
	for _, name := range names {
		counts[name] = 0
	}
	for _, assignment := range membership.Assignments {
		voters := slices.Compact(slices.Sorted(slices.Values(assignment.Voters)))
		if expected := min(int(membership.ReplicaCount), len(names)); len(voters) != expected {
			t.Fatalf("voters are %q, expected %d distinct ones in %v", assignment.Voters, expected, membership)
		}
		for _, name := range voters {
			counts[name]++
		}
	}
	if sorted := slices.Sorted(maps.Values(counts)); len(counts) != len(names) || sorted[len(sorted)-1]-sorted[0] > 1 {
		t.Fatalf("replica counts are %v, expected counts within 1 of each other for exactly %q", counts, names)
	}
}
