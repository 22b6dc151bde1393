package replication

import (
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
)

func TestLargeApplyTaskDelaysNoOtherGroup(t *testing.T) {
	var tasks []consensus.ApplyTask
	for index, dataSize := range []int{100, 100, maxApplyBatchSize, 100, 100} {
		entries := []*raftpb.Entry{{Data: make([]byte, dataSize)}}
		tasks = append(tasks, consensus.ApplyTask{Group: ids.GroupID(index + 1), Entries: entries})
	}
	var actual [][]ids.GroupID
	for _, batch := range splitApplyTasks(tasks) {
		var groups []ids.GroupID
		for _, task := range batch {
			groups = append(groups, task.Group)
		}
		actual = append(actual, groups)
	}
	if expected := [][]ids.GroupID{{1, 2}, {3}, {4, 5}}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the batches have the groups %v, expected %v", actual, expected)
	}
}

func TestOnlyTheTasksOfFollowedShardsNeedAPermit(t *testing.T) {
	host := &Host{config: Config{Name: "local"}}
	for _, leader := range []string{"other", "other", "local", ""} {
		group := &hostedGroup{}
		group.view.Store(&consensus.View{Leader: leader})
		host.groups = append(host.groups, group)
	}
	for group, expected := range []bool{true, false, true, true} {
		if actual := host.mayAwaitApply(consensus.ApplyTask{Group: ids.GroupID(group)}); actual != expected {
			t.Errorf("mayAwaitApply is %t for group %d, expected %t", actual, group, expected)
		}
	}
}
