package coordinatoradmin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func TestOverrideWaitsUntilALeaderWithoutAQuorumHasSteppedDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stepDownAt := time.Now().Add(2 * time.Second)
		fetchReport := func(context.Context) (clusterReport, error) {
			group := &pb.GroupStatus{Voters: []string{"a", "b", "c"}, IsActiveVoter: true}
			if time.Now().Before(stepDownAt) {
				group.State = pb.ReplicaState_REPLICA_STATE_LEADER
				group.Leader = "a"
			}
			membership := &pb.Membership{Members: []*pb.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
			status := &pb.ReplicationStatus{Name: "a", Membership: membership, Groups: []*pb.GroupStatus{group}}
			restarted := &pb.ReplicationStatus{Name: "b", Membership: membership, Groups: []*pb.GroupStatus{{}}}
			return newClusterReport([]*pb.ReplicationStatus{status, restarted}), nil
		}
		report, err := fetchReportAfterStepDown(t.Context(), fetchReport, []string{"c"})
		testcheck.RequireNoError(t, err)
		if leader := report.groups[0].Leader; leader != "" {
			t.Errorf("the report has the leader %q, expected none", leader)
		}
	})
}
