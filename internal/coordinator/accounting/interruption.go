package accounting

import (
	"context"
	"math"
	"math/big"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// maxLostPeriodCount is over two years of daily periods.
const maxLostPeriodCount = 1000

// ObserveLoss implements control.LossObserver. It interrupts the open period, because the lost
// entries may have closed it, and only the operator knows what was paid. The time since its last
// interval, and traffic that was not accrued, are not recorded for the same reason.
func (state *State) ObserveLoss(change *control.Change) error {
	// Without an access lock, only shards have lost entries.
	if state.period == nil || state.core.GetAccessLock() == nil {
		return nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.period.Pending != nil {
		state.extendPeriod(change)
	}
	period := proto.CloneOf(state.period)
	period.InterruptedAt = change.Time.Milliseconds()
	state.putPeriod(change, period)
	for alias := range state.meters {
		state.updateMeter(change, alias, func(meter *ledgerpb.NodeMeter) {
			meter.UnpaidMilliseconds = 0
			meter.PendingPaidMilliseconds = nil
			if meter.Deferral != nil {
				meter.Deferral.UpdatedAt = period.InterruptedAt
			}
		})
	}
	for page := range state.traffic {
		state.deleteTraffic(change, page)
	}
	return nil
}

// ValidateSettings implements control.SettingsValidator.
func (state *State) ValidateSettings(values settings.Values) error {
	if state.period.GetInterruptedAt() != 0 && !settings.AccountingPaused.Get(values) {
		return newArgumentError(`period %d may have been paid since the backup: omit %s, and run `+
			`"nimbara admin ledger resume" with --last-paid FILE or --none-paid`,
			state.period.Number, settings.AccountingPaused.GetName())
	}
	return nil
}

// CloseInterruptedPeriod implements ledgerpb.LedgerServer.
func (service *Service) CloseInterruptedPeriod(
	ctx context.Context, request *ledgerpb.CloseInterruptedPeriodRequest,
) (*ledgerpb.Period, error) {
	operation := &ledgerpb.RecordInterval_CloseInterruptedPeriod{CloseInterruptedPeriod: request}
	command := &ledgerpb.RecordInterval{Operation: operation}
	if _, err := control.Propose(ctx, service.group, control.TagAccounting, command); err != nil {
		return nil, err
	}
	return service.fetchPeriod(ctx, request.PeriodNumber)
}

// closeInterruptedPeriod opens a period at the time of the interruption, with a number that was not paid.
func (state *State) closeInterruptedPeriod(
	change *control.Change, request *ledgerpb.CloseInterruptedPeriodRequest,
) (result any, err error) {
	interruptedAt := state.period.GetInterruptedAt()
	if interruptedAt == 0 || request.PeriodNumber != state.period.Number {
		return nil, nil
	}
	if limit := request.PeriodNumber + maxLostPeriodCount; request.LastPaidPeriod > limit {
		return newArgumentError("the last paid period is %d, expected at most %d", request.LastPaidPeriod, limit), nil
	}
	for _, node := range state.core.ListNodes() {
		// The period may have had no interval that reached the node.
		if change.FeatureVersion >= feature.Version3 {
			state.addBalanceLine(change, ids.NodeAlias(node.Alias))
		}
		state.settleNode(change, node)
	}
	if request.LastPaidPeriod < request.PeriodNumber {
		state.closePeriod(change, interruptedAt, 0)
		return nil, nil
	}
	state.replaceBalances(change, request.Nodes)
	for state.period.Number <= request.LastPaidPeriod {
		period := proto.CloneOf(state.period)
		period.IsSuperseded = true
		state.putPeriod(change, period)
		state.closePeriod(change, interruptedAt, 0)
	}
	return nil, recordPaidAdjustments(change.Store, request.Adjustments)
}

// replaceBalances sets the held pay and the balance of every node. A statement omits a node only if both are 0.
func (state *State) replaceBalances(
	change *control.Change, balances []*ledgerpb.CloseInterruptedPeriodRequest_NodeBalance,
) {
	byNodeID := map[string]*ledgerpb.CloseInterruptedPeriodRequest_NodeBalance{}
	for _, balance := range balances {
		byNodeID[string(balance.NodeId)] = balance
	}
	for _, node := range state.core.ListNodes() {
		paid := byNodeID[string(node.Id)]
		state.updateMeter(change, ids.NodeAlias(node.Alias), func(meter *ledgerpb.NodeMeter) {
			meter.HeldMicrounits = new(big.Int).SetUint64(paid.GetHeld()).Bytes()
			meter.Balance = encodeSignedInteger(big.NewInt(paid.GetBalance()))
			if change.FeatureVersion >= feature.Version3 {
				meter.PeakBytes = max(meter.PeakBytes, inferPeakBytes(paid.GetHeld(), change.GetSettings()))
			}
			// The paid statements may include this pay, and do not say so.
			if change.FeatureVersion >= feature.Version5 && meter.Deferral != nil {
				meter.Deferral = &ledgerpb.Deferral{UpdatedAt: meter.Deferral.UpdatedAt}
			}
		})
	}
}

// inferPeakBytes returns the least peak holdings whose limit of held pay is heldMicrounits. With the
// lower peak of the backup, the next settlement would release the excess.
func inferPeakBytes(heldMicrounits uint64, values settings.Values) uint64 {
	price := new(big.Int).SetUint64(settings.HeldPayPerTB.Get(values))
	if heldMicrounits == 0 || price.Sign() == 0 {
		return 0
	}
	scaled := scaleInteger(new(big.Int).SetUint64(heldMicrounits), bytesPerTerabyte, 1)
	peakBytes, remainder := new(big.Int).QuoRem(scaled, price, new(big.Int))
	if remainder.Sign() > 0 {
		peakBytes.Add(peakBytes, big.NewInt(1))
	}
	if !peakBytes.IsUint64() {
		return math.MaxUint64
	}
	return peakBytes.Uint64()
}
