package replication_test

import (
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// slowMachine counts the commands that all groups apply at one time.
type slowMachine struct {
	mapMachine
	mutex          sync.Mutex
	activeCount    int
	maxActiveCount int
}

func (machine *slowMachine) addActiveCount(delta int) {
	machine.mutex.Lock()
	defer machine.mutex.Unlock()
	machine.activeCount += delta
	machine.maxActiveCount = max(machine.maxActiveCount, machine.activeCount)
}

func (machine *slowMachine) Apply(kv.Transaction, replication.Entry) (any, error) {
	machine.addActiveCount(1)
	defer machine.addActiveCount(-1)
	time.Sleep(200 * time.Millisecond)
	return nil, nil
}

func TestSmallSlowCommandsOfShardsAreAppliedInParallel(t *testing.T) {
	const shardCount = 32
	machine := &slowMachine{}
	cluster := newEmptyCluster(t, 1, shardCount, 1)
	cluster.stateMachine = machine
	cluster.bootstrapMembers(feature.Latest)

	var proposals errgroup.Group
	for shard := range ids.ShardID(shardCount) {
		proposals.Go(func() error {
			_, err := cluster.members[0].host.GetGroup(shard.Group()).Propose(t.Context(), []byte("sweep"))
			return err
		})
	}
	testcheck.RequireNoError(t, proposals.Wait())
	if machine.maxActiveCount < shardCount/2 {
		t.Errorf("%d shards applied at one time, expected at least %d", machine.maxActiveCount, shardCount/2)
	}
}
