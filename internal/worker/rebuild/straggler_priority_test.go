package rebuild

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

type constantFleet struct{ view fleet.View }

func (source constantFleet) GetView() (fleet.View, <-chan struct{}) { return source.view, nil }

func TestLinkPriorityOfAStragglerCountsItsStoredPieces(t *testing.T) {
	const nodeCount, leasedHealth, storedCount = 100, 33, 5
	layout, err := segment.NewLayout(ids.MaxSegmentSize)
	testcheck.RequireNoError(t, err)
	stored := record.Segment{
		PlaintextSize: ids.MaxSegmentSize, PieceSize: uint32(layout.PieceLength), ShareSize: uint32(layout.ShareSize),
	}
	for number := range leasedHealth {
		stored.Slots[number].Alias = ids.NodeAlias(number + 1)
	}
	encoded, err := stored.Encode()
	testcheck.RequireNoError(t, err)
	storedView, err := record.NewView(stored.ID, encoded)
	testcheck.RequireNoError(t, err)

	view := fleettest.NewView(nodeCount)
	worker := NewWorker(Config{Fleet: constantFleet{view}, Transfers: transfer.NewScheduler(transfer.SchedulerConfig{})})
	repair := newJob(&lease{}, storedView, ranking.NewAssessor(view))
	group := newJobGroup(&batch{worker: worker, ctx: t.Context()}, []*job{repair})
	group.accountJobs()
	repair.phase, repair.writingSince = phaseWriting, time.Now()
	for index := range repair.outputs {
		repair.outputs[index].state = outputSent
		if index < storedCount {
			repair.outputs[index].state = outputStored
			repair.outputs[index].target = view.Nodes.GetNode(ids.NodeAlias(leasedHealth + index + 1))
		}
	}
	assessor := ranking.NewAssessor(view)
	group.promoteIfUrgent(assessor)
	group.releaseDelayedJobs(repair.writingSince.Add(time.Minute))
	group.publishProgress()
	group.promoteIfUrgent(assessor)
	if health := group.urgentHealth.Load(); health != leasedHealth+storedCount {
		t.Errorf("urgentHealth is %d, expected %d", health, leasedHealth+storedCount)
	}
}
