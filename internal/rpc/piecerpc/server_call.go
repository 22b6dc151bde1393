package piecerpc

import (
	"context"
	"runtime"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

// The results of one call that have at most maxSharedResultSize bytes share buffers of up
// to maxSharedBufferSize. One buffer per result costs more than its read from the page cache.
const (
	maxSharedBufferSize = 64 << 10
	maxSharedResultSize = maxSharedBufferSize / 8
)

var (
	getItemSlices bufferpool.SlicePool[GetItem]
	putItemSlices bufferpool.SlicePool[PutItem]
)

// serverCall is one request on a serverConnection. It implements Output.
type serverCall struct {
	connection *serverConnection
	id         uint32
	// cancel belongs to the reading goroutine. It is nil without a handler goroutine.
	cancel context.CancelFunc
	// request stays charged until the response is written, which bounds the
	// responses that have no buffer of their own.
	request  *buffer
	response outgoingMessage
	// results holds the buffers that response references.
	results []*buffer

	// These fields describe the get item in progress.
	ctx  context.Context // nil on the reading goroutine, which must not wait
	item *GetItem
	// result is the start of unused, or all of allocated if that is not nil.
	result    []byte
	allocated *buffer
	// unused is the end of the last shared buffer in results.
	unused []byte
	// laterItemCount counts the items after this one.
	laterItemCount int
	// reservedSize is the response size so far, plus a header for each remaining item.
	reservedSize int
	isStarved    bool
	// isBusy replaces the response with a refusal.
	isBusy bool

	inlineItem   [1]GetItem
	inlineParts  [1][]byte
	inlineResult [1]*buffer
}

// failedGetResults holds the encoded result for each status other than StatusOK.
var failedGetResults = func() (encoded [len(statusNames)][getResultHeaderSize]byte) {
	for status := range encoded {
		encodeGetResultHeader(encoded[status][:], Status(status), 0, 0)
	}
	return encoded
}()

// dispatch takes the ownership of message, and starts to serve it. It returns
// the error of a malformed request.
func (call *serverCall) dispatch(message incomingMessage) error {
	priority := message.header.priority
	call.request = message.payload
	call.response = outgoingMessage{
		header: frameHeader{kind: frameResponse, priority: priority, callID: call.id},
		parts:  call.inlineParts[:0],
		owner:  call,

		isPaced: message.header.kind == frameGet && priority == Background,
	}
	call.results = call.inlineResult[:0]
	if message.payload == nil {
		call.refuse()
		return nil
	}
	if message.header.kind == framePut {
		pooled := putItemSlices.Get(countPutItems(message.payload.Bytes))
		items, err := parsePutItems(pooled.Items[:0], message.payload.Bytes)
		if err == nil {
			call.startHandler(func(ctx context.Context) {
				defer pooled.Release()
				call.servePuts(ctx, priority, items)
			})
		}
		return err
	}
	return call.dispatchGets(priority, message.payload.Bytes, message.header.getReadAheadCount())
}

func (call *serverCall) dispatchGets(priority Priority, message []byte, readAheadCount uint32) error {
	var pooled *bufferpool.Slice[GetItem]
	storage := call.inlineItem[:0]
	if itemCount := min(len(message)/getItemSize, MaxItems); itemCount > 1 {
		pooled = getItemSlices.Get(itemCount)
		storage = pooled.Items[:0]
		call.response.parts = make([][]byte, 0, itemCount)
	}
	items, err := parseGetItems(storage, message)
	if err != nil {
		return err
	}
	for index := range items {
		items[index].ReadAheadCount = readAheadCount
	}
	call.reservedSize = len(items) * getResultHeaderSize
	if len(items) > 1 || !call.tryServeInline(&items[0]) {
		call.startHandler(func(ctx context.Context) {
			defer pooled.Release()
			call.serveGets(ctx, priority, items)
		})
	}
	return nil
}

func (call *serverCall) startHandler(serve func(ctx context.Context)) {
	ctx, cancel := context.WithCancel(call.connection.ctx)
	call.cancel = cancel
	call.connection.handlers.startTask(func() {
		defer cancel()
		serve(ctx)
		switch {
		case call.connection.ctx.Err() != nil:
			// A refusal would keep the client from retrying on a new connection.
			call.releaseMessage()
		case ctx.Err() != nil || call.isBusy:
			call.refuse()
		default:
			call.sendResponse()
		}
	})
}

// sendResponse runs on a handler goroutine, which has no other work.
func (call *serverCall) sendResponse() {
	isSmall := call.response.header.size <= maxSmallTransferSize
	call.connection.sender.enqueue(&call.response)
	if isSmall {
		// The handlers that one sync has completed then share one socket write.
		runtime.Gosched()
	}
	call.connection.sender.flushWithLimit(maxBatchSize)
}

func (call *serverCall) servePuts(ctx context.Context, priority Priority, items []PutItem) {
	pooled := putResultSlices.Get(len(items))
	defer pooled.Release()
	results := pooled.Items
	call.connection.server.config.Handler.Put(ctx, priority, items, results)
	output := newBuffer(len(results) * maxPutResultSize)
	encoded := output.Bytes[:0]
	for index := range results {
		encoded = appendPutResult(encoded, &results[index])
	}
	call.results = append(call.results, output)
	call.appendPart(encoded)
}

// minSeekDelay is half of the seek time of a hard disk.
const minSeekDelay = 5 * time.Millisecond

func (call *serverCall) serveGets(ctx context.Context, priority Priority, items []GetItem) {
	egress := &call.connection.server.egress
	admitted, isAdmitted := egress.admitResponse(ctx, call.connection, priority, items)
	if !isAdmitted {
		call.isBusy = true
		return
	}
	if admitted.isUnreported && egress.mustPaceUnreported(call.connection.server.uplink) {
		call.response.isPaced = true
	}
	call.ctx = ctx
	call.isStarved = false
	startedAt := getMonotonicTime()
	for index := 0; index < len(items) && ctx.Err() == nil; index++ {
		call.item = &items[index]
		call.laterItemCount = len(items) - index - 1
		call.appendGetResult(call.connection.server.config.Handler.Get(ctx, priority, call.item, call))
	}
	call.response.header.hasSeekDelay = items[0].ReadAheadCount > 0 && getMonotonicTime()-startedAt >= minSeekDelay
	size := call.response.header.size
	if ctx.Err() == nil && len(call.results) > 0 {
		// A response without data is free, so that a client without orders cannot use up the owner's limit.
		call.isBusy = !egress.startResponse(ctx, &admitted, int64(size))
	}
	if transfer := admitted.transfer; transfer != nil {
		transfer.size = size
		transfer.startedAt = getMonotonicTime()
		call.response.transfer = transfer
	}
}

func (call *serverCall) tryServeInline(item *GetItem) bool {
	handler := call.connection.server.inline
	egress := &call.connection.server.egress
	if handler == nil || !isSmallGet(item) || egress.limiter != nil {
		return false
	}
	if item.Order.IsUnreported() && !egress.admitUnreported(maxShareSize) {
		return false
	}
	call.item = item
	status, served := handler.TryGet(item, call)
	if !served || call.isStarved {
		call.discardAllocation()
		return false
	}
	call.appendGetResult(status)
	call.connection.sender.enqueue(&call.response)
	call.connection.receiver.acknowledger.needsFlush = true
	return true
}

// Allocate implements Output.
func (call *serverCall) Allocate(dataSize, proofSize int) (data, proof []byte, status Status) {
	call.discardAllocation()
	if int64(dataSize) > int64(call.item.Order.SizeLimit) || proofSize > MaxProofSize ||
		call.reservedSize+dataSize+proofSize > MaxMessageSize {
		return nil, nil, StatusTooLarge
	}
	size := getResultHeaderSize + dataSize + proofSize
	call.result = call.allocateResult(size)
	if call.result == nil {
		return nil, nil, StatusUnavailable
	}
	encodeGetResultHeader(call.result, StatusOK, dataSize, proofSize)
	body := call.result[getResultHeaderSize:]
	return body[:dataSize], body[dataSize:], StatusOK
}

// allocateResult returns size bytes, or nil if no memory is available.
func (call *serverCall) allocateResult(size int) []byte {
	if size > maxSharedResultSize {
		call.allocated = call.allocateBuffer(size)
		if call.allocated == nil {
			return nil
		}
		return call.allocated.Bytes
	}
	if len(call.unused) < size {
		shared := call.allocateBuffer(min((1+call.laterItemCount)*size, maxSharedBufferSize))
		if shared == nil {
			return nil
		}
		call.results = append(call.results, shared)
		call.unused = shared.Bytes
	}
	return call.unused[:size:size]
}

func (call *serverCall) allocateBuffer(size int) (allocated *buffer) {
	if call.ctx == nil || call.isStarved {
		allocated = call.connection.responseBudgets.tryAllocate(call.connection.ctx, size, 0)
	} else {
		allocated = call.connection.responseBudgets.allocate(call.ctx, size, 0)
	}
	call.isStarved = call.isStarved || allocated == nil
	return allocated
}

func (call *serverCall) discardAllocation() {
	call.allocated.release()
	call.allocated = nil
	call.result = nil
}

func (call *serverCall) appendGetResult(status Status) {
	if status == StatusOK && call.result != nil {
		call.reservedSize += len(call.result) - getResultHeaderSize
		call.appendPart(call.result)
		if call.allocated != nil {
			call.results = append(call.results, call.allocated)
		} else {
			call.unused = call.unused[len(call.result):]
		}
		call.allocated = nil
		call.result = nil
		return
	}
	if status == StatusOK || !status.isValid() {
		status = StatusInternal
	}
	call.discardAllocation()
	call.appendPart(failedGetResults[status][:])
}

func (call *serverCall) appendPart(part []byte) {
	call.response.parts = append(call.response.parts, part)
	call.response.header.size += len(part)
}

// interrupt handles a cancel frame.
func (call *serverCall) interrupt() {
	if call.cancel == nil {
		return
	}
	call.cancel()
	if call.connection.sender.withdraw(&call.response) != notQueued {
		call.refuse()
	}
}

// refuse replaces the response, which is not queued, with a refusal.
func (call *serverCall) refuse() {
	call.releaseBuffers()
	call.response.header = frameHeader{kind: frameRefusal, callID: call.id}
	call.response.parts = nil
	call.response.isPaced = false
	call.connection.sender.enqueue(&call.response)
	call.connection.sender.flush()
}

func (call *serverCall) releaseBuffers() {
	call.response.transfer.release()
	call.response.transfer = nil
	call.request.release()
	for _, result := range call.results {
		result.release()
	}
	call.request = nil
	call.results = nil
	call.unused = nil
}

// releaseMessage ends the call once the sender has taken or dropped its response.
func (call *serverCall) releaseMessage() {
	call.releaseBuffers()
	call.connection.mutex.Lock()
	defer call.connection.mutex.Unlock()
	delete(call.connection.calls, call.id)
}
