package replication_test

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
)

func TestFollowerListsTheLastWriteOnRequest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 1, 3)
	ctx := replication.WithFollowerReads(t.Context())
	for _, value := range []string{"first", "second", "third"} {
		cluster.putAll("L1", value)
		for _, member := range cluster.members {
			var rows []string
			cluster.waitUntil("a read succeeds on "+member.directory, func() bool {
				var err error
				rows, err = listIndexedRows(ctx, member, ids.ListShards(1))
				return err == nil
			})
			if expected := []string{"L1=" + value + " in shard-0"}; !slices.Equal(rows, expected) {
				t.Fatalf("ReadShards returned %q, expected %q", rows, expected)
			}
		}
	}
}
