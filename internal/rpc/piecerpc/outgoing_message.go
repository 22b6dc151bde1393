package piecerpc

// outgoingMessage is a message that references its payload without copying it.
type outgoingMessage struct {
	header frameHeader
	parts  [][]byte
	// isPaced is set for piece data that yields the link to other messages.
	isPaced bool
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

// appendFrame appends the next frame of an unpaced message, and reports whether it was the last.
func (message *outgoingMessage) appendFrame(batch []byte) ([]byte, bool) {
	header := message.header
	if message.sentCount > 0 {
		header.kind = frameContinuation
	}
	batch = message.appendPayload(header.append(batch), message.getNextPayloadSize())
	return batch, message.sentCount == header.size
}

// appendPayload appends the next size bytes.
func (message *outgoingMessage) appendPayload(batch []byte, size int) []byte {
	message.sentCount += size
	for size > 0 {
		part := message.parts[message.partIndex][message.partOffset:]
		if len(part) > size {
			message.partOffset += size
			return append(batch, part[:size]...)
		}
		batch = append(batch, part...)
		size -= len(part)
		message.partIndex++
		message.partOffset = 0
	}
	return batch
}

func (message *outgoingMessage) getNextPayloadSize() int {
	return min(message.header.size-message.sentCount, maxFramePayload)
}

func (message *outgoingMessage) fitsIn(batch []byte) bool {
	return len(batch)+frameHeaderSize+message.getNextPayloadSize() <= maxBatchSize
}

func (message *outgoingMessage) finish() {
	message.isQueued = false
	if message.owner != nil {
		message.owner.releaseMessage()
	}
}
