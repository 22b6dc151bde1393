package piecerpc

import (
	"bytes"
	"crypto/tls"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/rpc/pacing"
)

// putThenGet transfers item in both directions at priority.
func putThenGet(t *testing.T, pool *Pool, node Node, priority Priority, item PutItem) {
	put := &Call{Node: node, Priority: priority, Puts: []PutItem{item}}
	get := &Call{Node: node, Priority: priority, Gets: []GetItem{{Order: item.Order}}}
	for _, call := range []*Call{put, get} {
		if err := pool.Do(t.Context(), call); err != nil {
			t.Errorf("a call with %d bytes at priority %d returned %v", len(item.Data), priority, err)
			return
		}
	}
	if !bytes.Equal(get.GetResults[0].Data, item.Data) {
		t.Errorf("the piece of %d bytes at priority %d was returned with other data", len(item.Data), priority)
	}
}

func TestCanceledCallReportsThePartOfABackgroundResponseThatArrived(t *testing.T) {
	const sliceSize = 5000
	node := startScriptedNode(t, func(stream *tls.Conn) {
		_, _ = io.ReadFull(stream, make([]byte, frameHeaderSize+getItemSize)) // A failure shows in the call.
		message := newPieceMessage(Background, 1, 100_000)
		_, _ = stream.Write(message.appendGrant(nil, pacing.Grant{Size: slicedPrefixSize + sliceSize, Ack: pacing.AckImmediate}, false))
		_, _ = io.Copy(io.Discard, stream)
	})
	pool := newTestPool(t, PoolConfig{})
	call := newBlockingGet(node, 100_000)
	call.Priority = Background
	pool.Start(t.Context(), call, make(chan *Call, 1))
	testcheck.WaitUntil(t, "the slice arrives", func() bool {
		call.mutex.Lock()
		defer call.mutex.Unlock()
		return call.connection != nil && call.connection.backgroundSize.Load() >= sliceSize
	})
	call.Cancel()
	if call.BackgroundSize < sliceSize || call.BackgroundSize > slicedPrefixSize+sliceSize {
		t.Errorf("BackgroundSize is %d, expected about %d", call.BackgroundSize, sliceSize)
	}
}

func transferMixedPieces(t *testing.T, node Node) {
	pool := newTestPool(t, PoolConfig{})
	var callers sync.WaitGroup
	sizes := []int{1, maxSmallTransferSize - 224 - getResultHeaderSize, maxSmallTransferSize, maxFramePayload, 300_000, largestPieceSize}
	for index, size := range slices.Repeat(sizes, 2) {
		callers.Go(func() { putThenGet(t, pool, node, Priority(index/len(sizes)), newPutItem(index, size)) })
	}
	callers.Wait()
}

func TestSlicedAndFragmentedMessagesInterleave(t *testing.T) {
	node := startNode(t, ServerConfig{})
	transferMixedPieces(t, node.Node)
	if rate := node.server.uplink.pacer.GetRate(); rate == initialUplinkBytesPerSecond {
		t.Errorf("the uplink's rate is still %.0f, expected an estimate", rate)
	}
}

func TestPeerOfVersion1GetsNoSlices(t *testing.T) {
	listener, node, config := listenAsNode(t)
	server := NewServer(ServerConfig{TLS: config, Handler: &memoryHandler{}})
	server.config.TLS.NextProtos = []string{unpacedProtocolName}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) }) // A failure shows in the calls.
	t.Cleanup(serving.Wait)
	transferMixedPieces(t, node)
	if rate := server.uplink.pacer.GetRate(); rate != initialUplinkBytesPerSecond {
		t.Errorf("the uplink's rate is %.0f, expected the initial %d", rate, initialUplinkBytesPerSecond)
	}
}

func newPacedSender() *sender {
	link := newUplink()
	return &sender{paced: pacedQueue{link: link, flow: link.pacer.NewFlow(func() {})}}
}

func newPieceMessage(priority Priority, callID uint32, size int) *outgoingMessage {
	return &outgoingMessage{
		header:  frameHeader{kind: frameResponse, priority: priority, callID: callID, size: size},
		parts:   [][]byte{make([]byte, size)},
		isPaced: priority == Background,
	}
}

