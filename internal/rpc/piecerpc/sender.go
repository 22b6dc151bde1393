package piecerpc

import (
	"io"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

const (
	// maxBatchSize is the plaintext of one system call: two full frames.
	maxBatchSize = 2*(frameHeaderSize+maxFramePayload) + 1<<10
	// maxInlineBytes is the most that flush encrypts on its caller's goroutine.
	// Above it, the parallelism of a fan-out is worth a goroutine per connection.
	maxInlineBytes = 20 << 10
	// backgroundInterval gives background traffic one in that many fragmented messages.
	backgroundInterval = 4
)

// outgoingMessage is a message that references its payload without copying it.
type outgoingMessage struct {
	header frameHeader
	parts  [][]byte
	// owner, if not nil, is notified once the sender no longer references parts,
	// unless the message is withdrawn. The sender's mutex is held.
	owner interface{ releaseMessage() }
	// transfer, if not nil, passes to the sender with the last frame.
	transfer *egressTransfer

	// The sender's mutex guards these fields.
	isQueued   bool
	sentCount  int
	partIndex  int
	partOffset int
}

// appendFrame appends the next frame and reports whether it was the last.
func (message *outgoingMessage) appendFrame(batch []byte) ([]byte, bool) {
	header := message.header
	if message.sentCount > 0 {
		header.kind = frameContinuation
	}
	batch = header.append(batch)
	remaining := message.getNextPayloadSize()
	message.sentCount += remaining
	for remaining > 0 {
		part := message.parts[message.partIndex][message.partOffset:]
		if len(part) > remaining {
			message.partOffset += remaining
			return append(batch, part[:remaining]...), false
		}
		batch = append(batch, part...)
		remaining -= len(part)
		message.partIndex++
		message.partOffset = 0
	}
	return batch, message.sentCount == header.size
}

func (message *outgoingMessage) getNextPayloadSize() int {
	return min(message.header.size-message.sentCount, maxFramePayload)
}

func (message *outgoingMessage) fitsIn(batch []byte) bool {
	return len(batch)+frameHeaderSize+message.getNextPayloadSize() <= maxBatchSize
}

// sender multiplexes messages onto one connection. None of its methods blocks on
// the peer. It has no permanent goroutine: flush writes on the caller's goroutine,
// and starts one only for a large backlog or a full socket.
//
// Payloads are copied only while mutex is held, so a message is unreferenced as
// soon as withdraw or close returns.
type sender struct {
	// onProgress, if not nil, is called when the peer accepts bytes of a backlog.
	onProgress func()
	// onError is called without mutex after a failed write.
	onError func(error)
	// goroutines tracks drainBacklog.
	goroutines *sync.WaitGroup

	mutex  sync.Mutex
	socket *socket
	stream io.Writer // nil until start
	// isDraining is set while one goroutine owns stream and socket.
	isDraining  bool
	isClosed    bool
	queuedBytes int
	// control holds encoded cancel and abort frames, which precede all messages.
	control    []byte
	small      []*outgoingMessage
	fragmented [Background + 1][]*outgoingMessage
	current    *outgoingMessage // the incomplete fragmented message
	startCount int
	// transfers are those of the messages that end in the batch being written.
	transfers []*egressTransfer
}

// start attaches the connection. Messages can be queued before it.
func (sender *sender) start(socket *socket, stream io.Writer) {
	socket.startBuffering()
	sender.mutex.Lock()
	sender.socket = socket
	sender.stream = stream
	sender.mutex.Unlock()
	sender.flush()
}

// enqueue queues message until the next flush.
func (sender *sender) enqueue(message *outgoingMessage) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	message.isQueued = true
	message.sentCount = 0
	message.partIndex = 0
	message.partOffset = 0
	if sender.isClosed {
		message.finish()
		return
	}
	queue := sender.getQueue(message)
	*queue = append(*queue, message)
	sender.queuedBytes += message.header.size
}

// enqueueCancel queues a cancel frame until the next flush.
func (sender *sender) enqueueCancel(callID uint32) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.control = frameHeader{kind: frameCancel, callID: callID}.append(sender.control)
}

func (sender *sender) getQueue(message *outgoingMessage) *[]*outgoingMessage {
	if message.header.size <= maxFramePayload {
		return &sender.small
	}
	return &sender.fragmented[message.header.priority]
}

type withdrawal uint8

const (
	notQueued withdrawal = iota
	withdrawnUnsent
	// withdrawnIncomplete means that an abort frame was queued.
	withdrawnIncomplete
)

// withdraw removes message if it has not been sent completely.
func (sender *sender) withdraw(message *outgoingMessage) withdrawal {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if !message.isQueued {
		return notQueued
	}
	message.isQueued = false
	sender.queuedBytes -= message.header.size - message.sentCount
	if message == sender.current {
		sender.current = nil
		sender.control = frameHeader{kind: frameAbort, callID: message.header.callID}.append(sender.control)
		return withdrawnIncomplete
	}
	queue := sender.getQueue(message)
	index := slices.Index(*queue, message)
	*queue = slices.Delete(*queue, index, index+1)
	return withdrawnUnsent
}

