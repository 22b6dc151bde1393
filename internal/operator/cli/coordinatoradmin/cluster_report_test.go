package coordinatoradmin

import (
	"strings"
	"testing"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// newTestClusterReport has one group with the voters a, b and c. A member that is not in
// states does not answer.
func newTestClusterReport(states map[string]pb.ReplicaState) clusterReport {
	membership := &pb.Membership{
		Version:      1,
		ReplicaCount: 3,
		Members:      []*pb.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}},
	}
	var answers []*pb.ReplicationStatus
	for name, state := range states {
		answers = append(answers, &pb.ReplicationStatus{Name: name, Membership: membership, Groups: []*pb.GroupStatus{{
			Leader: "a", State: state, Voters: []string{"a", "b", "c"}, IsSettled: true,
			IsActiveVoter: state != pb.ReplicaState_REPLICA_STATE_PASSIVE,
		}}})
	}
	return newClusterReport(answers)
}

func TestChecksDependOnEachCoordinatorsOwnReport(t *testing.T) {
	const leader, follower, passive = pb.ReplicaState_REPLICA_STATE_LEADER, pb.ReplicaState_REPLICA_STATE_FOLLOWER, pb.ReplicaState_REPLICA_STATE_PASSIVE
	healthy := newTestClusterReport(map[string]pb.ReplicaState{"a": leader, "b": follower, "c": follower})
	recovering := newTestClusterReport(map[string]pb.ReplicaState{"a": leader, "b": follower, "c": passive})
	leaderDown := newTestClusterReport(map[string]pb.ReplicaState{"b": follower, "c": follower})
	for name, test := range map[string]struct {
		err error
		// expected is part of the error, or empty for success.
		expected string
	}{
		"stop the leader":              {healthy.checkSafeToStop([]string{"a"}), ""},
		"stop two":                     {healthy.checkSafeToStop([]string{"a", "b"}), "would keep 1"},
		"stop beside a passive member": {recovering.checkSafeToStop([]string{"b"}), "would keep 1"},
		"stop the passive member":      {recovering.checkSafeToStop([]string{"c"}), ""},
		"stop without a leader":        {leaderDown.checkSafeToStop([]string{"a"}), "has no leader"},
		"settled":                      {healthy.checkSettled(), ""},
		"unsettled":                    {recovering.checkSettled(), "still moving"},
		"override of a stopped member": {leaderDown.checkOverride([]string{"a"}), ""},
		"override of a running member": {leaderDown.checkOverride([]string{"a", "b"}), "b is running"},
		"override that omits a member": {leaderDown.checkOverride(nil), "a does not answer"},
		"override of an unknown name":  {leaderDown.checkOverride([]string{"a", "d"}), "not a member"},
	} {
		if (test.err == nil) != (test.expected == "") ||
			test.err != nil && !strings.Contains(test.err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected %q", name, test.err, test.expected)
		}
	}
}
