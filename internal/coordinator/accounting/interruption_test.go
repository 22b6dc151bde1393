package accounting

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/ledgerpb"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

// restoreBackup treats the current state as one that has lost the entries of a month.
func (f *fixture) restoreBackup() {
	f.group.AdvanceTime(month)
	f.group.wallTime = f.group.wallTime.Add(month)
	lock := &securitypb.Command_LockAccess{LockAccess: &securitypb.AccessLock{}}
	f.requireNoError(
		control.Propose(f.t.Context(), f.group.Group, control.TagSecurity, &securitypb.Command{Operation: lock}),
	)
	start := &restorepb.Command_StartIncarnation{StartIncarnation: &restorepb.Incarnation{Number: 1}}
	f.requireNoError(
		control.Propose(f.t.Context(), f.group.Group, control.TagIncarnation, &restorepb.Command{Operation: start}),
	)
	f.group.beforePropose = nil
	f.reloadState()
}

// resumeLedger sends request twice, as a retry does.
func (f *fixture) resumeLedger(request *ledgerpb.CloseInterruptedPeriodRequest) {
	request.PeriodNumber = f.config.State.getOpenPeriod().Number
	for range 2 {
		f.requireNoError(f.CloseInterruptedPeriod(f.t.Context(), request))
	}
	f.setSetting("accounting.paused", "false")
	f.reloadState()
}

func TestRestoredLedgerContinuesFromTheLastPaidStatement(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.closeAfter(month, settlementAmounts{withheld: 75, held: 75}) // The other 0.75 is a balance.
	f.recordAfter(month)
	f.restoreBackup()
	f.resumeLedger(&ledgerpb.CloseInterruptedPeriodRequest{
		LastPaidPeriod: 3,
		Nodes: []*ledgerpb.CloseInterruptedPeriodRequest_NodeBalance{
			{NodeId: make([]byte, len(ids.NodeID{})), Held: 2_500_000, Balance: -100_000},
		},
	})
	for _, number := range []uint64{2, 3} {
		_, err := f.GetStatement(t.Context(), &ledgerpb.GetStatementRequest{PeriodNumber: number, Kind: kindNode})
		if !errors.Is(err, controlerror.ErrNotFound) {
			t.Errorf("the statement of the paid period %d returned %v, expected %v",
				number, err, controlerror.ErrNotFound)
		}
	}
	f.setPayoutAddress()
	f.closeAfter(month, settlementAmounts{withheld: 50, held: 300})
	entry := f.getFirstEntry(4, kindNode)
	if payout := ComputePayout(entry, entry.Settlement).Int64(); payout != 900_000 {
		t.Errorf("the payout of period 4 is %d microunits, expected 900000", payout)
	}
}

func TestTimeBetweenARestoreAndTheResumptionIsPaid(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.setOnline(false)
	f.restoreBackup()
	f.group.AdvanceTime(time.Hour)
	f.setOnline(true)
	f.group.AdvanceTime(time.Hour)
	f.resumeLedger(&ledgerpb.CloseInterruptedPeriodRequest{})
	f.recordAfter(time.Hour)
	f.requireMeteredTime(getNodeParty(1), 2*MillisecondsPerHour)
}

func TestResumedPeriodHasItsDateBeforeItsFirstInterval(t *testing.T) {
	const outage = time.Hour
	f := newFixture(t, 1, 0)
	now := f.group.GetTime()
	record := &controlpb.RecordWallTime{Since: int64(now), WallUnixNanos: int64(now.Add(outage))}
	f.proposeCommand(&controlpb.Command{Operation: &controlpb.Command_RecordWallTime{RecordWallTime: record}})
	f.restoreBackup()
	f.resumeLedger(&ledgerpb.CloseInterruptedPeriodRequest{})
	period, err := f.fetchPeriod(t.Context(), 0)
	if expected := f.group.GetTime().Add(outage).Milliseconds(); err != nil || period.StartWallTime != expected {
		t.Errorf("the open period is %v with the error %v, expected start_wall_time %d", period, err, expected)
	}
}

