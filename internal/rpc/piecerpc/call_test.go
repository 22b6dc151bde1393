package piecerpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// putAndGet stores items in one call, reads them in another and compares them.
func putAndGet(ctx context.Context, pool *Pool, node Node, priority Priority, items ...PutItem) error {
	put, get := &Call{Node: node, Priority: priority, Puts: items}, &Call{Node: node, Priority: priority}
	if err := pool.Do(ctx, put); err != nil {
		return err
	}
	for index, item := range items {
		if expected := (PutResult{StatusOK, getExpectedReceipt(item)}); put.PutResults[index] != expected {
			return fmt.Errorf("put result %d is %+v, expected %+v", index, put.PutResults[index], expected)
		}
		get.Gets = append(get.Gets, GetItem{Order: item.Order})
	}
	defer get.Release()
	if err := pool.Do(ctx, get); err != nil {
		return err
	}
	for index, result := range get.GetResults {
		if result.Status != StatusOK || !bytes.Equal(result.Data, items[index].Data) ||
			!bytes.Equal(result.Proof, items[index].Path) {
			return fmt.Errorf("get result %d has status %q and %d bytes that differ from the put",
				index, result.Status, len(result.Data))
		}
	}
	return nil
}

func TestPiecesRoundTripAtFrameBoundaries(t *testing.T) {
	node, pool := startNode(t, ServerConfig{}), newTestPool(t, PoolConfig{})
	sizes := []int{0, 1, 1088, largestPieceSize}
	for _, overhead := range []int{putItemHeaderSize + 224, getResultHeaderSize + 224} {
		for _, boundary := range []int{maxFramePayload, 2 * maxFramePayload} {
			sizes = append(sizes, boundary-overhead-1, boundary-overhead, boundary-overhead+1)
		}
	}
	for _, size := range sizes {
		if err := putAndGet(t.Context(), pool, node.Node, Foreground, newPutItem(size, size)); err != nil {
			t.Errorf("size %d: %v", size, err)
		}
	}
}

func TestLargestBatchRoundTrips(t *testing.T) {
	node, pool := startNode(t, ServerConfig{MemoryLimit: MinMemoryLimit}), newTestPool(t, PoolConfig{})
	items := make([]PutItem, MaxItems)
	for index := range items {
		items[index] = newPutItem(index, MaxBatchBytes/MaxItems-224)
	}
	testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Background, items...))
}

func TestLargestBatchOfMixedSizesRoundTrips(t *testing.T) {
	node, pool := startNode(t, ServerConfig{MemoryLimit: MinMemoryLimit}), newTestPool(t, PoolConfig{})
	sizes := []int{1088, maxSharedBufferSize}
	items := make([]PutItem, MaxBatchBytes/(sizes[0]+sizes[1]+2*224)*len(sizes))
	for index := range items {
		items[index] = newPutItem(index, sizes[index%len(sizes)])
	}
	testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Background, items...))
}

func TestItemsHaveIndependentStatuses(t *testing.T) {
	node, pool := startNode(t, ServerConfig{}), newTestPool(t, PoolConfig{})
	item := newPutItem(1, 3<<20)
	testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Foreground, item))
	whole, limited := GetItem{Order: item.Order}, GetItem{Order: item.Order}
	limited.Order.SizeLimit--
	call := &Call{
		Node: node.Node,
		Gets: []GetItem{{}, whole, limited, whole, whole, {Order: item.Order, FirstStripe: 2, StripeCount: 3}},
	}
	testcheck.RequireNoError(t, pool.Do(t.Context(), call))

	var actual []Status
	for _, result := range call.GetResults {
		actual = append(actual, result.Status)
	}
	expected := []Status{StatusNotFound, StatusOK, StatusTooLarge, StatusOK, StatusTooLarge, StatusOK}
	if !slices.Equal(actual, expected) {
		t.Errorf("statuses are %v, expected %v", actual, expected)
	}
	if !bytes.Equal(call.GetResults[5].Data, item.Data[128:320]) {
		t.Error("stripes 2 to 4 differ from the stored bytes")
	}
}

func TestCallBeyondLimitsFailsLocally(t *testing.T) {
	pool := newTestPool(t, PoolConfig{})
	for _, call := range []*Call{
		{},
		{Gets: make([]GetItem, MaxItems+1)},
		{Gets: make([]GetItem, 1), Puts: make([]PutItem, 1)},
		{Puts: []PutItem{{Data: make([]byte, MaxMessageSize)}}},
		{Puts: []PutItem{{Path: make([]byte, MaxProofSize+1)}}},
	} {
		requireError(t, pool.Do(t.Context(), call), ErrLocal)
	}
}

