package accounting

import (
	"fmt"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// ErrPaused rejects an interval while accounting.paused is set.
var ErrPaused = rpcerror.Define(codes.FailedPrecondition, "ACCOUNTING_PAUSED", "accounting is paused by the setting accounting.paused")

// Apply implements control.Module. The command is a ledgerpb.RecordInterval. Each
// interval starts where the previous one ended, so no time is recorded twice or
// omitted, whichever leader proposes and however often.
func (state *State) Apply(change *control.Change, command *ledgerpb.RecordInterval) (any, error) {
	if rejection := state.checkCommand(change, command); rejection != nil {
		return rejection, nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	now, values := change.Time.Milliseconds(), change.GetSettings()
	if state.period == nil {
		state.period = &ledgerpb.Period{Number: 1, StartTime: now, EndTime: now}
	}
	state.accrueNodes(change, indexHoldings(command.Nodes))
	state.accrueAccounts(change, indexHoldings(command.Accounts), command.TrashBytes)

	period := proto.CloneOf(state.period)
	period.EndTime, period.Currency = now, settings.AccountingCurrency.Get(values)
	period.IntervalCount++
	state.putPeriod(change, period)
	if command.ClosesPeriod || now-period.StartTime >= settings.AccountingPeriod.Get(values).Milliseconds() {
		state.closePeriod(change)
	}
	return nil, nil
}

func (state *State) checkCommand(change *control.Change, command *ledgerpb.RecordInterval) error {
	for _, holdings := range []*ledgerpb.Holdings{command.Nodes, command.Accounts} {
		if count := len(holdings.GetIds()); len(holdings.GetItemCounts()) != count || len(holdings.GetByteCounts()) != count {
			return fmt.Errorf("the lists of an interval differ in length: %w", rpcerror.ErrInvalidArgument)
		}
	}
	if settings.AccountingPaused.Get(change.GetSettings()) {
		return ErrPaused
	}
	if period := state.period; command.PeriodNumber != period.GetNumber() || command.IntervalCount != period.GetIntervalCount() {
		return fmt.Errorf("the sample follows interval %d of period %d, but the ledger is at interval %d of period %d: %w",
			command.IntervalCount, command.PeriodNumber, period.GetIntervalCount(), period.GetNumber(), controlerror.ErrConflict)
	}
	return nil
}

func indexHoldings(holdings *ledgerpb.Holdings) map[uint64]holding {
	byID := make(map[uint64]holding, len(holdings.GetIds()))
	for index, id := range holdings.GetIds() {
		byID[id] = holding{itemCount: holdings.ItemCounts[index], byteCount: holdings.ByteCounts[index]}
	}
	return byID
}

func (state *State) accrueNodes(change *control.Change, holdings map[uint64]holding) {
	now, rate := change.Time.Milliseconds(), prices{perTerabyte: settings.NodePayPerTBMonth.Get(change.GetSettings())}
	for _, node := range state.core.ListNodes() {
		alias, held := ids.NodeAlias(node.Alias), holdings[uint64(node.Alias)]
		meter := state.meters[alias]
		paidUntil := now
		if !fleet.Facts(node.Facts).IsPaid() {
			paidUntil = meter.GetUnpaidSince()
		}
		paidFrom := max(state.period.EndTime, clustertime.Time(node.JoinedAt).Milliseconds())
		state.accrueParty(change, getNodeParty(alias), held, paidUntil-paidFrom-meter.GetUnpaidMilliseconds(), rate)
		if held != (holding{meter.GetPieceCount(), meter.GetPieceBytes()}) || meter.GetUnpaidMilliseconds() != 0 {
			state.updateMeter(change, alias, func(meter *ledgerpb.NodeMeter) {
				meter.PieceCount, meter.PieceBytes, meter.UnpaidMilliseconds = held.itemCount, held.byteCount, 0
			})
		}
	}
}

func (state *State) accrueAccounts(change *control.Change, holdings map[uint64]holding, trash map[uint64]uint64) {
	values := change.GetSettings()
	rate := prices{perTerabyte: settings.PricePerTBMonth.Get(values), perMillionItems: settings.PricePerMillionSegmentsMonth.Get(values)}
	for _, account := range state.core.ListAccounts() {
		held, chargedFrom := holdings[account.Id], max(state.period.EndTime, clustertime.Time(account.CreatedAt).Milliseconds())
		state.accrueParty(change, party{ledgerpb.PartyKind_PARTY_KIND_ACCOUNT, account.Id}, held, change.Time.Milliseconds()-chargedFrom, rate)
		usedBytes := int64(min(held.byteCount, math.MaxInt64))
		trashBytes := int64(min(trash[account.Id], math.MaxInt64))
		change.SetAccountUsage(ids.AccountID(account.Id), usedBytes, trashBytes)
	}
}

func (state *State) accrueParty(change *control.Change, owner party, held holding, milliseconds int64, rate prices) {
	if milliseconds > 0 && held != (holding{}) {
		entry := state.accumulator.accrueEntry(state.entries[owner], held, uint64(milliseconds), rate)
		state.entries[owner] = entry
		putRow(change.Store, encodeKey(keyEntry, state.period.Number, uint64(owner.kind), owner.id), entry)
	}
}

func (state *State) putPeriod(change *control.Change, period *ledgerpb.Period) {
	state.period = period
	putRow(change.Store, encodeKey(keyPeriod, period.Number), period)
}

// closePeriod opens the next period at the time of change.
func (state *State) closePeriod(change *control.Change) {
	for owner, entry := range state.entries {
		if owner.kind == ledgerpb.PartyKind_PARTY_KIND_NODE {
			state.updateMeter(change, ids.NodeAlias(owner.id), func(meter *ledgerpb.NodeMeter) {
				amount := GetMicrounits(entry)
				meter.ClosedMicrounits = amount.Add(amount, DecodeInteger(meter.ClosedMicrounits)).Bytes()
			})
		}
	}
	clear(state.entries)
	closed, now := proto.CloneOf(state.period), change.Time.Milliseconds()
	closed.IsClosed = true
	state.putPeriod(change, closed)
	state.putPeriod(change, &ledgerpb.Period{Number: closed.Number + 1, StartTime: now, EndTime: now, Currency: closed.Currency})
}

func (state *State) updateMeter(change *control.Change, alias ids.NodeAlias, modify func(*ledgerpb.NodeMeter)) {
	meter := &ledgerpb.NodeMeter{}
	if previous := state.meters[alias]; previous != nil {
		meter = proto.CloneOf(previous)
	}
	modify(meter)
	state.meters[alias] = meter
	putRow(change.Store, encodeKey(keyMeter, uint64(alias)), meter)
}

// ObserveFacts implements control.FactObserver. It measures each unpaid span, so that
// a node gains nothing by being online only when samples are taken.
func (state *State) ObserveFacts(change *control.Change, alias ids.NodeAlias, before, after fleet.Facts) error {
	startsExit := (after &^ before).HasAny(fleet.Exiting)
	if before.IsPaid() == after.IsPaid() && !startsExit {
		return nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	now := change.Time.Milliseconds()
	state.updateMeter(change, alias, func(meter *ledgerpb.NodeMeter) {
		if startsExit {
			meter.ExitPieceCount = meter.PieceCount
		}
		if before.IsPaid() && !after.IsPaid() {
			meter.UnpaidSince = now
		} else if !before.IsPaid() && after.IsPaid() {
			meter.UnpaidMilliseconds += now - max(meter.UnpaidSince, state.period.GetEndTime())
		}
	})
	return nil
}

// RestartLedger closes the open period where the backup left it and opens the next at
// the time of change. The time between is not recorded, because the lost cluster may
// already have issued statements for it.
func (state *State) RestartLedger(change *control.Change) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.period == nil {
		return
	}
	state.closePeriod(change)
	for alias := range state.meters {
		state.updateMeter(change, alias, func(meter *ledgerpb.NodeMeter) { meter.UnpaidMilliseconds = 0 })
	}
}
