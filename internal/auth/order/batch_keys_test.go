package order

import (
	"bytes"
	"slices"
	"testing"
)

func newKeys(count int) Keys {
	keys := make(Keys, count)
	for index := range keys {
		var key Key
		for offset := range key {
			key[offset] = byte(31*index + offset)
		}
		keys[index] = new(PrepareKey(key))
	}
	return keys
}

func TestKeysMatchSingleKeys(t *testing.T) {
	for count := range 81 {
		keys := newKeys(count)
		orders, receipts := newBatch(count)
		var expectedOrderMACs, receiptMACs []byte
		var expectedAccepted, accepted []int
		for index := range keys {
			signedOrder, signedReceipt := orders[index], receipts[index]
			keys[index].key.SignOrder(&signedOrder)
			keys[index].key.SignReceipt(&signedReceipt)
			if index%7 == 3 {
				signedReceipt.MAC[index%MACSize] ^= 1
			} else {
				expectedAccepted = append(expectedAccepted, index)
			}
			expectedOrderMACs, receiptMACs = append(
				expectedOrderMACs,
				signedOrder.MAC[:]...), append(
				receiptMACs,
				signedReceipt.MAC[:]...)
		}
		if actual := keys.AppendOrderMACs(nil, func(index int) *Order { return &orders[index] }); !bytes.Equal(
			actual, expectedOrderMACs,
		) {
			t.Fatalf("the MACs of %d orders are %x, expected %x", count, actual, expectedOrderMACs)
		}
		keys.VisitValidReceipts(
			receiptMACs,
			func(index int) *Receipt { return &receipts[index] },
			func(index int) { accepted = append(accepted, index) },
		)
		if !slices.Equal(accepted, expectedAccepted) {
			t.Fatalf("accepted %v of %d receipts, expected %v", accepted, count, expectedAccepted)
		}
	}
}

func BenchmarkSignSegmentOrders(b *testing.B) {
	keys := newKeys(80)
	orders, _ := newBatch(len(keys))
	b.Run("single", func(b *testing.B) {
		for b.Loop() {
			for index := range keys {
				keys[index].key.SignOrder(&orders[index])
			}
		}
	})
	b.Run("lanes", func(b *testing.B) {
		macs := make([]byte, 0, len(keys)*MACSize)
		for b.Loop() {
			keys.AppendOrderMACs(macs, func(index int) *Order { return &orders[index] })
		}
	})
}
