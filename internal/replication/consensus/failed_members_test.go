package consensus

import (
	"testing"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func TestMembershipChangesCountNoFailedMember(t *testing.T) {
	for _, test := range []struct {
		name         string
		replicaCount int
		change       MembershipChange
		isRefused    bool
	}{
		{"removal of the last working member of a zone", 3, PreserveZoneSurvival(RemoveMember("c2", false)), true},
		{"removal of the failed member", 3, PreserveZoneSurvival(RemoveMember("c1", false)), false},
		{"removal of a needed working member", 5, RemoveMember("a1", false), true},
		{"increase beyond the working members", 3, SetReplicaCount(6), true},
		{"increase to the working members", 3, SetReplicaCount(5), false},
		{"repetition of the current count", 6, SetReplicaCount(6), false},
	} {
		var members []*pb.Member
		for _, name := range []string{"a1", "a2", "b1", "b2", "c1", "c2"} {
			members = append(members, &pb.Member{Name: name, Zone: name[:1], IsFailed: name == "c1"})
		}
		if _, err := changeMembership(NewMembership(members, 3, test.replicaCount), test.change); (err != nil) != test.isRefused {
			t.Errorf("the %s returned %v, expected a refusal: %t", test.name, err, test.isRefused)
		}
	}
}
