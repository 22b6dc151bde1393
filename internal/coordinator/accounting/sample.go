package accounting

import (
	"slices"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/ledgerpb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// sample is the sum of the reports of all shards.
type sample struct {
	holdings      map[party]holding
	trashBytes    map[party]uint64
	metadataBytes map[party]uint64
}

// getQuotaOwners returns the account of each bucket whose account has a quota, by bucket ID.
func getQuotaOwners(core *control.State) map[uint64]party {
	owners := map[uint64]party{}
	for _, account := range core.ListAccounts() {
		if account.QuotaBytes == 0 {
			continue
		}
		for _, bucket := range core.ListBuckets(ids.AccountID(account.Id)) {
			owners[bucket.Id] = party{kindAccount, account.Id}
		}
	}
	return owners
}

func sumReports(reports []*repairpb.ShardReport, quotaOwners map[uint64]party) sample {
	sums := sample{holdings: map[party]holding{}, trashBytes: map[party]uint64{}, metadataBytes: map[party]uint64{}}
	for _, report := range reports {
		for alias, pieceCount := range report.Nodes.GetPieceCounts() {
			sums.addHolding(party{kindNode, uint64(alias)}, pieceCount, report.Nodes.PieceBytes[alias])
		}
		accounts := report.Accounts
		for index, id := range accounts.GetAccountIds() {
			sums.addHolding(party{kindAccount, id}, accounts.SegmentCounts[index], accounts.PlaintextBytes[index])
		}
		for id, byteCount := range accounts.GetTrashBytes() {
			sums.trashBytes[party{kindAccount, id}] += byteCount
		}
		for bucketID, byteCount := range accounts.GetMetadataBytes() {
			sums.metadataBytes[quotaOwners[bucketID]] += byteCount
		}
	}
	return sums
}

func (sums sample) addHolding(owner party, itemCount, byteCount uint64) {
	if itemCount > 0 {
		sum := sums.holdings[owner]
		sums.holdings[owner] = holding{itemCount: sum.itemCount + itemCount, byteCount: sum.byteCount + byteCount}
	}
}

func appendHolding(holdings *ledgerpb.Holdings, id uint64, held holding) {
	holdings.Ids = append(holdings.Ids, id)
	holdings.ItemCounts = append(holdings.ItemCounts, held.itemCount)
	holdings.ByteCounts = append(holdings.ByteCounts, held.byteCount)
}

func (sums sample) newPageCommand(page pageID) *ledgerpb.RecordInterval {
	command := &ledgerpb.AccruePage{
		Page:          &ledgerpb.PageID{Kind: page.kind, Index: page.index},
		Holdings:      &ledgerpb.Holdings{},
		TrashBytes:    map[uint64]uint64{},
		MetadataBytes: map[uint64]uint64{},
	}
	for id := page.index * pageSize; id < (page.index+1)*pageSize; id++ {
		if held, found := sums.holdings[party{page.kind, id}]; found {
			appendHolding(command.Holdings, id, held)
		}
		if byteCount := sums.trashBytes[party{page.kind, id}]; byteCount > 0 {
			command.TrashBytes[id] = byteCount
		}
		if byteCount := sums.metadataBytes[party{page.kind, id}]; byteCount > 0 {
			command.MetadataBytes[id] = byteCount
		}
	}
	return &ledgerpb.RecordInterval{Operation: &ledgerpb.RecordInterval_AccruePage{AccruePage: command}}
}

// listPages returns the pages that have a party, in order.
func listPages(core *control.State) []pageID {
	var pages []pageID
	for _, node := range core.ListNodes() {
		pages = append(pages, party{kindNode, uint64(node.Alias)}.getPage())
	}
	for _, account := range core.ListAccounts() {
		pages = append(pages, party{kindAccount, account.Id}.getPage())
	}
	return slices.Compact(pages)
}