// close drops all queued messages.
func (sender *sender) close() {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	for _, message := range slices.Concat(sender.small, sender.fragmented[Foreground], sender.fragmented[Background]) {
		message.finish()
	}
	if sender.current != nil {
		sender.current.finish()
	}
	sender.isClosed = true
	sender.current = nil
	sender.small = nil
	sender.control = nil
	clear(sender.fragmented[:])
	for _, transfer := range sender.transfers {
		transfer.release()
	}
	sender.transfers = nil
}

func (sender *sender) takeTransfer(message *outgoingMessage) {
	if message.transfer != nil {
		sender.transfers = append(sender.transfers, message.transfer)
		message.transfer = nil
	}
}

// completeTransfers is called with mutex held, once the kernel has sent the last batch.
func (sender *sender) completeTransfers() {
	for _, transfer := range sender.transfers {
		transfer.complete()
	}
	sender.transfers = slices.Delete(sender.transfers, 0, len(sender.transfers))
}

func (message *outgoingMessage) finish() {
	message.isQueued = false
	if message.owner != nil {
		message.owner.releaseMessage()
	}
}

func (sender *sender) hasWork() bool {
	return !sender.isClosed && (sender.queuedBytes > 0 || len(sender.small) > 0 || len(sender.control) > 0)
}

// flush starts the transmission of everything queued.
func (sender *sender) flush() { sender.flushWithLimit(maxInlineBytes) }

// flushWithLimit is flush for a caller whose goroutine may encrypt up to inlineBytes.
func (sender *sender) flushWithLimit(inlineBytes int) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if sender.isDraining || sender.stream == nil || !sender.hasWork() {
		return
	}
	sender.isDraining = true
	isFlushed, err := true, error(nil)
	if sender.queuedBytes <= inlineBytes {
		isFlushed, err = sender.writeBatch()
	}
	if sender.isClosed || (isFlushed && err == nil && !sender.hasWork()) {
		sender.completeTransfers()
		sender.isDraining = false
		return
	}
	sender.goroutines.Go(func() { sender.drainBacklog(err) })
}

func (sender *sender) drainBacklog(err error) {
	for err == nil {
		if err = sender.socket.finishFlush(); err != nil {
			break
		}
		sender.mutex.Lock()
		sender.completeTransfers()
		if !sender.hasWork() {
			sender.isDraining = false
			sender.mutex.Unlock()
			return
		}
		isContinuing := sender.current != nil
		_, err = sender.writeBatch()
		sender.mutex.Unlock()
		if isContinuing && sender.onProgress != nil {
			sender.onProgress()
		}
	}
	sender.onError(err)
}

// writeBatch sends one batch without blocking. It is called with mutex held, and
// releases it during the write.
func (sender *sender) writeBatch() (isFlushed bool, err error) {
	batch := bufferpool.Get(maxBatchSize)
	defer batch.Release()
	frames := sender.appendFrames(batch.Bytes[:0])
	sender.mutex.Unlock()
	defer sender.mutex.Lock()
	if _, err := sender.stream.Write(frames); err != nil {
		return false, err
	}
	return sender.socket.tryFlush(), nil
}

// appendFrames takes one fragment, then small messages, then further fragments,
// so that neither kind starves the other.
func (sender *sender) appendFrames(batch []byte) []byte {
	batch = append(batch, sender.control...)
	sender.control = sender.control[:0]
	batch, _ = sender.appendFragment(batch)

	takenCount := 0
	for _, message := range sender.small {
		if !message.fitsIn(batch) {
			break
		}
		batch, _ = message.appendFrame(batch)
		sender.queuedBytes -= message.header.size
		// Any other transfer in one frame is a failed read, which says nothing about the link.
		if message.transfer != nil && message.transfer.witnesses != nil {
			sender.takeTransfer(message)
		}
		message.finish()
		takenCount++
	}
	sender.small = slices.Delete(sender.small, 0, takenCount)

	for isAppended := true; isAppended; {
		batch, isAppended = sender.appendFragment(batch)
	}
	return batch
}

func (sender *sender) appendFragment(batch []byte) ([]byte, bool) {
	if sender.current == nil {
		queue := &sender.fragmented[Foreground]
		if background := &sender.fragmented[Background]; len(*queue) == 0 ||
			(len(*background) > 0 && sender.startCount%backgroundInterval == backgroundInterval-1) {
			queue = background
		}
		if len(*queue) == 0 || !(*queue)[0].fitsIn(batch) {
			return batch, false
		}
		sender.current = (*queue)[0]
		*queue = slices.Delete(*queue, 0, 1)
		sender.startCount++
	}
	if !sender.current.fitsIn(batch) {
		return batch, false
	}
	sender.queuedBytes -= sender.current.getNextPayloadSize()
	batch, isLast := sender.current.appendFrame(batch)
	if isLast {
		sender.takeTransfer(sender.current)
		sender.current.finish()
		sender.current = nil
	}
	return batch, true
}
