package accounting

import (
	"fmt"

	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// ErrPaused rejects an interval while accounting.paused is set.
var ErrPaused = rpcerror.Define(codes.FailedPrecondition, "ACCOUNTING_PAUSED",
	"accounting is paused by the setting accounting.paused")

// Apply implements control.Module.
func (state *State) Apply(change *control.Change, command *ledgerpb.RecordInterval) (any, error) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	switch operation := command.Operation.(type) {
	case *ledgerpb.RecordInterval_RecordTraffic:
		return state.recordTraffic(change, operation.RecordTraffic)
	case *ledgerpb.RecordInterval_AddAdjustment:
		return state.addAdjustment(change, operation.AddAdjustment)
	case *ledgerpb.RecordInterval_CloseInterruptedPeriod:
		return state.closeInterruptedPeriod(change, operation.CloseInterruptedPeriod)
	default:
		return state.advanceInterval(change, command), nil
	}
}

// advanceInterval changes nothing if it returns an error. Each interval starts where the
// previous one ended, so no time is recorded twice or omitted, whichever leader proposes.
func (state *State) advanceInterval(change *control.Change, command *ledgerpb.RecordInterval) error {
	if settings.AccountingPaused.Get(change.GetSettings()) {
		return ErrPaused
	}
	period := state.period
	if command.PeriodNumber != period.GetNumber() || command.IntervalCount != period.GetIntervalCount() {
		return newConflictError("the sample follows interval %d of period %d, expected interval %d of period %d",
			command.IntervalCount, command.PeriodNumber, period.GetIntervalCount(), period.GetNumber())
	}
	switch operation := command.Operation.(type) {
	case *ledgerpb.RecordInterval_BeginInterval:
		return state.beginInterval(change, operation.BeginInterval.WallTime, command.ClosesPeriod)
	case *ledgerpb.RecordInterval_AccruePage:
		return state.accruePage(change, operation.AccruePage)
	case *ledgerpb.RecordInterval_FinishInterval:
		return state.finishInterval(change)
	default:
		return state.recordVersion1Interval(change, command)
	}
}

func newConflictError(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), controlerror.ErrConflict)
}

func newArgumentError(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), rpcerror.ErrInvalidArgument)
}
