package e2e

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/faults"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// The replication simulation has the other causes. This one also needs a real gateway's reports.
func TestCoordinatorThatAGatewayCannotReachGivesUpItsGroups(t *testing.T) {
	runPartialFault(t, faults.NewOptions(), faults.KindGatewayLink)
}

// One worker of three is too few to demote the coordinator.
func TestWorkerThatCannotReachOneCoordinatorKeepsRepairing(t *testing.T) {
	options := faults.NewOptions()
	options.WorkerCount = 3
	runPartialFault(t, options, faults.KindOneWorkerLink)
}

func runPartialFault(t *testing.T, options faults.Options, kind schedule.Kind) {
	t.Parallel()
	options.Launch = devtest.Reserve(t)
	options.ParentDirectory = t.TempDir()
	options.Progress = t.Output()
	options.HealTimeout = devtest.WaitTimeout
	options.CoordinatorCount = 3
	options.IsPartial = true
	options.Kinds = []schedule.Kind{kind}
	options.Duration = 15 * time.Second
	result, err := faults.Run(t.Context(), options)
	testcheck.RequireNoError(t, err)
	// These two are rates, which other tests on the same machine would decide.
	delete(result.Violations, faults.CheckPartialLatency)
	delete(result.Violations, faults.CheckPartialRepair)
	testcheck.RequireNoError(t, result.GetError())
}
