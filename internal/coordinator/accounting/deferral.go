package accounting

import (
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// renewalDivisor milliseconds of paid time renew one of accounting.deferred_pay_limit. Invariant: a node's
// released time is at most that limit plus its paid time divided by renewalDivisor. That is a third of the
// fraction of its reads that it may leave unserved anyway, so alternating gains it nothing.
const renewalDivisor = 30

// isPayDeferred is fleet.Facts.IsPayDeferred. feature.Version4 also defers the pay of an unserving node that is overdue.
func isPayDeferred(facts fleet.Facts, featureVersion uint32) bool {
	if featureVersion == feature.Version4 && facts.HasAny(fleet.Unserving) && !facts.IsPaid() {
		return (facts &^ (fleet.Unserving | fleet.ContainmentOverdue)).IsPaid()
	}
	return featureVersion >= feature.Version4 && facts.IsPayDeferred()
}

// advanceDeferral adds the time since the last call to the deferral of alias, if the facts before deferred its
// pay. That time earns for the holdings of the last sample.
func (state *State) advanceDeferral(change *control.Change, alias ids.NodeAlias, before, after fleet.Facts) {
	wasDeferred := isPayDeferred(before, change.FeatureVersion)
	if !wasDeferred && !isPayDeferred(after, change.FeatureVersion) {
		return
	}
	now := change.Time.Milliseconds()
	state.updateMeter(change, alias, func(meter *ledgerpb.NodeMeter) {
		if meter.Deferral == nil {
			meter.Deferral = &ledgerpb.Deferral{UpdatedAt: now}
		}
		deferral := meter.Deferral
		if elapsed := now - deferral.UpdatedAt; elapsed > 0 && wasDeferred {
			held := holding{meter.PieceCount, meter.PieceBytes}
			deferral.Milliseconds += elapsed
			deferral.Entry = state.accumulator.accrueEntry(deferral.Entry, held, uint64(elapsed), getNodeRate(change))
		}
		deferral.UpdatedAt = now
	})
}

func isRecovered(facts fleet.Facts) bool { return facts.IsPaid() && !facts.HasAny(fleet.Unserving) }

// settleEndedRecovery settles the deferral of a node whose recovery no interval has seen, before that recovery ends. An
// interval in progress may have settled the node's statement already.
func (state *State) settleEndedRecovery(change *control.Change, alias ids.NodeAlias, before, after fleet.Facts) {
	canAccrue := state.period != nil && state.period.Pending == nil
	if change.FeatureVersion >= feature.Version5 && canAccrue && isRecovered(before) && !isRecovered(after) {
		state.settleDeferral(change, alias, before, 0)
	}
}

// settleDeferral follows an interval with paidMilliseconds. If the node has recovered, its deferred pay is
// released to the open period, or forfeited if its time exceeds what remains of accounting.deferred_pay_limit.
func (state *State) settleDeferral(
	change *control.Change, alias ids.NodeAlias, facts fleet.Facts, paidMilliseconds int64,
) {
	deferral := state.meters[alias].GetDeferral()
	hasRecovered := deferral != nil && isRecovered(facts)
	if !hasRecovered && state.meters[alias].GetReleasedMilliseconds() == 0 {
		return
	}
	limit := settings.DeferredPayLimit.Get(change.GetSettings()).Milliseconds()
	state.updateMeter(change, alias, func(meter *ledgerpb.NodeMeter) {
		meter.ReleasedMilliseconds = max(0, meter.ReleasedMilliseconds-max(0, paidMilliseconds)/renewalDivisor)
		if !hasRecovered {
			return
		}
		meter.Deferral = nil
		if meter.ReleasedMilliseconds+deferral.Milliseconds <= limit {
			meter.ReleasedMilliseconds += deferral.Milliseconds
			state.addStorageTotals(change, getNodeParty(alias), deferral.Entry)
		}
	})
}

func (state *State) addStorageTotals(change *control.Change, owner party, totals *ledgerpb.Entry) {
	entry := copyEntry(state.entries[owner])
	entry.ByteMilliseconds = addInteger(entry.ByteMilliseconds, DecodeInteger(totals.GetByteMilliseconds()))
	entry.ItemMilliseconds = addInteger(entry.ItemMilliseconds, DecodeInteger(totals.GetItemMilliseconds()))
	entry.ScaledAmount = addInteger(entry.ScaledAmount, DecodeInteger(totals.GetScaledAmount()))
	state.putEntry(change, owner, entry)
}
