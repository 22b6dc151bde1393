package replication_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// listedIndex has the keys that start with "L".
var listedIndex = &kv.Index{
	Format: "test", Tables: []byte("L"),
	AppendValue: func(buffer, _, value []byte) []byte { return append(buffer, value...) },
}

func listIndexedRows(ctx context.Context, member *testMember, shards []ids.ShardID) (rows []string, err error) {
	err = member.host.ReadShards(ctx, shards, func(view kv.ShardsReader) error {
		iterator, err := view.NewIterator([]byte("L"), []byte("M"))
		if err != nil {
			return err
		}
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			rows = append(rows, fmt.Sprintf("%s=%s", iterator.Key(), iterator.Value()))
		}
		return iterator.Close()
	})
	slices.Sort(rows)
	return rows, err
}

func TestShardsAreReadFromTheIndexOfAReceivedSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 2, 3)
	member := cluster.members[0]
	cluster.putAll("L1", "old")
	cluster.putAll("L2", "old")
	cluster.stop(member)
	testcheck.RequireNoError(t, os.RemoveAll(member.directory))
	cluster.putAll("key", "value")
	cluster.start(member)
	cluster.waitUntilRecovered()
	cluster.putAll("L2", deletionValue)
	cluster.putAll("L3", "new")
	cluster.expectAllOn(member, "value")

	rows, err := listIndexedRows(t.Context(), member, ids.ListShards(2))
	expected := []string{"L1=old in shard-0", "L1=old in shard-1", "L3=new in shard-0", "L3=new in shard-1"}
	if err != nil || !slices.Equal(rows, expected) {
		t.Errorf("ReadShards returned %q and %v, expected %q", rows, err, expected)
	}
	_, err = listIndexedRows(t.Context(), cluster.members[1], ids.ListShards(2))
	if _, isNotLeader := errors.AsType[*replication.NotLeaderError](err); !isNotLeader {
		t.Errorf("ReadShards returned %v on a follower, expected a NotLeaderError", err)
	}

	// The member still believes that it leads.
	cluster.stop(cluster.members[1:]...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if rows, err := listIndexedRows(ctx, member, ids.ListShards(2)); err == nil {
		t.Errorf("ReadShards returned %q without a quorum, expected an error", rows)
	}
}
