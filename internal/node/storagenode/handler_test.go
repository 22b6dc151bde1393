package storagenode_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

func startJoinedNode(t *testing.T, coordinatorCount int) (node *nodetest.Node, stop func()) {
	t.Helper()
	node = nodetest.NewNetwork(t, coordinatorCount).InitNode(t)
	stop = node.Start(t, storagenode.Options{})
	node.WaitForKeys(t)
	return node, stop
}

func requireGetStatus(t *testing.T, node *nodetest.Node, item piecerpc.GetItem, expected piecerpc.Status) {
	t.Helper()
	if actual := node.GetPiece(t, item).Status; actual != expected {
		t.Fatalf("get %+v has status %q, expected %q", item, actual, expected)
	}
}

func TestStoredPiecesHaveReceiptsAndProofs(t *testing.T) {
	t.Parallel()
	node, _ := startJoinedNode(t, 1)
	for _, stripeCount := range []int{1, 3, 7} {
		put := node.NewPut(t, stripeCount*segment.StripePlaintextSize-5000)
		receipt := node.PutPieces(t, put)[0].Receipt
		expected := order.Receipt{
			Node:           node.ID,
			Piece:          put.Order.Piece,
			Root:           put.Root,
			Length:         uint32(len(put.Data)),
			ShareSize:      put.ShareSize,
			CommitDeadline: nodetest.CommitDeadline,
			KeyVersion:     1,
			MAC:            receipt.MAC,
		}
		if receipt != expected || !node.Network.Keyring.VerifyReceipt(&receipt) {
			t.Fatalf("receipt is %+v, expected %+v with a valid MAC", receipt, expected)
		}
		for first := range stripeCount {
			for count := range stripeCount - first + 1 {
				testcheck.RequireNoError(t, node.VerifyStripes(t, put, merkle.StripeRange{First: first, Count: count}))
			}
		}
		for _, stripes := range [][2]uint32{{uint32(stripeCount), 0}, {0, uint32(stripeCount) + 1}, {math.MaxUint32, 0}, {1, math.MaxUint32}} {
			item := node.NewGet(put)
			item.FirstStripe, item.StripeCount = stripes[0], stripes[1]
			requireGetStatus(t, node, item, piecerpc.StatusInvalidRange)
		}
	}
}

func TestBatchPutEvaluatesEachItem(t *testing.T) {
	t.Parallel()
	node, _ := startJoinedNode(t, 1)
	existing := node.NewPut(t, 1000)
	node.StorePieces(t, existing)
	changeOrder := func(change func(*order.Order)) func(*piecerpc.PutItem) {
		return func(item *piecerpc.PutItem) { change(&item.Order); item.Order = node.SignOrder(item.Order) }
	}
	cases := []struct {
		name     string
		change   func(*piecerpc.PutItem)
		expected piecerpc.Status
	}{
		{"changed data", func(item *piecerpc.PutItem) { item.Data[0]++ }, piecerpc.StatusInvalidPiece},
		{"valid", func(*piecerpc.PutItem) {}, piecerpc.StatusOK},
		{"short data", func(item *piecerpc.PutItem) { item.Data = item.Data[:64] }, piecerpc.StatusInvalidPiece},
		{"short path", func(item *piecerpc.PutItem) { item.Path = item.Path[1:] }, piecerpc.StatusInvalidPiece},
		{"other share size", func(item *piecerpc.PutItem) { item.ShareSize /= 2 }, piecerpc.StatusInvalidPiece},
		{"zero share size", func(item *piecerpc.PutItem) { item.ShareSize = 0 }, piecerpc.StatusInvalidPiece},
		{"other piece number", changeOrder(func(o *order.Order) { o.Piece.Number++ }), piecerpc.StatusInvalidPiece},
		{"other root", func(item *piecerpc.PutItem) {
			*item = node.NewSegmentPut(t, existing.Order.Piece.Segment, 1000)
		}, piecerpc.StatusConflict},
		{"changed MAC", func(item *piecerpc.PutItem) { item.Order.MAC[0]++ }, piecerpc.StatusInvalidOrder},
		{"expired", changeOrder(func(o *order.Order) {
			o.Expiry = nodetest.StartTime.Add(-time.Second)
		}), piecerpc.StatusExpiredOrder},
		{"future key", changeOrder(func(o *order.Order) { o.KeyVersion++ }), piecerpc.StatusUnavailable},
		{"retired key", changeOrder(func(o *order.Order) { o.KeyVersion-- }), piecerpc.StatusInvalidOrder},
		{"above the size limit", changeOrder(func(o *order.Order) { o.SizeLimit-- }), piecerpc.StatusTooLarge},
		{"repeated", func(item *piecerpc.PutItem) { *item = existing }, piecerpc.StatusOK},
	}
	items := make([]piecerpc.PutItem, len(cases))
	for index, testCase := range cases {
		items[index] = node.NewPut(t, 30_000)
		testCase.change(&items[index])
	}
	for index, result := range node.PutPieces(t, items...) {
		testCase := cases[index]
		if result.Status != testCase.expected {
			t.Errorf("%s: status is %q, expected %q", testCase.name, result.Status, testCase.expected)
		}
		isStored := bytes.Equal(node.GetPiece(t, node.NewGet(items[index])).Data, items[index].Data)
		if expected := testCase.expected == piecerpc.StatusOK; isStored != expected {
			t.Errorf("%s: piece is stored: %t, expected %t", testCase.name, isStored, expected)
		}
	}
	requireGetStatus(t, node, piecerpc.GetItem{Order: existing.Order}, piecerpc.StatusInvalidOrder)
}