func TestCancelStopsHandlerAndKeepsConnection(t *testing.T) {
	for name, sizeLimit := range map[string]uint32{"immediate": largestPieceSize, "with next request": 1088} {
		t.Run(name, func(t *testing.T) {
			node, pool := startNode(t, ServerConfig{}), newTestPool(t, PoolConfig{})
			call, done := newBlockingGet(node.Node, sizeLimit), make(chan *Call, 2)
			pool.Start(t.Context(), call, done)
			testcheck.WaitUntil(t, "the handler blocks", func() bool { return node.blockedCount.Load() == 1 })
			testcheck.RequireNoError(t, pool.Do(t.Context(), newMissingGet(node.Node)))

			call.Cancel()
			call.Cancel()
			requireError(t, (<-done).Err, context.Canceled)
			if sizeLimit <= maxFramePayload {
				testcheck.RequireNoError(t, pool.Do(t.Context(), newMissingGet(node.Node)))
			}
			testcheck.WaitUntil(t, "the handler returns", func() bool { return node.blockedCount.Load() == 0 })
			if len(done) != 0 || pool.GetConnectionStatus(node.ID).State != Connected {
				t.Errorf("%d further completions and connection state %d, expected 0 and %d",
					len(done), pool.GetConnectionStatus(node.ID).State, Connected)
			}
		})
	}
}

// The race detector and the comparisons verify that a canceled call's buffers
// are not read afterwards, and that an aborted message damages no other.
func TestConcurrentCallsSurviveRandomCancellation(t *testing.T) {
	node, pool := startNode(t, ServerConfig{}), newTestPool(t, PoolConfig{})
	var workers sync.WaitGroup
	for worker := range 8 {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(worker)))
			for iteration := range 60 {
				item := newPutItem(worker*1000+iteration, random.IntN(1<<(8+random.IntN(14))))
				ctx, cancel := context.WithCancel(t.Context())
				if iteration%2 == 0 {
					time.AfterFunc(time.Duration(random.IntN(4000))*time.Microsecond, cancel)
				}
				err := putAndGet(ctx, pool, node.Node, Priority(iteration%3%2), item)
				if err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
					t.Errorf("worker %d, iteration %d: %v", worker, iteration, err)
				}
				cancel()
				clear(item.Data)
			}
		})
	}
	workers.Wait()

	testcheck.RequireNoError(t, pool.Do(t.Context(), newMissingGet(node.Node)))
	testcheck.WaitUntil(t, "every request is answered", func() bool {
		return !pool.listConnections()[0].isStalledFor(0)
	})
	node.pieces.Range(func(_, value any) bool {
		if data := value.(PutItem).Data; len(data) >= 16 && bytes.HasSuffix(data, make([]byte, 16)) {
			t.Errorf("a piece of %d bytes was sent from a buffer after its call completed", len(data))
		}
		return true
	})
	if node.resumedCount.Load() != 0 {
		t.Error("the connection was reestablished")
	}
}

func TestFrozenNodeBlocksNoCallerAndRetainsNoPayload(t *testing.T) {
	node, pool := startScriptedNode(t, func(*tls.Conn) {}), newTestPool(t, PoolConfig{})
	testcheck.RequireNoError(t, pool.Connect(t.Context(), node))
	item, done := newPutItem(1, largestPieceSize), make(chan *Call, MaxCallsPerConnection+1)
	ctx, cancel := context.WithCancel(t.Context())
	for range MaxCallsPerConnection + 1 {
		pool.Start(ctx, &Call{Node: node, Puts: []PutItem{item}}, done)
	}
	requireError(t, (<-done).Err, ErrBusy)
	cancel()
	for range MaxCallsPerConnection {
		requireError(t, (<-done).Err, context.Canceled)
	}
	sender := &pool.listConnections()[0].sender
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if sender.queuedBytes != 0 {
		t.Errorf("%d bytes are queued after cancellation, expected 0", sender.queuedBytes)
	}
}

func TestBackgroundMessagesYieldButKeepShare(t *testing.T) {
	var sender sender
	payload := [][]byte{make([]byte, maxFramePayload+1)}
	for _, priority := range slices.Concat(slices.Repeat([]Priority{Background}, 3), slices.Repeat([]Priority{Foreground}, 6)) {
		sender.enqueue(
			&outgoingMessage{
				header: frameHeader{kind: framePut, priority: priority, size: len(payload[0])},
				parts:  payload,
			},
		)
	}
	var wire []byte
	for sender.hasWork() {
		wire = append(wire, sender.appendFrames(nil)...)
	}
	var actual []Priority
	for _, message := range readAllMessages(wire) {
		actual = append(actual, message.header.priority)
	}
	if expected := []Priority{0, 0, 0, 1, 0, 0, 0, 1, 1}; !slices.Equal(actual, expected) {
		t.Errorf("priorities were sent in order %v, expected %v", actual, expected)
	}
}
