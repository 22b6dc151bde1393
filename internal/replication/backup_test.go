package replication_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// writeSequence stores 1, 2 and so on in the groups in turn, each after the previous one was acknowledged.
func (c *testCluster) writeSequence(ctx context.Context) {
	for number := 1; ctx.Err() == nil; {
		id := ids.GroupID(number % (c.config.ShardCount + 1))
		if leader := c.findLeader(id); leader != nil {
			if _, err := leader.host.GetGroup(id).Propose(ctx, fmt.Appendf(nil, "number=%d", number)); err == nil {
				number++
			}
		}
	}
}

func (c *testCluster) openClusterSnapshot() (snapshot *replication.ClusterSnapshot) {
	c.waitUntil("the leaders take a snapshot", func() bool {
		var leaders []grpc.ClientConnInterface
		connections := map[*testMember]grpc.ClientConnInterface{}
		for _, member := range c.listRunning() {
			connections[member] = c.connect(member)
		}
		for id := range ids.GroupID(c.config.ShardCount + 1) {
			leader := c.findLeader(id)
			if leader == nil {
				return false
			}
			leaders = append(leaders, connections[leader])
		}
		coordinators := slices.Collect(maps.Values(connections))
		snapshot, _ = replication.OpenClusterSnapshot(c.t.Context(), leaders, coordinators) // A leader may have changed.
		return snapshot != nil
	})
	return snapshot
}

// readDumpedNumber returns the last number that writeSequence has stored in group id.
func readDumpedNumber(t *testing.T, snapshot *replication.ClusterSnapshot, id ids.GroupID) (number int) {
	dump, err := os.Create(filepath.Join(t.TempDir(), "dump"))
	testcheck.RequireNoError(t, err)
	defer dump.Close()
	_, downloadError := snapshot.DownloadDump(id, dump)
	_, seekError := dump.Seek(0, io.SeekStart)
	_, readError := replication.ReadDump(dump, func(_, value []byte) (err error) {
		number, err = strconv.Atoi(string(value))
		return err
	})
	testcheck.RequireNoError(t, errors.Join(downloadError, seekError, readError))
	return number
}

func TestClusterSnapshotOutlastsALeader(t *testing.T) {
	t.Parallel()
	const groupCount = 4
	cluster := startCluster(t, 3, groupCount-1, 3)
	setNumber := func(number int) {
		for id := range ids.GroupID(groupCount) {
			cluster.callLeader(id, func(ctx context.Context, group replication.Group) error {
				_, err := group.Propose(ctx, fmt.Appendf(nil, "number=%d", number))
				return err
			})
		}
	}
	setNumber(1)
	var snapshot *replication.ClusterSnapshot
	cluster.waitUntil("the followers hold the snapshot", func() bool {
		snapshot = cluster.openClusterSnapshot()
		if snapshot.CountFewestHolders() < 3 {
			snapshot.Close()
			return false
		}
		return true
	})
	defer snapshot.Close()
	setNumber(2)
	var leader *testMember
	cluster.waitUntil("no transfer of the leadership is in progress", func() bool {
		leader = cluster.findLeader(1)
		return leader != nil
	})
	cluster.stop(leader)
	for id := range ids.GroupID(groupCount) {
		if number := readDumpedNumber(t, snapshot, id); number != 1 {
			t.Errorf("the dump of group %s has the number %d, expected 1", id, number)
		}
	}
}

func TestClusterSnapshotIsTheStateOfOneInstant(t *testing.T) {
	t.Parallel()
	const groupCount = 4
	cluster := startCluster(t, 3, groupCount-1, 3)
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	writer.Go(func() { cluster.writeSequence(ctx) })

	for range 10 {
		snapshot := cluster.openClusterSnapshot()
		var numbers [groupCount]int
		for id := range ids.GroupID(groupCount) {
			cluster.putAll("other", deletionValue) // Writes continue while the dumps are downloaded.
			numbers[id] = readDumpedNumber(t, snapshot, id)
		}
		snapshot.Close()
		if slices.Max(numbers[:])-slices.Min(numbers[:]) >= groupCount {
			t.Fatalf("the dumps have the numbers %v, expected consecutive ones", numbers)
		}
	}
}

func TestStalledSnapshotEndsItsPauseAndFails(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 1, 1)
	stream, err := pb.NewCoordinatorAdminClient(cluster.connect(cluster.members[0])).SnapshotGroups(t.Context())
	testcheck.RequireNoError(t, err)
	runStep := func(step *pb.SnapshotStep) error {
		testcheck.RequireNoError(t, stream.Send(step))
		_, err := stream.Recv()
		return err
	}
	selection := &pb.SnapshotStep_Select_{Select: &pb.SnapshotStep_Select{Groups: []uint32{0, 1}}}
	testcheck.RequireNoError(t, runStep(&pb.SnapshotStep{Step: selection}))
	testcheck.RequireNoError(t, runStep(&pb.SnapshotStep{Step: &pb.SnapshotStep_Pause_{}}))

	cluster.putAll("key", "value")
	err = runStep(&pb.SnapshotStep{Step: &pb.SnapshotStep_Resume_{}})
	if err == nil || !strings.Contains(err.Error(), "has changed since") {
		t.Errorf("resume returned %v after a write, expected a refusal", err)
	}
}

// sleepingMachine takes longer for each command than the first pause of a snapshot lasts.
type sleepingMachine struct {
	mapMachine
	signalStart func()
}

func (machine sleepingMachine) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	machine.signalStart()
	time.Sleep(2500 * time.Millisecond)
	return machine.mapMachine.Apply(transaction, entry)
}

func TestClusterSnapshotSucceedsWhileCommitsAreSlow(t *testing.T) {
	t.Parallel()
	cluster := newEmptyCluster(t, 1, 1, 1)
	firstApply, signalStart := context.WithCancel(t.Context())
	cluster.stateMachine = sleepingMachine{signalStart: signalStart}
	cluster.bootstrapMembers(feature.Latest)
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	writer.Go(func() { cluster.writeSequence(ctx) })
	<-firstApply.Done()
	cluster.openClusterSnapshot().Close()
}
