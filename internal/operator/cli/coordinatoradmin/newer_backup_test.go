package coordinatoradmin

import (
	"testing"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func TestBackupIsComparedWithTheLongestRemainingLogOfItsHistory(t *testing.T) {
	archived := &pb.ViewPosition{ClusterId: 1, RecoveryEpoch: 5, Index: 100}
	for name, test := range map[string]struct {
		secondEnd *pb.ViewPosition
		leader    string
		expected  uint64
	}{
		"no second replica":  {nil, "", 60},
		"a longer log":       {&pb.ViewPosition{ClusterId: 1, RecoveryEpoch: 5, Index: 90}, "", 10},
		"a complete log":     {&pb.ViewPosition{ClusterId: 1, RecoveryEpoch: 5, Index: 101}, "", 0},
		"an earlier history": {&pb.ViewPosition{ClusterId: 1, RecoveryEpoch: 4, Index: 200}, "", 60},
		"a later history":    {&pb.ViewPosition{ClusterId: 1, RecoveryEpoch: 6, Index: 50}, "", 0},
		"a leader":           {nil, "a", 0},
	} {
		cluster := clusterReport{groups: []*pb.GroupStatus{{Leader: test.leader}}, reports: map[string]*pb.ReplicationStatus{
			"a": {Groups: []*pb.GroupStatus{{LogEnd: &pb.ViewPosition{ClusterId: 1, RecoveryEpoch: 5, Index: 40}}}},
			"b": {Groups: []*pb.GroupStatus{{LogEnd: test.secondEnd}}},
		}}
		if actual := cluster.countLostEntries(archived); actual != test.expected {
			t.Errorf("%s: countLostEntries returned %d, expected %d", name, actual, test.expected)
		}
	}
}
