package replication_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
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

func TestSnapshotIncludesTheWritesThatTheLogDropsDuringItsTransfer(t *testing.T) {
	t.Parallel()
	const groupCount = 2
	cluster := newEmptyCluster(t, 1, groupCount-1, 3)
	cluster.retainedLogBytes = groupCount
	cluster.bootstrapMembers(feature.Latest)
	founder := cluster.members[0]
	// The senders block in this row, which exceeds the flow control window.
	cluster.putAll("large", strings.Repeat("x", 8<<20))
	cluster.putAll("key", "old")
	cluster.putAll("removed", "old")
	added := cluster.newMember()
	var snapshotCount atomic.Int32
	truncation, signalTruncation := context.WithCancel(t.Context())
	defer signalTruncation()
	added.interceptStream = func(
		server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler,
	) error {
		if info.FullMethod == pb.Replication_SendSnapshot_FullMethodName {
			snapshotCount.Add(1)
			<-truncation.Done()
		}
		return handler(server, stream)
	}
	cluster.start(added)
	testcheck.RequireNoError(t, cluster.changeMembership(newAddRequest(added.Name, added.Address)))
	cluster.waitUntil("the transfers have begun", func() bool { return snapshotCount.Load() == groupCount })
	cluster.putAll("key", "new")
	cluster.putAll("added", "new")
	cluster.putAll("removed", deletionValue)
	testcheck.RequireNoError(t, replication.FlushState(founder.host))
	signalTruncation()

	cluster.waitUntilRecovered()
	if actual := snapshotCount.Load(); actual != groupCount {
		t.Errorf("%d snapshots were sent, expected %d", actual, groupCount)
	}
	cluster.expectAllOn(added, "new")
	cluster.expectAll("added", "new")
	previous, err := added.host.GetGroup(1).Propose(t.Context(), []byte("removed=again"))
	if err != nil || previous != "" {
		t.Errorf("the deleted row has value %q and error %v, expected neither", previous, err)
	}
}
