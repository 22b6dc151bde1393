package piecerpc

import (
	"fmt"
	"io"
	"time"
)

// minBytesPerSecond is the slowest accepted transfer of a fragmented message,
// after an allowance of frameTimeout.
const minBytesPerSecond = 4 << 10

// incomingMessage is a received message, or a frame without payload.
type incomingMessage struct {
	header frameHeader
	// payload is nil if the message has none, was not admitted or was aborted.
	payload   *buffer
	isAborted bool
	// startedAt is the monotonic time of the first frame.
	startedAt time.Duration
}

// receiver reassembles the frames of one connection.
type receiver struct {
	stream io.Reader
	// admit validates the first frame of a message, and returns a buffer of
	// header.size bytes, or nil to discard the payload.
	admit func(header frameHeader) (*buffer, error)
	// prefix, if not empty, receives the start of each payload before admit is called.
	// It has less than maxFramePayload bytes.
	prefix []byte
	// onFrame, if not nil, is called after each frame with the monotonic time.
	onFrame func(now time.Duration)
	// deadline, if not nil, receives the monotonic time by which the next read must end.
	deadline *time.Duration

	encodedHeader [frameHeaderSize]byte
	// incomplete has a nonzero size while a fragmented message is in progress.
	incomplete      incomingMessage
	receivedCount   int
	messageDeadline time.Duration
}

// readMessage returns the next complete or aborted message. The caller releases
// its payload. After an error the receiver is unusable.
func (receiver *receiver) readMessage() (incomingMessage, error) {
	for {
		message, isComplete, err := receiver.readFrame()
		if err != nil {
			return incomingMessage{}, err
		}
		if isComplete {
			return message, nil
		}
	}
}

// close releases the incomplete message.
func (receiver *receiver) close() { receiver.incomplete.payload.release() }

func (receiver *receiver) setDeadline(deadline time.Duration) {
	if receiver.deadline != nil {
		*receiver.deadline = deadline
	}
}

// readHeader applies serverIdleTimeout only until the first byte of a message.
func (receiver *receiver) readHeader(isInProgress bool) (frameHeader, error) {
	if isInProgress {
		receiver.setDeadline(min(getMonotonicTime()+frameTimeout, receiver.messageDeadline))
	} else {
		receiver.setDeadline(getMonotonicTime() + serverIdleTimeout)
	}
	size, err := io.ReadAtLeast(receiver.stream, receiver.encodedHeader[:], 1)
	if err != nil {
		return frameHeader{}, err
	}
	if size < frameHeaderSize && !isInProgress {
		receiver.setDeadline(getMonotonicTime() + frameTimeout)
	}
	if _, err := io.ReadFull(receiver.stream, receiver.encodedHeader[size:]); err != nil {
		return frameHeader{}, err
	}
	return parseFrameHeader(&receiver.encodedHeader)
}

func (receiver *receiver) readFrame() (message incomingMessage, isComplete bool, err error) {
	isInProgress := receiver.incomplete.header.size > 0
	header, err := receiver.readHeader(isInProgress)
	if err != nil {
		return message, false, err
	}
	now := getMonotonicTime()
	if receiver.onFrame != nil {
		receiver.onFrame(now)
	}
	receiver.setDeadline(now + frameTimeout)

	if header.kind == frameContinuation || header.kind == frameAbort {
		if !isInProgress || header.callID != receiver.incomplete.header.callID {
			return message, false, fmt.Errorf("frame of kind %d for call %d continues no message: %w",
				header.kind, header.callID, ErrProtocol)
		}
		if header.kind == frameContinuation {
			return receiver.readFragment()
		}
		receiver.incomplete.payload.release()
		message = incomingMessage{header: receiver.incomplete.header, isAborted: true}
		receiver.incomplete = incomingMessage{}
		return message, true, nil
	}
	if header.size > maxFramePayload && isInProgress {
		return message, false, fmt.Errorf("call %d starts a fragmented message during that of call %d: %w",
			header.callID, receiver.incomplete.header.callID, ErrProtocol)
	}

	message.header = header
	message.startedAt = now
	prefix := receiver.prefix[:min(len(receiver.prefix), header.size)]
	if _, err := io.ReadFull(receiver.stream, prefix); err != nil {
		return message, false, err
	}
	if message.payload, err = receiver.admit(header); err != nil {
		return message, false, err
	}
	if message.payload != nil {
		copy(message.payload.Bytes, prefix)
	}
	if header.size > maxFramePayload {
		receiver.incomplete = message
		receiver.receivedCount = len(prefix)
		receiver.messageDeadline = now + frameTimeout + time.Duration(header.size)*time.Second/minBytesPerSecond
		return receiver.readFragment()
	}
	if err := receiver.readPayload(message.payload, len(prefix), header.size-len(prefix)); err != nil {
		message.payload.release()
		return incomingMessage{}, false, err
	}
	return message, true, nil
}

func (receiver *receiver) readFragment() (message incomingMessage, isComplete bool, err error) {
	size := min(
		receiver.incomplete.header.size-receiver.receivedCount, maxFramePayload-receiver.receivedCount%maxFramePayload,
	)
	if err := receiver.readPayload(receiver.incomplete.payload, receiver.receivedCount, size); err != nil {
		return message, false, err
	}
	receiver.receivedCount += size
	if receiver.receivedCount < receiver.incomplete.header.size {
		return message, false, nil
	}
	message = receiver.incomplete
	receiver.incomplete = incomingMessage{}
	return message, true, nil
}

func (receiver *receiver) readPayload(payload *buffer, offset, size int) (err error) {
	if payload == nil {
		_, err = io.CopyN(io.Discard, receiver.stream, int64(size))
	} else {
		_, err = io.ReadFull(receiver.stream, payload.Bytes[offset:offset+size])
	}
	return err
}
