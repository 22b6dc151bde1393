package accounting

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// recordVersion1Interval accrues every party in one entry, as a replica of feature.Version1 does.
func (state *State) recordVersion1Interval(change *control.Change, command *ledgerpb.RecordInterval) error {
	if change.FeatureVersion > feature.Version1 {
		return newConflictError("the interval has no operation at feature version %d", change.FeatureVersion)
	}
	nodeHoldings, nodesErr := indexHoldings(command.Nodes)
	accountHoldings, accountsErr := indexHoldings(command.Accounts)
	if err := cmp.Or(nodesErr, accountsErr); err != nil {
		return err
	}
	now := change.Time.Milliseconds()
	if state.period == nil {
		state.period = &ledgerpb.Period{Number: 1, StartTime: now, EndTime: now}
	}
	for _, node := range state.core.ListNodes() {
		state.accrueNode(change, node, nodeHoldings[uint64(node.Alias)], now)
	}
	for _, account := range state.core.ListAccounts() {
		state.accrueAccount(change, account, accountHoldings[account.Id], now)
		setAccountUsage(change, account.Id, accountHoldings[account.Id].byteCount, 0, 0)
	}
	period := proto.CloneOf(state.period)
	period.EndTime = now
	period.Currency = settings.AccountingCurrency.Get(change.GetSettings())
	period.IntervalCount++
	state.putPeriod(change, period)
	if !command.ClosesPeriod && !hasMaximumLength(period, now, change.GetSettings()) {
		return nil
	}
	for owner, entry := range state.entries {
		if owner.kind == kindNode {
			state.updateMeter(change, ids.NodeAlias(owner.id), func(meter *ledgerpb.NodeMeter) {
				meter.ClosedMicrounits = addInteger(meter.ClosedMicrounits, GetMicrounits(entry))
			})
		}
	}
	state.closePeriod(change, now, 0)
	return nil
}