func TestFullNodeRefusesPutsAndServesReads(t *testing.T) {
	t.Parallel()
	node, _ := startJoinedNode(t, 1)
	template := node.NewPut(t, 8<<20)
	for serial := 0; ; serial++ {
		put := template
		put.Order.Piece.Segment[15] += byte(serial)
		put.Order = node.SignOrder(put.Order)
		status := node.PutPieces(t, put)[0].Status
		if status == piecerpc.StatusFull {
			break
		}
		if status != piecerpc.StatusOK || serial*len(put.Data) > 16<<20 {
			t.Fatalf("put %d of %d bytes has status %q, expected %q within 16 MiB",
				serial, len(put.Data), status, piecerpc.StatusFull)
		}
	}
	testcheck.RequireNoError(t, node.VerifyStripes(t, template, merkle.StripeRange{}))
	node.Network.WaitForState(t, "the heartbeat reports no space", func(state *nodetest.State) bool {
		return state.LastHeartbeat.GetFreeBytes() < uint64(len(template.Data))
	})
}

func TestOrdersExpireByControlTime(t *testing.T) {
	t.Parallel()
	node, _ := startJoinedNode(t, 1)
	get := node.NewGet(node.NewPut(t, 1))
	requireGetStatus(t, node, get, piecerpc.StatusNotFound)
	node.Network.AccessState(func(state *nodetest.State) { state.ControlTime = get.Order.Expiry.Add(time.Second) })
	node.WaitForStatus(t, get, piecerpc.StatusExpiredOrder)

	// Without heartbeat replies the node's monotonic clock advances the time.
	node.Network.Coordinators[0].Stop()
	get.Order.Expiry = get.Order.Expiry.Add(time.Second + 300*time.Millisecond)
	node.WaitForStatus(t, piecerpc.GetItem{Order: node.SignOrder(get.Order)}, piecerpc.StatusExpiredOrder)
}

func TestKeyRotation(t *testing.T) {
	t.Parallel()
	node, _ := startJoinedNode(t, 1)
	oldGet := node.NewGet(node.NewPut(t, 1))
	newGet := oldGet
	newGet.Order.KeyVersion = 2
	newGet.Order = node.SignOrder(newGet.Order)
	requireGetStatus(t, node, newGet, piecerpc.StatusUnavailable)
	node.Network.AccessState(func(state *nodetest.State) { state.KeyVersions = []uint16{2, 1} })
	node.WaitForStatus(t, newGet, piecerpc.StatusNotFound)
	requireGetStatus(t, node, oldGet, piecerpc.StatusNotFound)
	node.Network.AccessState(func(state *nodetest.State) { state.KeyVersions = []uint16{2} })
	node.WaitForStatus(t, oldGet, piecerpc.StatusInvalidOrder)
}
