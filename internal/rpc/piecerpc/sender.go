package piecerpc

import (
	"crypto/tls"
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
	// backgroundInterval gives the background traffic to an unpaced peer one in that many fragmented messages.
	backgroundInterval = 4
)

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
	isDraining bool
	isClosed   bool
	// usesShortRecords is set for a node until its first message of several frames, which is worth a long input buffer.
	usesShortRecords bool
	// queuedBytes excludes paced.
	queuedBytes int
	paced       pacedQueue
	// ack is the next acknowledgment, or the zero value.
	ack frameHeader
	// control holds encoded cancel and abort frames, which precede all messages.
	control    []byte
	small      []*outgoingMessage
	fragmented [Background + 1][]*outgoingMessage
	current    *outgoingMessage // the incomplete fragmented message
	startCount int
	// transfers are those of the messages that end in the batch being written.
	transfers []*egressTransfer
}

// start attaches the connection. Messages can be queued before it. Background messages are paced
// if the peer acknowledges.
func (sender *sender) start(socket *socket, stream *tls.Conn, link *nodeLink) {
	socket.startBuffering()
	isPaced := stream.ConnectionState().NegotiatedProtocol == pacedProtocolName
	sender.mutex.Lock()
	sender.socket = socket
	sender.stream = stream
	sender.paced.link = link
	if isPaced {
		sender.paced.flow = link.pacer.NewFlow(sender.resumePacing)
		queued := slices.Concat(sender.small, sender.fragmented[Background])
		sender.small = nil
		sender.fragmented[Background] = nil
		for _, message := range queued {
			sender.queuedBytes -= message.header.size
			sender.addMessage(message)
		}
	}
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
	if message.header.size > maxFramePayload {
		sender.usesShortRecords = false
	}
	sender.addMessage(message)
}

func (sender *sender) addMessage(message *outgoingMessage) {
	queue, unsentSize := sender.getQueue(message)
	*queue = append(*queue, message)
	*unsentSize += message.header.size
}

// enqueueCancel queues a cancel frame until the next flush.
func (sender *sender) enqueueCancel(callID uint32) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.control = frameHeader{kind: frameCancel, callID: callID}.append(sender.control)
}

// getQueue returns the list of message, and the count of unsent bytes that includes it.
func (sender *sender) getQueue(message *outgoingMessage) (queue *[]*outgoingMessage, unsentSize *int) {
	switch {
	case sender.paced.acceptsMessage(message):
		return sender.paced.getList(message), &sender.paced.size
	case message.header.size <= maxFramePayload:
		return &sender.small, &sender.queuedBytes
	default:
		return &sender.fragmented[message.header.priority], &sender.queuedBytes
	}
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
	queue, unsentSize := sender.getQueue(message)
	*unsentSize -= message.header.size - message.sentCount
	if message == sender.current {
		sender.current = nil
	} else {
		index := slices.Index(*queue, message)
		*queue = slices.Delete(*queue, index, index+1)
	}
	if message.sentCount == 0 {
		return withdrawnUnsent
	}
	sender.control = frameHeader{kind: frameAbort, callID: message.header.callID}.append(sender.control)
	return withdrawnIncomplete
}

// close drops all queued messages.
func (sender *sender) close() {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	for _, message := range slices.Concat(
		sender.small, sender.fragmented[Foreground], sender.fragmented[Background], sender.paced.whole, sender.paced.sliced,
	) {
		message.finish()
	}
	if sender.current != nil {
		sender.current.finish()
	}
	sender.isClosed = true
	sender.current = nil
	sender.small = nil
	sender.control = nil
	sender.paced.whole = nil
	sender.paced.sliced = nil
	clear(sender.fragmented[:])
	for _, transfer := range sender.transfers {
		transfer.release()
	}
	sender.transfers = nil
}

// endMessage takes a message whose last frame is in the batch.
func (sender *sender) endMessage(message *outgoingMessage) {
	// Any other transfer in one frame is a failed read, which says nothing about the link.
	if transfer := message.transfer; transfer != nil && (transfer.size > maxFramePayload || transfer.reporters != nil) {
		sender.transfers = append(sender.transfers, transfer)
		message.transfer = nil
	}
	message.finish()
}

// completeTransfers is called with mutex held, once the kernel has sent the last batch.
func (sender *sender) completeTransfers() {
	for _, transfer := range sender.transfers {
		transfer.complete()
	}
	sender.transfers = slices.Delete(sender.transfers, 0, len(sender.transfers))
}

func (sender *sender) hasWork() bool {
	hasFrames := len(sender.small) > 0 || len(sender.control) > 0 || sender.ack.kind == frameAck
	return !sender.isClosed && (hasFrames || sender.getReadySize() > 0)
}

func (sender *sender) getReadySize() int { return sender.queuedBytes + sender.paced.getReadySize() }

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
	if sender.getReadySize() <= inlineBytes {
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
	if len(frames) == 0 {
		return true, nil
	}
	writeSize := len(frames)
	if sender.usesShortRecords {
		writeSize = shortRecordPayload
	}
	sender.mutex.Unlock()
	defer sender.mutex.Lock()
	for plaintext := range slices.Chunk(frames, writeSize) {
		if _, err := sender.stream.Write(plaintext); err != nil {
			return false, err
		}
	}
	return sender.socket.tryFlush(), nil
}

// appendFrames takes one fragment, then small messages, then paced ones, then further fragments,
// so that no kind starves another.
func (sender *sender) appendFrames(batch []byte) []byte {
	if sender.ack.kind == frameAck {
		if !sender.paced.link.hasCustomers() {
			sender.ack.priority = Background
		}
		batch = sender.ack.append(batch)
		sender.ack = frameHeader{}
	}
	batch = append(batch, sender.control...)
	sender.control = sender.control[:0]
	batch, _ = sender.appendFragment(batch)
	batch = sender.appendSmallMessages(batch)
	sender.paced.addUnpacedBytes(len(batch))

	batch = sender.paced.appendFrames(batch, sender.endMessage)
	chargedSize := len(batch)
	for isAppended := true; isAppended; {
		batch, isAppended = sender.appendFragment(batch)
	}
	sender.paced.addUnpacedBytes(len(batch) - chargedSize)
	return batch
}

func (sender *sender) appendSmallMessages(batch []byte) []byte {
	takenCount := 0
	for _, message := range sender.small {
		if !message.fitsIn(batch) {
			break
		}
		if isVersion1 := sender.paced.flow == nil; isVersion1 {
			message.header.readAheadUnits = 0
		}
		batch, _ = message.appendFrame(batch)
		sender.queuedBytes -= message.header.size
		sender.endMessage(message)
		takenCount++
	}
	sender.small = slices.Delete(sender.small, 0, takenCount)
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
		sender.endMessage(sender.current)
		sender.current = nil
	}
	return batch, true
}
