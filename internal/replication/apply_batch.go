package replication

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
)

// One goroutine applies the small tasks of several shards in a row. They share its wake-up, the
// processor's caches and one update of the node; see journal/coordinator-cost.md.
const (
	// followerApplyInterval is the period in which a busy host collects the tasks of the shards
	// that it follows, which nothing reads. It adds at most twice this time to a failover.
	followerApplyInterval = 20 * time.Millisecond
	// maxApplyBatchSize bounds the entries of a batch of several tasks, in bytes. It is about
	// 16 uploads, which take a millisecond.
	maxApplyBatchSize = 16 << 10
	// maxApplyBatchDuration ends a batch whose entries are small but slow, such as sweeps.
	maxApplyBatchDuration = 2 * time.Millisecond
)

// newFollowerApplyPermits bounds the batches of followed shards that run at once. A coordinator that is slower than
// the quorum cannot slow their leaders, and each step of its own requests would wait for a time slice of every batch.
func newFollowerApplyPermits() chan struct{} {
	return make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2))
}

// mayAwaitApply reports whether a request or an election may wait for task.
func (h *Host) mayAwaitApply(task consensus.ApplyTask) bool {
	leader := h.groups[task.Group].view.Load().Leader
	return task.Group == ids.ControlGroup || task.Install != nil || leader == "" || leader == h.config.Name
}

// queueApply requires h.mutex. updateNode dispatches the queued tasks.
func (h *Host) queueApply(task consensus.ApplyTask) {
	switch {
	case task.Group == ids.ControlGroup || task.Install != nil:
		h.groups[task.Group].applyBatches <- []consensus.ApplyTask{task}
	case h.mayAwaitApply(task):
		h.newApplies = append(h.newApplies, task)
	default:
		h.followerApplies.Push(task)
	}
}

// dispatchApplies passes each batch to the goroutine of its first group. That never blocks,
// because a group has one task at a time.
func (h *Host) dispatchApplies(tasks []consensus.ApplyTask) {
	for _, batch := range splitApplyTasks(tasks) {
		h.groups[batch[0].Group].applyBatches <- batch
	}
}

// splitApplyTasks copies tasks into batches. A task above maxApplyBatchSize has its own.
func splitApplyTasks(tasks []consensus.ApplyTask) (batches [][]consensus.ApplyTask) {
	batchSize := 0
	for _, task := range tasks {
		taskSize := consensus.SumEntrySizes(task.Entries)
		if len(batches) == 0 || batchSize+taskSize > maxApplyBatchSize {
			batches = append(batches, nil)
			batchSize = 0
		}
		lastIndex := len(batches) - 1
		batches[lastIndex] = append(batches[lastIndex], task)
		batchSize += taskSize
	}
	return batches
}

func (h *Host) runFollowerApplies(ctx context.Context) error {
	return h.followerApplies.Consume(ctx, func(tasks []consensus.ApplyTask) error {
		h.dispatchApplies(tasks)
		return nil
	})
}

func (h *Host) runApplyBatches(ctx context.Context, batches <-chan []consensus.ApplyTask) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case batch := <-batches:
			if err := h.applyBatch(batch); err != nil {
				return err
			}
		}
	}
}

// applyBatch passes the tasks that it has not started within maxApplyBatchDuration to the
// goroutines of their groups.
func (h *Host) applyBatch(batch []consensus.ApplyTask) error {
	if !slices.ContainsFunc(batch, h.mayAwaitApply) {
		h.followerApplyPermits <- struct{}{}
		defer func() { <-h.followerApplyPermits }()
	}
	startedAt := time.Now()
	results := make([]consensus.ApplyResult, 0, len(batch))
	for _, task := range batch {
		result, err := h.groups[task.Group].executeTask(task)
		if err != nil {
			return fmt.Errorf("group %s: %w", task.Group, err)
		}
		results = append(results, result)
		if time.Since(startedAt) >= maxApplyBatchDuration {
			break
		}
	}
	for _, task := range batch[len(results):] {
		h.groups[task.Group].applyBatches <- []consensus.ApplyTask{task}
	}
	h.updateNode(func(node *consensus.Node) {
		for index, result := range results {
			node.FinishApply(batch[index].Group, result)
		}
	})
	return nil
}
