package replication_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication"
)

func (c *testCluster) sumTableBytes() (byteCount int64) {
	for _, member := range c.members {
		tables, err := filepath.Glob(filepath.Join(member.directory, "state", "*.sst"))
		testcheck.RequireNoError(c.t, err)
		for _, table := range tables {
			if info, err := os.Stat(table); err == nil { // A compaction may have deleted the table.
				byteCount += info.Size()
			}
		}
	}
	return byteCount
}

func TestDeletedRowsFreeTheirSpaceWithMoreMembersThanReplicas(t *testing.T) {
	const shardCount, replicaCount, rowCount, keySize = 4, 3, 8, 64 << 10
	const liveBytes = (shardCount + 1) * replicaCount * rowCount * keySize
	cluster := startCluster(t, 5, shardCount, replicaCount)
	writeRows := func(round int, value string) {
		for index := range rowCount {
			// The bytes are in the keys, because an old snapshot retains the tombstones.
			cluster.putAll(fmt.Sprintf("%d-%d-%s", round, index, strings.Repeat("k", keySize)), value)
		}
	}
	flushAndMeasure := func() int64 {
		for _, member := range cluster.members {
			testcheck.RequireNoError(t, replication.FlushState(member.host))
		}
		return cluster.sumTableBytes()
	}
	for round := range 3 {
		writeRows(round, "value")
		cluster.waitUntil("the tables hold the rows", func() bool { return flushAndMeasure() >= liveBytes })
		writeRows(round, deletionValue)
		cluster.waitUntil("the tables have shrunk", func() bool { return flushAndMeasure() < liveBytes/20 })
	}
}
