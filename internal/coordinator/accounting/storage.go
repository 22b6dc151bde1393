package accounting

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

func indexHoldings(holdings *ledgerpb.Holdings) (map[uint64]holding, error) {
	count := len(holdings.GetIds())
	if len(holdings.GetItemCounts()) != count || len(holdings.GetByteCounts()) != count {
		return nil, newArgumentError("holdings have %d item counts and %d byte counts, expected %d",
			len(holdings.GetItemCounts()), len(holdings.GetByteCounts()), count)
	}
	byID := make(map[uint64]holding, count)
	for index, id := range holdings.GetIds() {
		byID[id] = holding{itemCount: holdings.ItemCounts[index], byteCount: holdings.ByteCounts[index]}
	}
	return byID, nil
}

// getPaidMilliseconds returns the paid time of node from the end of the open period to endTime,
// given its facts at endTime.
func (state *State) getPaidMilliseconds(node *controlpb.NodeRecord, facts fleet.Facts, endTime int64) int64 {
	meter := state.meters[ids.NodeAlias(node.Alias)]
	if hasPendingPaidTime(meter) {
		return meter.GetPendingPaidMilliseconds()
	}
	paidUntil := endTime
	if !facts.IsPaid() {
		paidUntil = meter.GetUnpaidSince()
	}
	paidFrom := max(state.period.EndTime, clustertime.Time(node.JoinedAt).Milliseconds())
	return paidUntil - paidFrom - meter.GetUnpaidMilliseconds()
}

func hasPendingPaidTime(meter *ledgerpb.NodeMeter) bool {
	return meter != nil && meter.PendingPaidMilliseconds != nil
}

func getNodeRate(change *control.Change) prices {
	return prices{perTerabyte: settings.NodePayPerTBMonth.Get(change.GetSettings())}
}

func (state *State) accrueNode(change *control.Change, node *controlpb.NodeRecord, held holding, endTime int64) {
	alias := ids.NodeAlias(node.Alias)
	paidMilliseconds := state.getPaidMilliseconds(node, fleet.Facts(node.Facts), endTime)
	state.accrueParty(change, getNodeParty(alias), held, paidMilliseconds, getNodeRate(change))
	state.advanceDeferral(change, alias, fleet.Facts(node.Facts), fleet.Facts(node.Facts))
	state.settleDeferral(change, alias, fleet.Facts(node.Facts), paidMilliseconds)

	state.addBalanceLine(change, alias)
	meter := state.meters[alias]
	isSampleUnchanged := held == holding{meter.GetPieceCount(), meter.GetPieceBytes()}
	if isSampleUnchanged && meter.GetUnpaidMilliseconds() == 0 && !hasPendingPaidTime(meter) {
		return
	}
	state.updateMeter(change, alias, func(meter *ledgerpb.NodeMeter) {
		if change.FeatureVersion >= feature.Version2 {
			meter.PeakBytes = getPeakBytes(meter)
		}
		meter.PieceCount = held.itemCount
		meter.PieceBytes = held.byteCount
		// With a pending paid time, the unpaid spans belong to the next interval.
		if !hasPendingPaidTime(meter) {
			meter.UnpaidMilliseconds = 0
		}
		meter.PendingPaidMilliseconds = nil
	})
}

// addBalanceLine gives the node alias a line in the open period if it has held pay or a balance.
func (state *State) addBalanceLine(change *control.Change, alias ids.NodeAlias) {
	meter := state.meters[alias]
	needsStatementLine := len(meter.GetHeldMicrounits()) > 0 || meter.GetBalance() != nil
	if needsStatementLine && state.entries[getNodeParty(alias)] == nil {
		state.putEntry(change, getNodeParty(alias), &ledgerpb.Entry{})
	}
}

func (state *State) accrueAccount(change *control.Change, account *controlpb.Account, held holding, endTime int64) {
	if !control.IsAccountActive(account) {
		return
	}
	rate := prices{
		perTerabyte:     settings.PricePerTBMonth.Get(change.GetSettings()),
		perMillionItems: settings.PricePerMillionSegmentsMonth.Get(change.GetSettings()),
	}
	chargedFrom := max(state.period.EndTime, clustertime.Time(account.CreatedAt).Milliseconds())
	state.accrueParty(change, party{kindAccount, account.Id}, held, endTime-chargedFrom, rate)
}

func setAccountUsage(change *control.Change, id, usedBytes, trashBytes, metadataBytes uint64) {
	change.SetAccountUsage(ids.AccountID(id), control.AccountUsage{
		UsedBytes:     int64(min(usedBytes, math.MaxInt64)),
		TrashBytes:    int64(min(trashBytes, math.MaxInt64)),
		MetadataBytes: int64(min(metadataBytes, math.MaxInt64)),
	})
}

func (state *State) accrueParty(change *control.Change, owner party, held holding, milliseconds int64, rate prices) {
	if milliseconds > 0 && held != (holding{}) {
		state.putEntry(
			change, owner, state.accumulator.accrueEntry(state.entries[owner], held, uint64(milliseconds), rate),
		)
	}
}

func (state *State) putEntry(change *control.Change, owner party, entry *ledgerpb.Entry) {
	state.entries[owner] = entry
	putRow(change.Store, encodeKey(keyEntry, state.period.Number, uint64(owner.kind), owner.id), entry)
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
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.settleEndedRecovery(change, alias, before, after)
	state.advanceDeferral(change, alias, before, after)
	startsExit := (after &^ before).HasAny(fleet.Exiting)
	if before.IsPaid() == after.IsPaid() && !startsExit {
		return nil
	}
	now := change.Time.Milliseconds()
	intervalStart := max(state.period.GetEndTime(), state.period.GetPending().GetEndTime(),
		state.period.GetInterruptedAt())
	state.updateMeter(change, alias, func(meter *ledgerpb.NodeMeter) {
		if state.isAccrualPending(getNodeParty(alias).getPage()) && !hasPendingPaidTime(meter) {
			meter.PendingPaidMilliseconds = new(state.getPaidMilliseconds(change.GetNode(alias), before, intervalStart))
			meter.UnpaidMilliseconds = 0
		}
		if startsExit {
			meter.ExitPieceCount = meter.PieceCount
		}
		if before.IsPaid() && !after.IsPaid() {
			meter.UnpaidSince = now
		} else if !before.IsPaid() && after.IsPaid() {
			meter.UnpaidMilliseconds += now - max(meter.UnpaidSince, intervalStart)
		}
	})
	return nil
}
