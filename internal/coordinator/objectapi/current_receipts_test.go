package objectapi

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestOnlyValidReceiptsUnderTheCurrentKeyAreVisited(t *testing.T) {
	f := newFixture(t, 140)
	var aliases []ids.NodeAlias
	var receipts []order.Receipt
	for index := range 20 {
		node := f.nodes.GetNode(ids.NodeAlias(index + 1))
		receipt := order.Receipt{Node: node.ID, Piece: ids.PieceID{Number: ids.PieceNumber(index)}, KeyVersion: node.KeyVersion}
		if index == 1 {
			receipt.KeyVersion++
		}
		key := f.config.Keys.GetKey(node.ID, receipt.KeyVersion)
		key.SignReceipt(&receipt)
		aliases = append(aliases, node.Alias)
		receipts = append(receipts, receipt)
	}
	receipts[2].MAC[0] ^= 1
	receipts[3].Length++
	aliases[4] = aliases[5]
	aliases[17] = 9999

	var accepted []int
	f.VisitCurrentReceipts(aliases, receipts, func(index int) { accepted = append(accepted, index) })
	if expected := []int{0, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 18, 19}; !slices.Equal(accepted, expected) {
		t.Errorf("the accepted receipts are %v, expected %v", accepted, expected)
	}
}
