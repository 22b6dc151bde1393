package replication_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func (c *testCluster) connect(member *testMember) *grpc.ClientConn {
	connection, err := grpc.NewClient(
		member.Address, grpc.WithTransportCredentials(credentials.NewTLS(c.clientTLS)), grpc.WithNoProxy(),
	)
	testcheck.RequireNoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	return connection
}

// changeMembership retries while the error is not a refusal.
func (c *testCluster) changeMembership(request *pb.ChangeMembershipRequest) (err error) {
	c.waitUntil("the control leader answers", func() bool {
		leader := c.findLeader(ids.ControlGroup)
		if leader == nil {
			return false
		}
		_, err = pb.NewCoordinatorAdminClient(c.connect(leader)).ChangeMembership(context.Background(), request)
		return err == nil || !strings.Contains(err.Error(), "lead")
	})
	return err
}

func newAddRequest(name, address string) *pb.ChangeMembershipRequest {
	return &pb.ChangeMembershipRequest{
		Change: &pb.ChangeMembershipRequest_Add_{Add: &pb.ChangeMembershipRequest_Add{Name: name, Address: address}},
	}
}

func newRemoveRequest(name string) *pb.ChangeMembershipRequest {
	return &pb.ChangeMembershipRequest{
		Change: &pb.ChangeMembershipRequest_Remove_{Remove: &pb.ChangeMembershipRequest_Remove{Name: name}},
	}
}

func TestAddedMemberTakesOverFromRemovedOne(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 3, 3)
	cluster.putAll("key", "value")
	removed, added := cluster.members[0], cluster.newMember()
	cluster.start(added)
	testcheck.RequireNoError(t, cluster.changeMembership(newAddRequest(added.Name, added.Address)))
	testcheck.RequireNoError(t, cluster.changeMembership(newRemoveRequest(removed.Name)))
	cluster.waitUntil("the removed member has left", func() bool {
		members := added.host.GetStatus().Members
		return len(members) == 3 && members[2].Name == added.Name
	})
	for _, group := range removed.host.GetStatus().Groups {
		if group.State != replication.ReplicaAbsent {
			t.Errorf("the removed member's replica of %s is %s, expected %s",
				group.ID, group.State, replication.ReplicaAbsent)
		}
	}
	cluster.stop(cluster.members...)
	cluster.start(cluster.members[1:]...) // Their configuration files do not name the added member.
	cluster.waitUntilRecovered()
	cluster.expectAllOn(added, "value")
}

func TestInvalidMembershipChangesAreRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 1, 3)
	first, second := cluster.members[0], cluster.members[1]
	for expected, request := range map[string]*pb.ChangeMembershipRequest{
		"has no change":              {},
		"does not match":             newAddRequest("two words", first.Address),
		"HOST:PORT":                  newAddRequest("new", "localhost"),
		"belongs to coordinator":     newAddRequest("new", first.Address),
		"use replace":                newAddRequest(first.Name, second.Address),
		"is not a member":            newRemoveRequest("unknown"),
		"would leave 2 coordinators": newRemoveRequest(first.Name),
		"is revoked": {Change: &pb.ChangeMembershipRequest_Add_{
			Add: &pb.ChangeMembershipRequest_Add{Name: "stolen", Address: "127.0.0.1:1"},
		}},
		"replica count is 4": {Change: &pb.ChangeMembershipRequest_ReplicaCount{ReplicaCount: 4}},
	} {
		if err := cluster.changeMembership(request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ChangeMembership(%v) returned %v, expected an error with %q", request, err, expected)
		}
	}
}

func TestOverrideContinuesWithOneSurvivor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 2, 3)
	survivor, lost := cluster.members[0], cluster.members[1:]
	cluster.putAll("key", "old")
	cluster.expectAllOn(survivor, "old")
	client := pb.NewCoordinatorAdminClient(cluster.connect(survivor))
	request := &pb.OverrideRecoveryRequest{ExcludedMembers: []string{lost[0].Name, lost[1].Name}}
	_, err := client.OverrideRecovery(t.Context(), request)
	if err == nil || !strings.Contains(err.Error(), "is reachable") {
		t.Errorf("excluding running members returned %v, expected a refusal", err)
	}
	cluster.stop(lost...)
	// The lost members can have reached the wall time, and issued tickets of 20 minutes.
	lostDeadline := max(
		clustertime.Time(time.Now().UnixNano()), survivor.host.GetGroup(ids.ControlGroup).GetTime(),
	).Add(20 * time.Minute)
	request.IsControlOnly = true
	cluster.waitUntil("the survivor accepts the override of the control group", func() bool {
		if countLedGroups(survivor) > 0 {
			return false
		}
		response, err := client.OverrideRecovery(t.Context(), request)
		if len(response.GetGroups()) > 1 {
			t.Errorf("the override affected groups %v, expected only the control group", response.Groups)
		}
		return err == nil
	})
	cluster.waitUntil("the control group has a leader", func() bool {
		return cluster.findLeader(ids.ControlGroup) != nil
	})
	request.IsControlOnly = false
	if _, err := client.OverrideRecovery(t.Context(), request); err != nil {
		t.Fatal(err)
	}
	cluster.expectAll("key", "old")
	cluster.putAll("key", "new")
	for id := range ids.GroupID(cluster.config.ShardCount + 1) {
		if now := survivor.host.GetGroup(id).GetTime(); (now > lostDeadline) != (id != ids.ControlGroup) {
			t.Errorf("the time of group %s is %d, expected only those of the shards to exceed %d",
				id, now, lostDeadline)
		}
	}
	cluster.start(lost...)
	cluster.waitUntilRecovered()
	cluster.expectAllOn(lost[0], "new")
}

