package coordinatoradmin

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

func TestVoterThatCannotAcknowledgeIsNotCounted(t *testing.T) {
	const leader, follower = pb.ReplicaState_REPLICA_STATE_LEADER, pb.ReplicaState_REPLICA_STATE_FOLLOWER
	for name, test := range map[string]struct {
		injectFault func(clusterReport)
		isSettled   bool
	}{
		"without a leader": {injectFault: func(cluster clusterReport) {
			cluster.reports["c"].Groups[0].WaitReason = "no leader"
		}},
		"behind the leader": {injectFault: func(cluster clusterReport) {
			cluster.groups[0].LaggingMembers = []string{"c"}
		}},
		"cut off from the other follower": {isSettled: true, injectFault: func(cluster clusterReport) {
			cluster.reports["b"].DisconnectedMembers = []string{"c"}
			cluster.reports["c"].DisconnectedMembers = []string{"b"}
		}},
	} {
		cluster := newTestClusterReport(map[string]pb.ReplicaState{"a": leader, "b": follower, "c": follower})
		test.injectFault(cluster)
		if err := cluster.checkSafeToStop([]string{"a"}); err == nil {
			t.Errorf("c is %s: it is safe to stop a, expected a refusal", name)
		}
		if err := cluster.checkSafeToStop([]string{"c"}); err != nil {
			t.Errorf("c is %s: its stop is refused with %v, expected no error", name, err)
		}
		if err := cluster.checkSettled(); (err == nil) != test.isSettled {
			t.Errorf("c is %s: checkSettled returned %v, expected settled to be %t", name, err, test.isSettled)
		}
	}
}

func TestUnsafeReplicaCountsAreRefused(t *testing.T) {
	for argument, isAccepted := range map[string]bool{"0": false, "1": false, "2": false, "3": true, "x": false} {
		if _, err := parseReplicaCount(argument, false); (err == nil) != isAccepted {
			t.Errorf("count %q returned %v, expected acceptance to be %t", argument, err, isAccepted)
		}
	}
	if _, err := parseReplicaCount("1", true); err != nil {
		t.Errorf("a confirmed count of 1 returned %v, expected no error", err)
	}
}

func TestSafeToStopWaitsUntilAnEarlierFaultIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leader, follower = pb.ReplicaState_REPLICA_STATE_LEADER, pb.ReplicaState_REPLICA_STATE_FOLLOWER
		for name, expectedSafe := range map[string]bool{"a": false, "c": true} {
			failedAt := time.Now()
			err := confirmSafeToStop(t.Context(), func() (clusterReport, error) {
				cluster := newTestClusterReport(map[string]pb.ReplicaState{"a": leader, "b": follower, "c": follower})
				if time.Since(failedAt) > 3*time.Second {
					cluster.groups[0].LaggingMembers = []string{"c"}
				}
				return cluster, nil
			}, []string{name})
			if (err == nil) != expectedSafe {
				t.Errorf("the check of %s returned %v just after a fault of c, expected success: %t", name, err, expectedSafe)
			}
		}
	})
}
