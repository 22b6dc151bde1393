package accounting

import (
	"math/big"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

func getPeakBytes(meter *ledgerpb.NodeMeter) uint64 {
	return max(meter.GetPeakBytes(), meter.GetPieceBytes())
}

// computeSettlement returns the change of the held pay and balance of node, if the period closes with entry.
// The limit follows the peak holdings, because repair empties a failing node before its verdict.
func computeSettlement(
	node *controlpb.NodeRecord, meter *ledgerpb.NodeMeter, entry *ledgerpb.Entry, values settings.Values,
	version uint32,
) *ledgerpb.Settlement {
	facts := fleet.Facts(node.GetFacts())
	limit := new(big.Int)
	if !facts.HasAny(fleet.Exited) {
		limit = scaleInteger(
			new(big.Int).SetUint64(getPeakBytes(meter)), settings.HeldPayPerTB.Get(values), bytesPerTerabyte,
		)
	}
	previous := DecodeInteger(meter.GetHeldMicrounits())
	// A limit that the operator has lowered releases nothing to a disqualified node.
	if version >= feature.Version3 && facts.HasAny(fleet.Disqualified) && previous.Cmp(limit) > 0 {
		limit = previous
	}
	held := scaleInteger(GetMicrounits(entry), uint64(settings.HeldPayPercent.Get(values)), 100)
	held.Add(held, previous)
	if held.Cmp(limit) > 0 {
		held = limit
	}
	settlement := &ledgerpb.Settlement{
		Owner: node.GetOwner(), PayoutAddress: node.GetProfile().GetPayoutAddress(), State: string(facts.Summarize()),
	}
	if difference := new(big.Int).Sub(held, previous); difference.Sign() > 0 {
		settlement.Withheld = difference.Bytes()
	} else {
		settlement.Released = difference.Bytes() // Bytes omits the sign.
	}
	if facts.HasAny(fleet.Disqualified) {
		settlement.Forfeited = held.Bytes()
	} else {
		settlement.Held = held.Bytes()
	}
	settlement.OpeningBalance = meter.GetBalance()
	if payout := ComputePayout(entry, settlement); payout.Sign() < 0 || settlement.PayoutAddress == "" {
		settlement.ClosingBalance = encodeSignedInteger(payout)
	}
	return settlement
}

// ComputePayout returns the microunits to send to the node of entry. settlement is nil for a
// period that closed before feature.Version2.
func ComputePayout(entry *ledgerpb.Entry, settlement *ledgerpb.Settlement) *big.Int {
	payout := GetMicrounits(entry)
	payout.Add(payout, SumAdjustments(entry))
	payout.Sub(payout, DecodeInteger(settlement.GetWithheld()))
	payout.Add(payout, DecodeInteger(settlement.GetReleased()))
	payout.Add(payout, DecodeSignedInteger(settlement.GetOpeningBalance()))
	return payout.Sub(payout, DecodeSignedInteger(settlement.GetClosingBalance()))
}

// settleNode stores the settlement of the open period, unless node has no entry or is settled.
func (state *State) settleNode(change *control.Change, node *controlpb.NodeRecord) {
	alias := ids.NodeAlias(node.Alias)
	entry := state.entries[getNodeParty(alias)]
	if entry == nil || entry.Settlement != nil {
		return
	}
	entry = copyEntry(entry)
	entry.Settlement = computeSettlement(node, state.meters[alias], entry, change.GetSettings(), change.FeatureVersion)
	state.putEntry(change, getNodeParty(alias), entry)
	state.updateMeter(change, alias, func(meter *ledgerpb.NodeMeter) {
		meter.ClosedMicrounits = addInteger(meter.ClosedMicrounits, GetMicrounits(entry))
		meter.HeldMicrounits = entry.Settlement.Held
		meter.Balance = entry.Settlement.ClosingBalance
		meter.ForfeitedMicrounits = addInteger(meter.ForfeitedMicrounits, DecodeInteger(entry.Settlement.Forfeited))
	})
}