func TestForegroundMessagePassesASlicedOneThatIsThenAborted(t *testing.T) {
	sender := newPacedSender()
	background := newPieceMessage(Background, 1, 1<<20)
	sender.enqueue(background)
	wire := sender.appendFrames(nil)
	sender.enqueue(newPieceMessage(Foreground, 2, 1<<20))
	for sender.hasWork() {
		wire = append(wire, sender.appendFrames(nil)...)
	}
	if withdrawn := sender.withdraw(background); withdrawn != withdrawnIncomplete || sender.paced.size != 0 {
		t.Errorf("withdraw returned %d and left %d bytes, expected %d and 0", withdrawn, sender.paced.size, withdrawnIncomplete)
	}
	messages := readAllMessages(append(wire, sender.appendFrames(nil)...))
	if len(messages) != 2 || messages[0].header.callID != 2 || !messages[1].isAborted {
		t.Errorf("received %+v, expected call 2 and then the abort of call 1", messages)
	}
}

func TestMalformedPacingFramesCloseTheConnection(t *testing.T) {
	start := append(frameHeader{kind: frameResponse, isSliced: true, callID: 1, size: 100}.append(nil), make([]byte, slicedPrefixSize)...)
	for name, wire := range map[string][]byte{
		"ack of no mark":          frameHeader{kind: frameAck, callID: 1}.append(nil),
		"slice without a message": frameHeader{kind: frameSlice, callID: 1, size: 1}.append(nil),
		"slice beyond the end":    frameHeader{kind: frameSlice, callID: 1, size: 37}.append(slices.Clone(start)),
		"second sliced message":   slices.Concat(start, start),
		"unknown ack mode":        frameHeader{kind: frameResponse, ack: pacing.AckImmediate + 1, callID: 1, size: 1}.append(nil),
	} {
		t.Run(name, func(t *testing.T) {
			node := startScriptedNode(t, func(stream *tls.Conn) {
				_, _ = stream.Read(make([]byte, 1))
				_, _ = stream.Write(wire) // A failed write shows as another error of the call.
			})
			requireError(t, newTestPool(t, PoolConfig{}).Do(t.Context(), newMissingGet(node)), ErrProtocol)
		})
	}
}

func TestOnlyContinuedRequestsCountAsCustomers(t *testing.T) {
	now := getMonotonicTime()
	for name, testCase := range map[string]struct {
		ages     []time.Duration
		expected bool
	}{
		"none":          {},
		"one challenge": {ages: []time.Duration{time.Second, 0}},
		"two, apart":    {ages: []time.Duration{2 * customerTimeout, 0}},
		"ended":         {ages: []time.Duration{customerTimeout + minCustomerDuration, customerTimeout}},
		"continued":     {ages: []time.Duration{minCustomerDuration, 0}, expected: true},
	} {
		link := newUplink()
		link.recordCustomer(now - time.Hour)
		for _, age := range testCase.ages {
			link.recordCustomer(now - age)
		}
		if actual := link.hasCustomers(); actual != testCase.expected {
			t.Errorf("%s: hasCustomers returned %v, expected %v", name, actual, testCase.expected)
		}
	}
}

func TestLoneResponseToABatchLeavesInOneFrameWithoutAnImmediateAck(t *testing.T) {
	const size = 26 << 10
	link := newUplink()
	link.firstRequestAt.Store(int64(getMonotonicTime() - minCustomerDuration))
	link.lastRequestAt.Store(int64(getMonotonicTime()))
	sender := &sender{paced: pacedQueue{link: link, flow: link.pacer.NewFlow(func() {})}}
	sender.enqueue(newPieceMessage(Background, 1, size))
	wire := sender.appendFrames(nil)
	header, err := parseFrameHeader((*[frameHeaderSize]byte)(wire))
	testcheck.RequireNoError(t, err)
	if len(wire) != frameHeaderSize+size || header.ack == pacing.AckImmediate {
		t.Errorf("%d bytes leave with the header %+v, expected one frame of %d", len(wire), header, size)
	}
}
