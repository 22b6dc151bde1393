package accounting

import (
	"context"
	"math"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// RecordTraffic returns nil once traffic is in the ledger. It may be repeated, at any leader.
func (service *Service) RecordTraffic(ctx context.Context, traffic *ledgerpb.RecordTraffic) error {
	isEmpty := traffic.Downloads == nil && len(traffic.RepairReads.GetIds()) == 0
	if isEmpty {
		return nil
	}
	command := &ledgerpb.RecordInterval{Operation: &ledgerpb.RecordInterval_RecordTraffic{RecordTraffic: traffic}}
	_, err := control.Propose(ctx, service.group, control.TagAccounting, command)
	return err
}

// trafficList is a list of a report, and the column of the traffic pages to which it is added.
type trafficList struct {
	kind      ledgerpb.PartyKind
	counts    *ledgerpb.ByteCounts
	getColumn func(*ledgerpb.TrafficPage) []uint64
}

// recordTraffic writes one row per page, because a busy gateway names every node in each report.
func (state *State) recordTraffic(change *control.Change, command *ledgerpb.RecordTraffic) (result any, err error) {
	lists := []trafficList{
		{kindNode, command.Downloads.GetServed(), (*ledgerpb.TrafficPage).GetDownloadBytes},
		{kindNode, command.Downloads.GetServed(), (*ledgerpb.TrafficPage).GetBilledBytes},
		{kindNode, command.RepairReads, (*ledgerpb.TrafficPage).GetBilledBytes},
		{kindAccount, command.Downloads.GetDelivered(), (*ledgerpb.TrafficPage).GetDownloadBytes},
		{kindAccount, command.Downloads.GetCharged(), (*ledgerpb.TrafficPage).GetBilledBytes},
	}
	for _, list := range lists {
		if counts := list.counts; len(counts.GetByteCounts()) != len(counts.GetIds()) {
			return newArgumentError("traffic has %d byte counts, expected %d",
				len(counts.ByteCounts), len(counts.Ids)), nil
		}
	}
	isNew, err := advanceSequence(change.Store, command)
	if err != nil || !isNew {
		return nil, err
	}
	changedPages := map[pageID]bool{}
	for _, list := range lists {
		state.addTraffic(list, changedPages)
	}
	for page := range changedPages {
		putRow(change.Store, encodeTrafficKey(page), state.traffic[page])
	}
	return nil, nil
}

// advanceSequence never forgets a reporter, because a paused one may repeat its report at any time.
func advanceSequence(store kv.Transaction, command *ledgerpb.RecordTraffic) (isNew bool, err error) {
	key := encodeKey(keyReporter, command.ReporterIncarnation)
	last := &ledgerpb.RecordTraffic{}
	if _, err := readRow(store, key, last); err != nil || command.Sequence <= last.Sequence {
		return false, err
	}
	putRow(store, key, &ledgerpb.RecordTraffic{Sequence: command.Sequence})
	return true, nil
}

// addTraffic ignores unknown parties. It is fastest if the IDs of list are ordered.
func (state *State) addTraffic(list trafficList, changedPages map[pageID]bool) {
	var page pageID
	var column []uint64
	for index, id := range list.counts.GetIds() {
		owner := party{list.kind, id}
		if !state.hasParty(owner) {
			continue
		}
		if owner.getPage() != page {
			page = owner.getPage()
			column = list.getColumn(state.openTrafficPage(page))
			changedPages[page] = true
		}
		column[id%pageSize] = addSaturating(column[id%pageSize], list.counts.ByteCounts[index])
	}
}

func (state *State) openTrafficPage(page pageID) *ledgerpb.TrafficPage {
	if state.traffic[page] == nil {
		state.traffic[page] = &ledgerpb.TrafficPage{
			DownloadBytes: make([]uint64, pageSize), BilledBytes: make([]uint64, pageSize),
		}
	}
	return state.traffic[page]
}

// accrueTraffic moves the traffic of page to its entries, at the current price.
func (state *State) accrueTraffic(change *control.Change, page pageID) {
	price := settings.PricePerTBDownload.Get(change.GetSettings())
	if page.kind == kindNode {
		price = settings.NodePayPerTBServed.Get(change.GetSettings())
	}
	traffic := state.traffic[page]
	if traffic == nil {
		return
	}
	for offset, billedBytes := range traffic.BilledBytes {
		downloadBytes := traffic.DownloadBytes[offset]
		if billedBytes == 0 && downloadBytes == 0 {
			continue
		}
		owner := party{page.kind, page.index*pageSize + uint64(offset)}
		entry := copyEntry(state.entries[owner])
		entry.DownloadBytes = addSaturating(entry.DownloadBytes, downloadBytes)
		entry.BilledBytes = addSaturating(entry.BilledBytes, billedBytes)
		amount := state.accumulator.loadSum(entry.ScaledAmount).addProduct(billedBytes, price, millisecondsPerMonth)
		entry.ScaledAmount = amount.sum.Bytes()
		state.putEntry(change, owner, entry)
	}
	state.deleteTraffic(change, page)
}

func (state *State) deleteTraffic(change *control.Change, page pageID) {
	delete(state.traffic, page)
	change.Store.Delete(encodeTrafficKey(page))
}

func encodeTrafficKey(page pageID) []byte {
	return encodeKey(keyTraffic, uint64(page.kind), page.index)
}

func addSaturating(left, right uint64) uint64 { return left + min(right, math.MaxUint64-left) }
