package accounting

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// pageSize is the number of IDs that one entry accrues, which takes a few milliseconds.
// It is part of the stored format.
const pageSize = 512

// pageID is a comparable ledgerpb.PageID.
type pageID struct {
	kind  ledgerpb.PartyKind
	index uint64
}

func decodePageID(page *ledgerpb.PageID) pageID { return pageID{page.GetKind(), page.GetIndex()} }

func (owner party) getPage() pageID { return pageID{owner.kind, owner.id / pageSize} }

func comparePages(left, right pageID) int {
	return cmp.Or(cmp.Compare(left.kind, right.kind), cmp.Compare(left.index, right.index))
}

func hasMaximumLength(period *ledgerpb.Period, now int64, values settings.Values) bool {
	return now-period.StartTime >= settings.AccountingPeriod.Get(values).Milliseconds()
}

// hasMonthEnded reports whether period, which may be nil, must close because wallTime is
// in a later calendar month. A clock that steps back into the previous month closes nothing,
// neither then nor when it returns.
func hasMonthEnded(period *ledgerpb.Period, wallTime int64, values settings.Values, featureVersion uint32) bool {
	if period.GetEndWallTime() == 0 || !settings.AccountingCalendarMonths.Get(values) {
		return false
	}
	if featureVersion < feature.Version3 {
		return getMonthIndex(wallTime) != getMonthIndex(period.EndWallTime)
	}
	return getMonthIndex(wallTime) > getMonthIndex(max(period.StartWallTime, period.EndWallTime))
}

// getMonthIndex numbers the UTC calendar months consecutively.
func getMonthIndex(wallTime int64) int {
	year, month, _ := time.UnixMilli(wallTime).UTC().Date()
	return 12*year + int(month)
}

func (state *State) beginInterval(change *control.Change, wallTime int64, closesPeriod bool) error {
	if state.period.GetPending() != nil {
		return newConflictError("interval %d is pending", state.period.IntervalCount+1)
	}
	now := change.Time.Milliseconds()
	period := proto.CloneOf(cmp.Or(state.period, newPeriod(1, now, wallTime)))
	if period.EndWallTime == 0 { // The period was opened by a restore or at feature version 1.
		period.EndWallTime = wallTime - (now - period.EndTime)
	}
	if period.IntervalCount == 0 {
		period.StartWallTime = period.EndWallTime
	}
	values := change.GetSettings()
	period.Pending = &ledgerpb.PendingInterval{
		EndTime:     now,
		EndWallTime: wallTime,
		ClosesPeriod: closesPeriod || hasMaximumLength(period, now, values) ||
			hasMonthEnded(period, wallTime, values, change.FeatureVersion),
	}
	state.putPeriod(change, period)
	return nil
}

// isAccrualPending reports whether an interval has begun and has yet to accrue page.
func (state *State) isAccrualPending(page pageID) bool {
	pending := state.period.GetPending()
	return pending != nil && comparePages(page, decodePageID(pending.NextPage)) >= 0
}

func (state *State) accruePage(change *control.Change, command *ledgerpb.AccruePage) error {
	page := decodePageID(command.Page)
	if !state.isAccrualPending(page) {
		return newConflictError("page %d of %s is not pending", page.index, page.kind)
	}
	holdings, err := indexHoldings(command.Holdings)
	if err != nil {
		return err
	}
	pending := state.period.Pending
	state.accrueTraffic(change, page)
	for id := page.index * pageSize; id < (page.index+1)*pageSize; id++ {
		switch {
		case !state.hasParty(party{page.kind, id}):
		case page.kind == kindNode:
			node := change.GetNode(ids.NodeAlias(id))
			state.accrueNode(change, node, holdings[id], pending.EndTime)
			if pending.ClosesPeriod {
				state.settleNode(change, node)
			}
		default:
			state.accrueAccount(change, state.core.GetAccount(ids.AccountID(id)), holdings[id], pending.EndTime)
			setAccountUsage(change, id, holdings[id].byteCount, command.TrashBytes[id], command.MetadataBytes[id])
		}
	}
	period := proto.CloneOf(state.period)
	period.Pending.NextPage = &ledgerpb.PageID{Kind: page.kind, Index: page.index + 1}
	state.putPeriod(change, period)
	return nil
}

func (state *State) finishInterval(change *control.Change) error {
	pending := state.period.GetPending()
	if pending == nil {
		return newConflictError("no interval is pending")
	}
	state.extendPeriod(change)
	if pending.ClosesPeriod {
		state.closePeriod(change, pending.EndTime, pending.EndWallTime)
	}
	return nil
}

// extendPeriod makes the pending interval a part of the open period.
func (state *State) extendPeriod(change *control.Change) {
	period := proto.CloneOf(state.period)
	period.EndTime = period.Pending.EndTime
	period.EndWallTime = period.Pending.EndWallTime
	period.Pending = nil
	period.Currency = settings.AccountingCurrency.Get(change.GetSettings())
	period.IntervalCount++
	state.putPeriod(change, period)
}

func newPeriod(number uint64, startTime, startWallTime int64) *ledgerpb.Period {
	return &ledgerpb.Period{
		Number:        number,
		StartTime:     startTime,
		EndTime:       startTime,
		StartWallTime: startWallTime,
		EndWallTime:   startWallTime,
	}
}

func (state *State) putPeriod(change *control.Change, period *ledgerpb.Period) {
	state.period = period
	putRow(change.Store, encodeKey(keyPeriod, period.Number), period)
}

// closePeriod opens the next period at nextStartTime.
func (state *State) closePeriod(change *control.Change, nextStartTime, nextStartWallTime int64) {
	state.entries = map[party]*ledgerpb.Entry{}
	closed := proto.CloneOf(state.period)
	closed.IsClosed = true
	state.putPeriod(change, closed)
	opened := newPeriod(closed.Number+1, nextStartTime, nextStartWallTime)
	opened.Currency = closed.Currency
	state.putPeriod(change, opened)
}