func (c *testCluster) downloadDumps() (dumps [][]byte, infos []replication.DumpInfo) {
	for id := range ids.GroupID(c.config.ShardCount + 1) {
		c.waitUntil("the leader sends a dump", func() bool {
			leader := c.findLeader(id)
			if leader == nil {
				return false
			}
			var dump bytes.Buffer
			info, err := replication.DownloadDump(context.Background(), c.connect(leader), id, &dump, func(*pb.AppliedState) {})
			if err == nil {
				dumps, infos = append(dumps, dump.Bytes()), append(infos, info)
			}
			return err == nil
		})
	}
	return dumps, infos
}

func newRestoreConfig(cluster *testCluster, dumps [][]byte) replication.RestoreConfig {
	return replication.RestoreConfig{
		BootstrapConfig: cluster.config,
		OpenDump: func(id ids.GroupID) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(dumps[id])), nil
		},
		Amend: func(id ids.GroupID, transaction kv.Transaction, _ clustertime.Time) error {
			value, _, err := transaction.Get([]byte("key"))
			transaction.Set([]byte("copy"), value)
			transaction.Set([]byte("key"), fmt.Appendf(nil, "amended in %s", id))
			return err
		},
	}
}

func TestRestoredClusterContinuesFromDumps(t *testing.T) {
	t.Parallel()
	original := startCluster(t, 1, 2, 1)
	value := strings.Repeat("x", 1<<20)
	original.putAll("key", value)
	dumps, infos := original.downloadDumps()

	restored := newEmptyCluster(t, 3, 2, 3)
	restored.config.StartTime = testStartTime.Add(-time.Hour)
	first := restored.members[0]
	truncated := [][]byte{dumps[0], dumps[1], dumps[2][:len(dumps[2])-1]}
	err := replication.Restore(t.Context(), first.directory, first.Name, newRestoreConfig(restored, truncated))
	if !errors.Is(err, replication.ErrCorruptDump) {
		t.Errorf("Restore from a truncated dump returned %v, expected %v", err, replication.ErrCorruptDump)
	}
	swapped := [][]byte{dumps[0], dumps[2], dumps[1]}
	err = replication.Restore(t.Context(), first.directory, first.Name, newRestoreConfig(restored, swapped))
	if err == nil || !strings.Contains(err.Error(), "is of group shard-1") {
		t.Errorf("Restore from swapped dumps returned %v, expected a refusal", err)
	}
	for _, member := range restored.members {
		testcheck.RequireNoError(
			t, replication.Restore(t.Context(), member.directory, member.Name, newRestoreConfig(restored, dumps)),
		)
	}
	restored.start(restored.members...)
	restored.expectAll("key", "amended")
	restored.expectAll("copy", value)
	_, restoredInfos := restored.downloadDumps()
	for id, actual := range restoredInfos {
		dumped := infos[id]
		if actual.RowCount != 2 || actual.Index <= dumped.Index || actual.Time < dumped.Time ||
			actual.ClusterID == dumped.ClusterID {
			t.Errorf("restored group is %+v, expected 2 rows and a new cluster that continues from %+v", actual, dumped)
		}
	}
}

func TestRestoredFilesAmongThoseOfTheOldClusterAreRefused(t *testing.T) {
	t.Parallel()
	original := startCluster(t, 1, 1, 1)
	dumps, _ := original.downloadDumps()
	original.stop(original.members...)
	restored := newEmptyCluster(t, 1, 1, 1)
	member := restored.members[0]
	testcheck.RequireNoError(t, replication.Restore(t.Context(), member.directory, member.Name, newRestoreConfig(restored, dumps)))
	// A database follows the files with the highest numbers, which are the old ones.
	for _, database := range []string{"state", "log"} {
		path := filepath.Join(member.directory, database)
		testcheck.RequireNoError(t, errors.Join(os.RemoveAll(path), os.Rename(filepath.Join(original.members[0].directory, database), path)))
	}
	host, err := replication.Open(restored.newConfig(member))
	if err == nil {
		testcheck.RequireNoError(t, host.Close())
	}
	if err == nil || !strings.Contains(err.Error(), "mixes restored files") {
		t.Errorf("Open returned %v, expected a refusal of the mixed directory", err)
	}
}

func TestRestoredControlGroupHasItsOwnStartTime(t *testing.T) {
	t.Parallel()
	dumps, _ := startCluster(t, 1, 1, 1).downloadDumps()
	restored := newEmptyCluster(t, 1, 1, 1)
	restored.config.StartTime = testStartTime.Add(3 * time.Hour)
	config := newRestoreConfig(restored, dumps)
	config.ControlStartTime = testStartTime.Add(time.Hour)
	expected := []clustertime.Time{config.ControlStartTime, config.StartTime}
	config.Amend = func(id ids.GroupID, _ kv.Transaction, now clustertime.Time) error {
		if now != expected[id] {
			t.Errorf("group %s starts at %d, expected %d", id, now, expected[id])
		}
		return nil
	}
	member := restored.members[0]
	testcheck.RequireNoError(t, replication.Restore(t.Context(), member.directory, member.Name, config))
}
