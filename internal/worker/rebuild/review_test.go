package rebuild

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

type constantFleet struct{ view fleet.View }

func (source constantFleet) GetView() (fleet.View, <-chan struct{}) { return source.view, nil }

func TestFailingSearchesOfOnePassVisitABoundedNumberOfNodes(t *testing.T) {
	const taskCount = 1000
	// No node may take a piece that merely waits in a queue.
	view := fleettest.ModifyNodes(fleettest.NewEvenView(7, 1000), func(node *fleet.Node) { node.Facts = fleet.Unvetted })
	worker := &Worker{policies: newPolicyCache(constantFleet{view}, func() []ids.NodeAlias { return nil })}
	delivery := newDelivery(worker)
	delivery.view = view
	delivery.now = time.Now()
	for range taskCount {
		task := &segmentTask{isRepair: true}
		task.pieces = []*piece{{task: task, target: view.Nodes.GetNode(1)}}
		delivery.queue.addPiece(task.pieces[0], 0, delivery.now.Add(-maxQueueWait))
		delivery.searchTargets(task)
	}
	limit := maxVisitedNodes + view.Nodes.GetAliasLimit()
	if visitedCount := delivery.review.visitedNodeCount; visitedCount == 0 || visitedCount > limit {
		t.Errorf("the searches visited %d nodes, expected 1 to %d", visitedCount, limit)
	}
}