func TestRestoreDuringAClosingIntervalSettlesEachNodeOnce(t *testing.T) {
	f := newFixture(t, pageSize, 0) // The last node is on the second page.
	f.recordAfter(month)
	errBackupTaken := errors.New("the backup has been taken")
	f.group.beforePropose = func() error {
		if f.config.State.getOpenPeriod().GetPending().GetNextPage() != nil {
			return errBackupTaken
		}
		return nil
	}
	if _, err := f.ClosePeriod(t.Context(), &ledgerpb.ClosePeriodRequest{}); !errors.Is(err, errBackupTaken) {
		t.Fatalf("ClosePeriod returned %v, expected %v", err, errBackupTaken)
	}
	f.restoreBackup()
	f.resumeLedger(&ledgerpb.CloseInterruptedPeriodRequest{})
	for _, alias := range []ids.NodeAlias{1, pageSize} {
		if held := DecodeInteger(f.config.State.meters[alias].GetHeldMicrounits()); held.Int64() != 750_000 {
			t.Errorf("node %d has %d microunits of held pay, expected 750000", alias, held)
		}
	}
}

func TestHeldPayOfALostPeakIsNotReleased(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.restoreBackup()
	f.resumeLedger(&ledgerpb.CloseInterruptedPeriodRequest{
		LastPaidPeriod: 1,
		Nodes: []*ledgerpb.CloseInterruptedPeriodRequest_NodeBalance{
			{NodeId: make([]byte, len(ids.NodeID{})), Held: 10_000_000},
		},
	})
	f.closeAfter(month, settlementAmounts{held: 1000})
}

func TestPaidAdjustmentIsNotRepeatedAfterARestore(t *testing.T) {
	addAdjustment := func(f *fixture, microunits int64) (*ledgerpb.Period, error) {
		return f.AddAdjustment(t.Context(), &ledgerpb.AddAdjustmentRequest{
			Id:         "ticket",
			Kind:       kindNode,
			Name:       ids.NodeID{}.String(),
			Adjustment: &ledgerpb.Adjustment{Microunits: microunits, Reason: "bonus"},
		})
	}
	lost := newFixture(t, 1, 0)
	lost.requireNoError(addAdjustment(lost, 1))
	lost.requireNoError(lost.ClosePeriod(t.Context(), &ledgerpb.ClosePeriodRequest{}))
	paid, err := lost.GetStatement(t.Context(), &ledgerpb.GetStatementRequest{PeriodNumber: 1, Kind: kindNode})
	lost.requireNoError(paid, err)

	restored := newFixture(t, 1, 0)
	restored.restoreBackup()
	restored.resumeLedger(
		&ledgerpb.CloseInterruptedPeriodRequest{LastPaidPeriod: 1, Adjustments: paid.Adjustments},
	)
	restored.requireNoError(addAdjustment(restored, 1))
	if _, err := addAdjustment(restored, 2); err == nil {
		t.Error("another amount with the paid ID is confirmed, expected a refusal")
	}
	if adjustments := restored.config.State.entries[getNodeParty(1)].GetAdjustments(); len(adjustments) > 0 {
		t.Errorf("period 2 has the adjustments %v, expected none", adjustments)
	}
}

func TestInterruptedPeriodWithoutAnIntervalListsHeldPay(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.closeAfter(month, settlementAmounts{withheld: 75, held: 75})
	f.restoreBackup()
	f.resumeLedger(&ledgerpb.CloseInterruptedPeriodRequest{})
	statement, err := f.GetStatement(t.Context(), &ledgerpb.GetStatementRequest{PeriodNumber: 2, Kind: kindNode})
	f.requireNoError(statement, err)
	if len(statement.Lines) != 1 || DecodeInteger(statement.Lines[0].Entry.Settlement.Held).Int64() != 750_000 {
		t.Errorf("period 2 has the lines %v, expected one with 750000 microunits of held pay", statement.Lines)
	}
}
