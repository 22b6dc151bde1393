package coordinator

import (
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/accounting"
	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/events"
	"github.com/nimbara/nimbara/internal/coordinator/gc"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/coordinator/repair/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
)

// stateMachines holds the replicated state of one coordinator.
type stateMachines struct {
	control     *control.State
	audits      *auditstate.State
	ledger      *accounting.State
	garbage     *gc.State
	events      *events.State
	scheduler   *schedule.State
	shardTables fleet.TableCache
	// checker is nil until the components exist. Its first scan covers earlier changes.
	checker atomic.Pointer[checker.Checker]
}

func newStateMachines() *stateMachines {
	state := control.NewState()
	audits := auditstate.Register(state)
	return &stateMachines{
		control:   state,
		audits:    audits,
		ledger:    accounting.Register(state),
		garbage:   gc.Register(state),
		events:    events.Register(state, audits),
		scheduler: schedule.Register(state),
	}
}

func (machines *stateMachines) getStateMachine(group ids.GroupID) replication.StateMachine {
	if group == ids.ControlGroup {
		return machines.control
	}
	return metadata.NewStateMachine(metadata.StateMachineConfig{
		GetObserver: machines.getSegmentObserver,
		Shard:       group.Shard(),
		Tables:      &machines.shardTables,
	})
}

func (machines *stateMachines) getSegmentObserver() metadata.SegmentObserver {
	if segmentChecker := machines.checker.Load(); segmentChecker != nil {
		return segmentChecker
	}
	return nil
}

// allowsGarbageCollection reports whether the node alias may get filters.
func (machines *stateMachines) allowsGarbageCollection(alias ids.NodeAlias) bool {
	return machines.audits.AllowsGarbageCollection(alias) && !machines.control.MayHoldUnlistedPieces(alias)
}

// NewStateMachineFactory returns the replication.Config.NewStateMachine of a coordinator
// without components, which can replay a recorded log.
func NewStateMachineFactory() func(ids.GroupID) replication.StateMachine {
	return newStateMachines().getStateMachine
}

func (machines *stateMachines) getReplacementTimeout() time.Duration {
	view, _ := machines.control.GetView()
	return settings.CoordinatorReplaceAfter.Get(view.Settings)
}
