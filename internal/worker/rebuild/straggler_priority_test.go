package rebuild

import (
	"errors"
	"fmt"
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
	group.releaseDelayedJobs(repair.writingSince.Add(time.Minute))
	group.promoteIfUrgent(ranking.NewAssessor(view))

	errStalePriority := errors.New("the link priority omits the stored pieces")
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "preemptions-3", Symptom: errStalePriority}, func() error {
		if health := group.urgentHealth.Load(); health <= leasedHealth {
			return fmt.Errorf("%w: urgentHealth is %d, expected over %d", errStalePriority, health, leasedHealth)
		}
		return nil
	})
}
