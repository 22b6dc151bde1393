package piecerpc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

// Call is one request to one node. It is used once and must not be copied.
//
// From Pool.Start until the call completes, the pool owns the call and reads the
// items and their buffers in place. The call is complete when it is received from
// the done channel, and also when Cancel returns; the pool then references none
// of the caller's memory.
type Call struct {
	Node     Node
	Priority Priority
	// Exactly one of Gets and Puts has items, at most MaxItems. A put's paths and
	// data, and a get's expected data and proofs, should total at most MaxBatchBytes.
	Gets []GetItem
	Puts []PutItem
	// ExpectedIdleTime extends the pool's timeouts. The buffers of a path deliver the end of a large put without any
	// sign of progress.
	ExpectedIdleTime time.Duration
	// Tag is for the caller, for example a piece number.
	Tag int

	// Err is the failure of the whole call. A failed put may have been stored.
	Err error
	// If Err is nil, GetResults or PutResults has one entry per item.
	// They stay valid until Release.
	GetResults []GetResult
	PutResults []PutResult
	// RespondedAt is when the first frame of the response arrived.
	RespondedAt time.Time
	// HasSeekDelay is the node's statement that a get with a read-ahead has waited as long as for a hard disk.
	HasSeekDelay bool
	// BackgroundSize is set also with Err. For a background get, it is the bytes of all background responses, complete
	// or not, that its connection has received since the previous such call ended.
	BackgroundSize int64

	// mutex guards the following fields. It is acquired before the mutexes of the
	// pool, the connection and the sender.
	mutex      sync.Mutex
	isComplete bool
	isRetried  bool
	// At most one of done and onDone is set.
	done        chan<- *Call
	onDone      func()
	callbacks   *handlerPool
	stopContext func() bool
	connection  *clientConnection
	response    *buffer

	request outgoingMessage
	// responseLimit bounds the memory that the node can make this process allocate.
	responseLimit int
	// hasLargeGet is set if the first item is a get for which isSmallGet is false.
	hasLargeGet bool

	// A multi-item call holds this memory until it completes, and that of its
	// results until Release.
	pooledEncoding   *bufferpool.Buffer
	pooledParts      *bufferpool.Slice[[]byte]
	pooledGetResults *bufferpool.Slice[GetResult]
	pooledPutResults *bufferpool.Slice[PutResult]

	// A single-item call uses these arrays instead of allocating.
	inlineEncoding  [putItemHeaderSize]byte
	inlineParts     [3][]byte
	inlineGetResult [1]GetResult
	inlinePutResult [1]PutResult
}

var (
	partSlices      bufferpool.SlicePool[[]byte]
	getResultSlices bufferpool.SlicePool[GetResult]
	putResultSlices bufferpool.SlicePool[PutResult]
)

// Cancel completes the call with context.Canceled, unless it is already complete.
// It does not block on the node. The call is still sent to its done channel once.
func (call *Call) Cancel() { call.fail(context.Canceled) }

// WasRetried reports whether the pool has repeated the call after the loss of its connection.
func (call *Call) WasRetried() bool {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	return call.isRetried
}

// Reset lets a call that has failed be started again. It discards an earlier Cancel.
func (call *Call) Reset() {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.Err = nil
	call.BackgroundSize = 0
	call.isComplete = false
	call.isRetried = false
	call.done = nil
	call.onDone = nil
}

// Release recycles the memory of the results. It is optional, and allowed only
// after the call has completed.
func (call *Call) Release() {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.response.release()
	call.pooledGetResults.Release()
	call.pooledPutResults.Release()
	call.response = nil
	call.pooledGetResults = nil
	call.pooledPutResults = nil
	call.GetResults = nil
	call.PutResults = nil
}

func (call *Call) encodeRequest() error {
	itemCount := len(call.Gets) + len(call.Puts)
	if itemCount == 0 || itemCount > MaxItems || (len(call.Gets) > 0 && len(call.Puts) > 0) ||
		call.Priority > Background {
		return fmt.Errorf("call has %d gets, %d puts and priority %d, expected 1 to %d items of one kind: %w",
			len(call.Gets), len(call.Puts), call.Priority, MaxItems, ErrLocal)
	}
	call.request.header.priority = call.Priority
	if len(call.Gets) > 0 {
		call.encodeGets()
		return nil
	}
	return call.encodePuts()
}

func (call *Call) encodeGets() {
	encoded := call.inlineEncoding[:0]
	if len(call.Gets) > 1 {
		call.pooledEncoding = bufferpool.Get(len(call.Gets) * getItemSize)
		encoded = call.pooledEncoding.Bytes[:0]
	}
	var responseLimit int64
	var readAheadCount uint32
	for index := range call.Gets {
		encoded = appendGetItem(encoded, &call.Gets[index])
		responseLimit += getResultHeaderSize + int64(call.Gets[index].Order.SizeLimit) + MaxProofSize
		readAheadCount = max(readAheadCount, call.Gets[index].ReadAheadCount)
	}
	call.request.header.readAheadUnits = encodeReadAhead(readAheadCount)
	call.responseLimit = int(min(responseLimit, MaxMessageSize))
	call.hasLargeGet = !isSmallGet(&call.Gets[0])
	call.request.parts = append(call.inlineParts[:0], encoded)
	call.request.header.kind = frameGet
	call.request.header.size = len(encoded)
}

