package control

import (
	"fmt"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// GetFleetRevision identifies an operator's last change of nodes or settings.
func (state *State) GetFleetRevision() uint64 { return state.fleetRevision.get("").GetValue() }

// ReviseFleet calls execute, which is an operator's change of nodes or settings, if precondition is nil or holds. Two
// changes that are each harmless can endanger segments together, so the later one must be reviewed again.
func (change *Change) ReviseFleet(precondition *controlpb.FleetPrecondition, execute func() error) error {
	revision := change.state.GetFleetRevision()
	newRevision := revision + 1
	if precondition != nil {
		newRevision = precondition.NewRevision
		if revision != precondition.ReviewedRevision && revision != newRevision {
			return fmt.Errorf("fleet revision is %d, expected %d: %w",
				revision, precondition.ReviewedRevision, controlerror.ErrFleetChanged)
		}
	}
	if err := execute(); err != nil {
		return err
	}
	if change.FeatureVersion >= feature.Version3 {
		change.state.fleetRevision.put(change.Store, wrapperspb.UInt64(newRevision))
	}
	return nil
}

func (change *Change) executeFleetCommand(command *controlpb.OperatorCommand) error {
	switch operation := command.Operation.(type) {
	case *controlpb.OperatorCommand_SetSettings:
		return change.setSettings(operation.SetSettings.Overrides)
	case *controlpb.OperatorCommand_SetRegionRule:
		return change.setRegionRule(operation.SetRegionRule)
	case *controlpb.OperatorCommand_AssignNodes:
		return change.assignNodes(operation.AssignNodes)
	case *controlpb.OperatorCommand_DrainNodes:
		return change.drainNodes(operation.DrainNodes)
	case *controlpb.OperatorCommand_RetireNodes:
		return change.retireNodes(operation.RetireNodes)
	case *controlpb.OperatorCommand_SetMaintenance:
		return change.setMaintenance(operation.SetMaintenance)
	default:
		return newInvalidArgument("operator command has no known operation")
	}
}
