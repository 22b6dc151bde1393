package order

import (
	"errors"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// batchCounts covers the portable path, a partial vector and several vectors.
var batchCounts = []int{0, 1, 7, 8, 16, 17, 100}

func newBatch(count int) (orders []Order, receipts []Receipt) {
	for index := range count {
		piece := ids.PieceID{Segment: ids.SegmentID{byte(index)}, Number: ids.PieceNumber(index % ids.TotalPieces)}
		orders = append(
			orders,
			Order{
				Action:     ActionPut,
				Piece:      piece,
				SizeLimit:  1088,
				Expiry:     clustertime.Time(index),
				KeyVersion: 0xffff,
			},
		)
		receipts = append(
			receipts,
			Receipt{Node: ids.NodeID{9}, Piece: piece, Root: ids.Hash{byte(index)}, Length: 1088, KeyVersion: 0xffff},
		)
	}
	return orders, receipts
}

func TestOrderBatchesMatchSingleOrders(t *testing.T) {
	key := &Key{1, 2, 31: 3}
	for _, count := range batchCounts {
		orders, _ := newBatch(count)
		getOrder := func(index int) *Order { return &orders[index] }
		key.SignOrders(count, getOrder)
		for index := range orders {
			if err := key.CheckOrder(&orders[index], ActionPut, 0); err != nil {
				t.Fatalf("order %d of %d: CheckOrder returned %v, expected nil", index, count, err)
			}
			if index%3 == 2 {
				orders[index].SizeLimit++
			}
		}
		const now = 5
		reportCount := 0
		key.CheckOrders(count, getOrder, ActionPut, now, func(index int, err error) {
			reportCount++
			if expected := key.CheckOrder(&orders[index], ActionPut, now); !errors.Is(err, expected) {
				t.Errorf("order %d of %d: CheckOrders reported %v, expected %v", index, count, err, expected)
			}
		})
		if reportCount != count {
			t.Errorf("CheckOrders reported %d orders, expected %d", reportCount, count)
		}
	}
}

func TestReceiptBatchesMatchSingleReceipts(t *testing.T) {
	key := &Key{1, 2, 31: 3}
	for _, count := range batchCounts {
		_, receipts := newBatch(count)
		getReceipt := func(index int) *Receipt { return &receipts[index] }
		key.SignReceipts(count, getReceipt)
		var rejected, expected []int
		for index := range receipts {
			if !key.VerifyReceipt(&receipts[index]) {
				t.Fatalf("receipt %d of %d: VerifyReceipt returned false, expected true", index, count)
			}
			if index%3 == 0 {
				receipts[index].MAC[index%MACSize] ^= 1
				expected = append(expected, index)
			}
		}
		key.VisitInvalidReceipts(count, getReceipt, func(index int) { rejected = append(rejected, index) })
		if !slices.Equal(rejected, expected) {
			t.Errorf("VisitInvalidReceipts visited %v of %d, expected %v", rejected, count, expected)
		}
	}
}

func BenchmarkSignCall(b *testing.B) {
	key := &Key{1}
	orders, receipts := newBatch(256)
	b.Run("single", func(b *testing.B) {
		for b.Loop() {
			for index := range orders {
				key.SignOrder(&orders[index])
				key.SignReceipt(&receipts[index])
			}
		}
	})
	b.Run("batch", func(b *testing.B) {
		for b.Loop() {
			key.SignOrders(len(orders), func(index int) *Order { return &orders[index] })
			key.SignReceipts(len(receipts), func(index int) *Receipt { return &receipts[index] })
		}
	})
}
