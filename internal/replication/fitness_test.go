package replication_test

import (
	"sync"
	"testing"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

func TestLeaderOfABusyShardGivesUpItsOtherShards(t *testing.T) {
	const shardCount, readsPerRound = 8, 64
	const busyGroup = ids.GroupID(1)
	cluster := startCluster(t, 3, shardCount, 3)
	cluster.waitUntil("the leader of the busy shard leads no other shard", func() bool {
		leader := cluster.findLeader(busyGroup)
		if leader == nil {
			return false
		}
		var reads sync.WaitGroup
		for range readsPerRound {
			reads.Go(func() {
				// A refused read only lowers the load.
				_ = leader.host.GetGroup(busyGroup).Read(t.Context(), func(kv.Reader, clustertime.Time) error {
					return nil
				})
			})
		}
		reads.Wait()
		for group := busyGroup + 1; group <= shardCount; group++ {
			if other := cluster.findLeader(group); other == nil || other == leader {
				return false
			}
		}
		return true
	})
}

func TestHostMeasuresItsSchedulingDelay(t *testing.T) {
	cluster := startCluster(t, 1, 1, 1)
	cluster.waitUntil("the host has measured its scheduling delay", func() bool {
		leader := cluster.findLeader(ids.ControlGroup)
		return leader != nil && replication.HasMeasuredSchedulingDelay(leader.host)
	})
}