func (call *Call) encodePuts() error {
	headers := call.inlineEncoding[:0]
	parts := call.inlineParts[:0]
	if len(call.Puts) > 1 {
		call.pooledEncoding = bufferpool.Get(len(call.Puts) * putItemHeaderSize)
		call.pooledParts = partSlices.Get(3 * len(call.Puts))
		headers = call.pooledEncoding.Bytes[:0]
		parts = call.pooledParts.Items[:0]
	}
	size := 0
	for index := range call.Puts {
		item := &call.Puts[index]
		size += putItemHeaderSize + len(item.Path) + item.getDataSize()
		if len(item.Path) > MaxProofSize || size > MaxMessageSize {
			return fmt.Errorf(
				"put item %d has a path of %d bytes and ends at offset %d, expected at most %d and %d: %w",
				index, len(item.Path), size, MaxProofSize, MaxMessageSize, ErrLocal,
			)
		}
		headers = appendPutItemHeader(headers, item)
		parts = append(parts, headers[len(headers)-putItemHeaderSize:], item.Path, item.Data)
		parts = append(parts, item.Blocks...)
	}
	call.responseLimit = len(call.Puts) * maxPutResultSize
	call.hasLargeGet = false
	call.request.parts = parts
	call.request.isPaced = call.Priority == Background
	call.request.header.kind = framePut
	call.request.header.size = size
	return nil
}

// isSmall reports whether finishing the call costs the node less than waking it
// for a cancel frame.
func (call *Call) isSmall() bool {
	if len(call.Gets) == 1 {
		return isSmallGet(&call.Gets[0])
	}
	return len(call.Puts) == 1
}

// isSmallGet reports whether item returns at most about one frame of 4 KiB shares.
func isSmallGet(item *GetItem) bool {
	const maxSmallStripeCount = 16
	return item.Order.SizeLimit <= maxFramePayload || (item.StripeCount > 0 && item.StripeCount <= maxSmallStripeCount)
}

// succeed completes the call with message, whose payload it takes. It returns
// the error of a malformed response.
func (call *Call) succeed(message incomingMessage) (err error) {
	response := message.payload
	call.mutex.Lock()
	defer call.mutex.Unlock()
	if call.isComplete {
		response.release()
		return nil
	}
	call.RespondedAt = convertMonotonicTime(message.startedAt)
	call.HasSeekDelay = message.header.hasSeekDelay
	err = call.parseResults(response)
	if err == nil && len(call.Gets) > 0 {
		call.response = response
	} else {
		response.release()
	}
	// A node can answer before it has received the whole request.
	call.connection.sender.withdraw(&call.request)
	call.complete(err)
	return err
}

func (call *Call) parseResults(response *buffer) (err error) {
	if len(call.Gets) > 0 {
		results := call.inlineGetResult[:0]
		if len(call.Gets) > 1 {
			call.pooledGetResults = getResultSlices.Get(len(call.Gets))
			results = call.pooledGetResults.Items[:0]
		}
		call.GetResults, err = parseGetResults(results, response, call.Gets)
		return err
	}
	results := call.inlinePutResult[:0]
	if len(call.Puts) > 1 {
		call.pooledPutResults = putResultSlices.Get(len(call.Puts))
		results = call.pooledPutResults.Items[:0]
	}
	call.PutResults, err = parsePutResults(results, response.Bytes, len(call.Puts))
	return err
}

func (call *Call) fail(err error) {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	if call.isComplete {
		return
	}
	if call.connection != nil {
		call.connection.abandon(call)
	}
	call.complete(err)
}

// complete is called with mutex held, once.
func (call *Call) complete(err error) {
	call.isComplete = true
	if call.connection != nil && call.Priority == Background && len(call.Gets) > 0 {
		call.BackgroundSize = call.connection.backgroundSize.Swap(0)
	}
	call.connection = nil
	call.request.parts = nil
	clear(call.inlineParts[:])
	call.pooledEncoding.Release()
	call.pooledParts.Release()
	call.pooledEncoding = nil
	call.pooledParts = nil
	if err != nil {
		call.GetResults = nil
		call.PutResults = nil
		call.Err = &callError{address: call.Node.Address, cause: err}
	}
	if call.stopContext != nil {
		call.stopContext()
	}
	if call.done != nil || call.onDone != nil {
		call.deliver()
	}
}

func (call *Call) deliver() {
	if call.onDone != nil {
		call.callbacks.startTask(call.onDone)
		return
	}
	select {
	case call.done <- call:
	default:
		// Blocking would stall the other calls of the connection.
		go func() { call.done <- call }()
	}
}

// callError formats its message lazily, because hedged reads cancel many calls.
type callError struct {
	address string
	cause   error
}

func (err *callError) Error() string {
	return fmt.Sprintf("call node at %s: %v", err.address, err.cause)
}
func (err *callError) Unwrap() error { return err.cause }

func getContextError(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("%w: %w", ErrTimeout, ctx.Err())
	}
	return ctx.Err()
}
