package objectapi

import (
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// VisitCurrentReceipts calls accept with the index of each receipt that node aliases[index] has signed under its current
// key. It is several times faster than metadata.VerifyReceipt, which must evaluate the others. There are at most
// ids.TotalPieces aliases.
func (server *Server) VisitCurrentReceipts(aliases []ids.NodeAlias, receipts []order.Receipt, accept func(index int)) {
	table := server.holders.getTable()
	holders := getHolders(table, aliases)
	indexes := make([]int, 0, ids.TotalPieces)
	keys := make(order.Keys, 0, ids.TotalPieces)
	macs := make([]byte, 0, len(receipts)*order.MACSize)
	for index, holder := range holders[:len(aliases)] {
		receipt := &receipts[index]
		if holder.alias == 0 || receipt.KeyVersion != holder.keyVersion || receipt.Node != table.getKey(holder.alias).nodeID {
			continue
		}
		indexes = append(indexes, index)
		keys = append(keys, &table.getKey(holder.alias).key)
		macs = append(macs, receipt.MAC[:]...)
	}
	keys.VisitValidReceipts(macs,
		func(keyIndex int) *order.Receipt { return &receipts[indexes[keyIndex]] },
		func(keyIndex int) { accept(indexes[keyIndex]) })
}
