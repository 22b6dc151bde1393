package replication_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func TestBlockedReceiverDelaysNoOtherSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 2, 3)
	blocked := cluster.newMember()
	healthy := cluster.newMember()
	var blockedCount atomic.Int32
	blocked.interceptStream = func(
		server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler,
	) error {
		if info.FullMethod == pb.Replication_SendSnapshot_FullMethodName {
			blockedCount.Add(1)
			<-stream.Context().Done()
		}
		return handler(server, stream)
	}
	cluster.start(blocked, healthy)
	testcheck.RequireNoError(t, cluster.changeMembership(newAddRequest(blocked.Name, blocked.Address)))
	cluster.waitUntil("two snapshots are blocked", func() bool { return blockedCount.Load() >= 2 })

	testcheck.RequireNoError(t, cluster.changeMembership(newAddRequest(healthy.Name, healthy.Address)))
	cluster.waitUntil("the healthy member has every replica", func() bool {
		return !slices.ContainsFunc(healthy.host.GetStatus().Groups, func(group replication.GroupStatus) bool {
			return group.State == replication.ReplicaAbsent
		})
	})
}
